# The fit of a tail crashed the collector

Found by the developer who brought back the test of bursty counts on many scales (W27).

**How it showed.** `index out of range [-1]` in `keepLasting`, once a metric with no tolerance had a million samples.

**Cause.** If enough spikes reach the last rung, the tail has no top, and its index was -1. Glitches on a nearly constant gauge can do that. The tails are saved, so a restart would crash again.

**Fix.** Such a tail keeps what was counted.

**Test.** `TestTailsWhoseTopIsPastTheLastRungCanBeFitted`, `TestHealthyPValuesAreValid`.

**Cost.** None.
