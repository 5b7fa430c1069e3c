# A tolerated flood of errors stayed healthy after the undo

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for undone configs had left it.

**How it showed.** A flood of errors, and a recent fall of traffic to a twentieth, began under a mistaken `tolerance`. Both read healthy once that was undone.

**Cause.** The distance from the noted level was judged by the faulty baseline, whose tolerance and noise had grown with the fault.

**Fix.** It is judged by the noted one. After a move, a delay and a gauge of errors that had been zero are still missed. A delay's anchor is not noted, since it is from another place. Noting anchors of another kind did not cure the gauge.

**Tests.** `TestAToleratedFaultOfACounterAlertsWheneverTheConfigIsUndone`, `TestAMoveKeepsAToleratedFloodOfErrors`, `TestKnownIssueAMoveLosesSomeToleratedFaults`.
