# A saved report keeps a stranger's answers

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** Collectors restarted just before an outage ended. A dead line whose address had gone to another read healthy in the last two windows. Earlier ones are deferred, so they stay blind.

**Cause.** A saved report has the addresses only of the lines that it blames.

**Fix.** The collector now saves its assignment. After an outage it compares that with the new one, and a saved report passes no line that has lost its address in between. So it is for reports beyond the horizon.

**Test.** `TestNoStrangerAnswersForADeadLineIfItsCollectorsRestartInAnOutage`.

**Cost.** Every saved report that rests on probes waits for the assignment, and not only one that blames a line.
