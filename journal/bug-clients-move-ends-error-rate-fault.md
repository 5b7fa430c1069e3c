# A move ended the alerts for a rise of rare errors

Found by a second tester of the clients and connectors.

**How it showed.** All 16 lines that moved read as healthy at ten times their errors.

**Cause.** Only the test of the rate finds such a fault, and the healthy rate was not handed over.

**Fix.** A baseline carries it, if a majority agrees on it to within a quarter. If none does while it alerts, the hand-over is incomplete, and the line is blind until the fault is clear. The heir holds the fault [until it is found back](bug-clients-error-rate-fault-is-learnt.md).

**Test.** `TestARiseOfRareErrorsOutlivesAMove`, `TestARateOfErrorsIsPassedOnOnlyIfAMajorityIsNearIt`.

**Cost.** One optional field, `rate`, in a hand-over.

**Still open.** In a run on real processes, 12 faulty lines moved. Nine went on alerting, and one was blind. One had never been found.
One had alerted only briefly as the move began, was then blind, and read as healthy some 40 windows after the move. Its cause was not found.
`TestKnownIssueARiseOfRareErrorsCanBeLearntBeforeItAlerts` shows a rise that is never found. That run polled the change in place of `--wait`, which had once passed the script's 200 s.
