# `TestRealTargets` failed on a starved machine

It failed once in CI, and that output was cut off. So the causes below are those that could be repeated.

**Luck is not one.** The line that loses 30% may read 7% to 53%. Even 100 probes miss that under once in a million.

**How it showed.** It passed 144 of 144 runs under moderate load, and failed 32 of 90 with 30 copies and 14 clusters on three cores. In 36 places the second after "drop everything" lacked a loss for some line, or had the answer to an earlier probe. In 8 a dead line had under 100 results.

**Cause.** The test was wrong. It counted results by when they came, within a fixed time. After a stall the prober gives its results late, and rightly gives none for probes whose answers it may have dropped.

**Fix.** It counts results by when their probes left, and waits up to a minute for those that must come. Its bounds are the same, and another helper checked the change. `TestLinesWhoseRoutesAreAllWithdrawnLoseTheirProbes` had the same flaw. Beside 100 busy loops on three cores, the old test failed 2 of 30 runs and the new one none. A prober that overlooks a dead link still fails it.

**Cost.** It no longer shows the rate by the real clock. `TestProbesAreEvenAndWithinTheRate` has that in simulated time.
