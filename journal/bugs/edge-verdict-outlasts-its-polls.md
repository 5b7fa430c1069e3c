# A line with no samples went on reading as healthy

Found by the tester of the collector.

**How it showed.** For 39 windows after one backlog, and for 31 after a gap that followed the first sample.

**Cause.** One late write was taken for a habit of batches, and the first gap for the polling interval.

**Fix.** It takes two of either. Until then the other lines' slowest interval applies, or at most 15 minutes.

**Test.** `TestAGapAfterTheFirstSampleIsNoPollingInterval`, `TestOneBacklogIsNoHabitOfBatches`.

**Cost.** A poller that starts to send in batches leaves its lines blind between the first two.
