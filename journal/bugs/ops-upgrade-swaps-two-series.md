# An upgrade from 341c992 gave one series the baseline of another

Found by the tester of the operator's tools.

**How it showed.** Each line had `dsl_snr` for two directions, and 341c992 had tested `down`. After the upgrade `up` came first, and every line alerted for good.

**Cause.** That release did not save which series it tested, so the first to come took the baseline.

**Fix.** Such a baseline goes to the series that is far nearer to its last value, if that comes within the first polls. The other's waiting samples are dropped.

**Test.** `TestAnUpgradeGivesABaselineToTheSeriesThatItWasLearntFrom`.

**Cost.** If a window closes between the two, it is tested on the wrong series.
