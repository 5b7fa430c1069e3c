# `plan` understated a large chance of capture

**Found by** a reviewer, in what the journal admitted.

**How it showed.** With 4 liars among 10 collectors, 52.4% of takeovers capture a committee of 5, and `plan` said less.

**Cause.** It took committees for independent. They share a fixed number of liars, so that gives a lower bound.

**Fix.** It sums the chances that each committee is the first to be captured, and bounds each from above. For 12,000 collectors in committees of 9 that gives 70.3% in place of 69.3%. A plain sum would give 100%.

**Test.** `TestThePlanUnderstatesNoLargeChanceOfCapture`.

**Cost.** In regions of 20 collectors the bound is loose: 89% where real deals give 69%. Small chances, which choose the committee size, barely move.
