# Samples that came late and out of order were dropped

Found by the tester of the collector.

**How it showed.** They were confirmed and counted as `delayed`, and an outage in them raised no alert.

**Cause.** A series skipped all that was not newer than its last sample, which was also how it ignored a write sent twice.

**Fix.** Such samples are tested on a copy of the series, and add one test to the line's verdict (`detect/read_stragglers.go`). They can raise an alert, but end none.

**Test.** `TestADelayedSampleIsTestedOnceThoughNewerOnesCameFirst`, `TestALateSampleIsTestedOnceThoughAnotherOfItsSecondWas`.

**On the way.** A set of the last 64 seconds told them from samples that were sent again, so a second sample in one second was passed over.
A series now keeps the exact times, but only for windows with a sign of trouble. A calm sample that is sent again is tested again, which does no harm.

**Cost.** About 56 bytes a series, and 8 for each sample of a troubled series' last minute. A counter's stragglers are covered by its later totals.
