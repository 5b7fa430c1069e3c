# An idle counter alerted among signed gauges

Found by `audit/trial`.

**How it showed.** One healthy line alerted in 515 windows.

**Cause.** Other lines sent negative levels under its name, so its usual rate of 0 was taken for a fall.

**Fix.** A counter's rate is never signed.

**Tests.** `TestAHealthyLineAmongMixedMetricsDoesNotAlert`.

**Cost.** None known.
