# A note that is sent again after another is doubled (open)

Found by the tester of the fixes.

**How it showed.** Two notes got 504, and the first was sent again. It showed twice.

**Cause.** Without a key, only the author's last note can be repeated. 4fb5333 took any recent one for a repeat.

**Fix.** None yet. Without a key this cannot be told from "back", "down", "back", where the old rule lost a confirmed note, which is worse. The console sends keys. The Go client and the command line could, if they also retried by themselves.

**Test.** `TestKnownIssueANoteThatIsSentAgainAfterAnotherIsDoubled`.

**Cost.** None.
