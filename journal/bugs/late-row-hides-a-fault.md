# A row that came a poll late hid a fault

**Found by** asking whether a fault can read healthy now that, [of two values for one time](../two-values-at-one-time.md), the nearer to the baseline is tested.

**How it showed.** Two rows had the same labels and times, and one was written a poll behind the other. Its light fell by 6 dB, and the line read healthy in 20 of 20 windows. 66aeeab5 alerted, since it kept the lower value, but overlooked a rise in delay.

**Cause.** Rows that disagree blind their line. But a sample was compared only with its series' newest, which by then was of the next poll.

**Fix.** If a metric has had a sample out of order, the pairs in its window's batch go through the same comparison at the close.
A comparison of its own, against the baseline's bound, was tried first. It needed two pairs in a window, so polls of 5 s escaped it, and it blinded a noisy delay in 4 of 100 windows. The chosen one does so in 3 of 100 at polls of 5 s, and in none at 1 or 2 s.

**Left.** A sample that comes after its window's close has nothing to be compared with. Over five gauges, six pairs of poll and lag, and a fault in either row, 20 of 60 stories still have over one healthy window in 20. Before the fix 51 had, and 27 in 66aeeab5. That is `TestKnownIssueAFaultInAnUntaggedRowThatMissesItsWindowReadsHealthy`.

**Test.** `TestAFaultInAnUntaggedRowThatComesAPollLateIsNotHealthy`.
