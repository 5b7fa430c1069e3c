# A line that came back degraded after a gap read as healthy

Found by the tester of the collector.

**How it showed.** After 30 silent windows a margin of 11 dB, down from 20, read as healthy for good.

**Cause.** After a silence, any level within five guessed tolerances, or two stated ones, became the baseline untested.

**Fix.** Rule 3 of [the rules for baselines](../detection-baseline-rules.md). The level is tested against the old baseline. It is adopted only if the line has been there while it was well.

**Test.** `TestAFaultThatBeginsInAGapAlerts`. `TestALineMayComeBackAnywhereInItsDailyCycle` holds the other side.

**Cost.** A line in its first day that drifts past its tolerance while it is off alerts until it drifts back, or is accepted.
