# A line that is retired and put back during a cut loses alerts

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** A dead line was only blind in the last 16 windows of the cut, and their lists or addenda said `complete`.

**Cause.** A report on a list from before a line was last added says nothing of it. The newest reports seem to be sent before the collector has its new list, and the first report stands.

**Fix.** None yet. Holding every report for the new list would slow each return after any edit.

**Test.** `TestKnownIssueALineThatIsRetiredAndPutBackDuringACutLosesAlerts`.
