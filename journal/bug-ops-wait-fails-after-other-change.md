# `apply --wait` fails after another operator's change

**Found by** a tester of the fixes.

**How it showed.** It exited 1 although all of its change was in effect, if another change meanwhile retired one more line, or replaced another collector in a fleet with no spare.
So it did if it was suspended while its change took effect and [a later one was cancelled](bug-ops-wait-misses-epochs.md).

**Cause.** Its last check is a dry run of its whole list against the newest epoch. Any refusal fails it, and so does any line that the list would add.

**Still open.** No fix was tried. Left to try: check only the lines and collectors that its own plan named.

**Test.** `TestKnownIssueAWaitFailsIfALaterChangeRetiresAnotherLine` shows the first case.
