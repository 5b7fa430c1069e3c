# Samples that came late and out of order were dropped

Found by the tester of the collector.

**How it showed.** They were confirmed and counted as `delayed`, and an outage in them raised no alert.

**Cause.** A series skipped all that was not newer than its last sample, which was also how it ignored a write sent twice.

**Fix.** A series remembers which of its last 64 seconds had samples. Samples of other seconds are tested on a copy of it, and add one test to the line's verdict (`detect/stragglers.go`). They can raise an alert, but end none.

**Test.** `TestADelayedSampleIsTestedOnceThoughNewerOnesCameFirst`.

**Cost.** About 32 bytes a series. With several polls a second, a straggler is passed over if another sample of its second was tested. A counter's stragglers are covered by its later totals.
