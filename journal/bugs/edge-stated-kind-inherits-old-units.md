# Stating a metric's kind brought its old baseline back

Found by the tester of the collector.

**How it showed.** A gauge had been taken for a counter. With `kind: gauge` it was tested against the old rate, and alerted for good.

**Cause.** Dropping the baseline put the line in doubt, so it inherited the stored one. That did not say its units.

**Fix.** A stated kind [raises no doubt](edge-ignoring-a-metric-blinds-for-good.md). A baseline [says how it was read](edge-moved-healthy-line-alerts.md), and a collector refuses one that its config contradicts.

**Test.** `TestStatingAKindEndsTheAlertsOfTheWrongOne`.

**Cost.** Stating another kind accepts that metric's present level, since its old baseline cannot be converted.
