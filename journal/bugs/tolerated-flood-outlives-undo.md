# A tolerated flood of errors stayed healthy after the undo

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for undone configs had left it.

**How it showed.** A flood of errors, and a recent fall of traffic to a twentieth, began under a mistaken `tolerance`. Both read healthy once that was undone.

**Cause.** The distance from the noted level was judged by the faulty baseline, whose tolerance and noise had grown with the fault.

**Fix.** It is judged by the noted one.

**Later.** After a move, a delay and a gauge of errors that had been zero were still missed.
A delay's anchor is from another place, so now its level is noted less the rise that no place explains. A smaller rise is learnt, as in any move.
Noting anchors of another kind did not cure the gauge. Its zeros had been noted as an idle counter's, so its old collector handed on the faulty level. They now count as a gauge's once the series has shown itself one.

**Tests.** `TestAToleratedFaultOfACounterAlertsWheneverTheConfigIsUndone`, `TestAMoveKeepsAToleratedFloodOfErrors`, `TestAMoveKeepsAToleratedRiseOfADelayOrOfAGaugeOfErrors`, `TestUndoingAToleranceBlamesNoLineForItsNewCollectorsDistance`.
