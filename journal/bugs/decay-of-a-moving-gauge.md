# A gauge that moves by itself had its decay learnt

It was a known issue.

**How it showed.** A gauge lost 70% in three days, or rose a thousandfold for a day, and read healthy. Its lines had daily cycles, or noise as large as their levels.

**Cause.** Nothing bounded such a baseline.

**Fix.** One that alone stays far from its home for a day is put back there.

**Tests.** `TestASlowDecayOfAGaugeThatMovesOnMostLinesIsNotLearnt`, `TestASlowDecayOfAGaugeThatOnceSwungIsNotLearnt`, `TestALastingRiseOfAnErraticMetricIsNotHealthy`, `TestADecayAlertsAmongDailyCyclesAndTheWeatherDoesNot`.

**Cost.** A harmless change of that size on one line needs an `accept`. A decay on over 2% of the lines still passes for the weather.
