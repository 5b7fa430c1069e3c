# A metric with no readings held each change for 2,000 windows

Found by the tester of the collector.

**How it showed.** With `ifSpeed` at 4294967295, a successor was never ready.

**Cause.** A series counted as learning until it had a verdict, though its samples could never give one.

**Fix.** A series is learning only if more samples like its last would warm it up.

**Test.** `TestAMetricThatCanNeverWarmUpIsNotWaitedFor`.

**Cost.** None.
