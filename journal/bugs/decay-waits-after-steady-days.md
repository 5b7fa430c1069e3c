# A decay waited half a day on a line that was known to have no cycle

Found by the [test of the fixes for baselines](../baseline-fixes-tested.md). The fix for daily cycles caused it.

**How it showed.** After two flat days, a light that lost 12 dB in six hours was blind for ten more, and never alerted if it was repaired by then. A delay that quadrupled alerted eight hours later than in 0.5.0.

**Cause.** Any slow trip passed for the first swing of a daily cycle.

**Fix.** Only a trip that begins on a gauge's first day does. A cycle that first appears later alerts once.

**Tests.** `TestADecayDoesNotWaitIfAWholeDayHasShownNoCycle`.
