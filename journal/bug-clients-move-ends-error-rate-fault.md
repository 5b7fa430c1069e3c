# A move ended the alerts for a rise of rare errors

Found by a second tester of the clients and connectors.

**How it showed.** All 16 lines that moved read as healthy at ten times their errors.

**Cause.** Only the test of the rate finds such a fault, and the healthy rate was not handed over.

**Fix.** A baseline carries it, if a majority agrees on it to within a quarter. If none does while it alerts, the hand-over is incomplete, and the line is blind until the fault is clear. The heir holds the fault [until it is found back](bug-clients-error-rate-fault-is-learnt.md).

**Test.** `TestARiseOfRareErrorsOutlivesAMove`, `TestARateOfErrorsIsPassedOnOnlyIfAMajorityIsNearIt`.

**Cost.** One optional field, `rate`, in a hand-over.
