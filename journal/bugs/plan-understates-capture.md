# `plan` understated a large chance of capture

**Found by** a reviewer, in what the journal admitted.

**How it showed.** With 4 liars among 10 collectors, 52.4% of takeovers capture a committee of 5, and `plan` said less.

**Cause.** It took committees for independent. They share a fixed number of liars, so that gives a lower bound.

**Fix.** It sums the chances that each committee is the first to be captured, and bounds each from above. For 12,000 collectors in committees of 9 that gives 70.3% in place of 69.3%. A plain sum would give 100%.

**Test.** `TestThePlanUnderstatesNoLargeChanceOfCapture`.

**Cost.** In regions of 20 collectors the bound is loose: 89% where real deals give 69%. Small chances, which choose the committee size, barely move.

**Later.** A second reader would not have `TestThePlansFiguresHoldForRealDeals` allow 25% for that, and put back 6%. Where the bound is over 3 points above the figure for independent committees, "capture if it lies" now comes from 2,500 seeded trial deals, plus 3 points, which is three standard errors or more.
In the manual's fleet, one region went from 79.7% to 69.1%. Summing over each captured committee's exact members would need no sampling, but its terms double with each region in a committee, so it was not built. The figure that chooses the size is unchanged.
