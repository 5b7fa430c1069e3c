# A saved report keeps a stranger's answers

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** Collectors restarted just before an outage ended. A dead line whose address had gone to another read healthy in the last two windows. Earlier ones are deferred, so they stay blind.

**Cause.** A saved report has the addresses only of the lines that it blames.

**Fix.** None yet. The saved list of lines needs all their addresses.

**Test.** `TestKnownIssueAStrangerAnswersForADeadLineIfItsCollectorsRestartInAnOutage`.
