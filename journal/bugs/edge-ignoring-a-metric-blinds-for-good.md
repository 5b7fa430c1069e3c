# Ignoring a metric left alerting lines blind for good

Found by the tester of the collector.

**How it showed.** After `ignore: true` and a restart, 72 of 120 lines that had alerted stayed blind.

**Cause.** A line that lost any baseline to the config was put in doubt, with all its other baselines. Then nobody could vouch for it.

**Fix.** The config is the operator's word on that metric alone. A line is in doubt only if it has no metric left.

**Test.** `TestIgnoringAMetricLeavesTheOthersTrusted`.

**What failed.** Handing faults over sooner made the case pass, but only while their baselines were stored.

**Cost.** A metric that is ignored and later tested again is learnt afresh, at whatever level it then has.
