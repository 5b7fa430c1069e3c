# A lasting fault that varied was learnt as normal

Found by a tester of reported problems.

**How it showed.** Lines that lost half of their pings at random alerted for some 40 windows, and were then healthy.

**Cause.** One mild window ended the fault. The baseline, the count's history and the tails then all learnt from it.

**Fix.** Rule 2 of [the rules for baselines](../detection-baseline-rules.md): a verdict stands while the level is away, and nothing is learnt during a probation.

**Test.** `TestAnUnsteadyFaultIsNeverLearnt`.

**On the way.** The steady control failed too, after 92 windows. The other lines' slow noise had widened the bound until it took in the fault. A fault now keeps the bound that it began with, and a counter's step no longer counts as slow noise.

**Cost.** A fault that keeps coming back is blind for up to four good samples after each repair.
