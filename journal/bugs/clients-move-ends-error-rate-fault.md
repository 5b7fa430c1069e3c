# A move ended the alerts for a rise of rare errors

Found by a second tester of the clients and connectors.

**How it showed.** All 16 lines that moved read as healthy at ten times their errors.

**Cause.** Only the test of the rate finds such a fault, and the healthy rate was not handed over.

**Fix.** A baseline carries it, if a majority agrees on it to within a quarter. If none does while it alerts, the hand-over is incomplete, and the line is blind until the fault is clear. The heir holds the fault [until it is found back](clients-error-rate-fault-is-learnt.md).

**Test.** `TestARiseOfRareErrorsOutlivesAMove`, `TestARateOfErrorsIsPassedOnOnlyIfAMajorityIsNearIt`.

**Cost.** One optional field, `rate`, in a hand-over.

**A fault that had alerted only weakly** was still lost: 1 of 12 on real processes, and 2 of 40 in a simulated cluster, with the same story of alerts, blindness and then health.
Its rate was handed over, but not the evidence against it. So the heir started from none, and went on learning the fault's errors, with half the memory of the old collector.
A baseline now carries that evidence, an inherited rate has the whole memory, and a line is not calm while its rate is suspect. `TestARiseOfRareErrorsAlertsWheneverItsLineMoves` covers onsets before, in and after a move.
