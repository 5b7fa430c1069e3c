# Late alerts that the log refused were forgotten

**Found by** a model that read the code.

**How it showed.** Only in a test that drops commands. No way to cause the refusal from outside is known.

**Cause.** Only the last refusal of a batch is heard, and the leader forgot the alerts of all its commands.

**Fix.** The leader forgets an alert only when the log shows it.

**Test.** `TestNoWayOfComingBackLosesAFault` drops a quarter of those commands.

**Cost.** The leader reads an open list once after each commit to it.
