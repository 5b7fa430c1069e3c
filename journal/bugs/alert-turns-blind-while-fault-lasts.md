# An alert turned blind while its fault lasted

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for daily cycles caused it.

**How it showed.** On a young collector of ten lines, a fade of 12 dB in three hours alerted, and was blind for ten hours once it had levelled off. A step at slow polls alerted in 143 windows, against 753 in 0.5.0.

**Cause.** Only a certain alert, in that very window, ruled out the wait.

**Fix.** So does a trip that has been too quick for a swing, and a step whose last alert is still on probation.

**Tests.** `TestADecayThatHasAlertedGoesOnAlertingOnceItLevelsOff`, `TestAStepThatHasAlertedAtSlowPollsDoesNotBeginToWait`.
