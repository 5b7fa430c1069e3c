# A fault in bursty counts of many scales was found late (W27)

Found by the review of weakened tests.

**How it showed.** Where the scales of a count differed 10,000 times between lines, a thousand times a line's usual burst gave p = 1e-3. It was clear after seven windows.

**Cause.** A line's first bursts are measured by the finest step of any line. Those of coarse lines taught the tails that any size is usual.

**Fix.** Lines whose step is known also teach a second set of tails, and are tested by it where steps differ 1,000 times (`detect/weigh_scale.go`). The other lines are tested as before.

**Test.** `TestAFaultInBurstyCountsOfManyScalesIsClearAtOnce`. `TestHealthyPValuesAreValid` holds the same lines to valid p-values.

**On the way.** Leaving first bursts out of the only tails was invalid. A burst's lesson must remember that it began before the step was known, or it spoils the second set too.
Using that set whatever the steps made one more of `audit/trial`'s cases late, since it has fewer samples.

**Cost.** 10 KiB a metric, also in the saved baselines.
