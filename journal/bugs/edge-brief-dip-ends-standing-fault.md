# A fault that got worse for a moment was taken to be repaired

Found by the tester of the collector.

**How it showed.** Light at -25 dBm, down from -18, read -40 for two windows. Back at -25 it was healthy for good.

**Cause.** A repair was judged against the one window before, and could leave five tolerances.

**Fix.** Rules 2 and 3 of [the rules for baselines](../detection-baseline-rules.md). How far a level has come back is no evidence: only where it is counts.

**Test.** `TestADipEndsNoFault`, `TestALastingFaultNeverReadsHealthy`.

**Cost.** A repair that leaves more than the tolerance goes on alerting.
