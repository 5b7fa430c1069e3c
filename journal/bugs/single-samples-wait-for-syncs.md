# A poller of single samples fell behind for good

**Found by** [the test of synced writes](../syncs-fixes-tested.md).

**How it showed.** A poller sent 150 writes a second, and each sync took 20 ms. A dead line did not alert in its windows. It did before writes were synced, and on a quick disk.

**Cause.** Each write waited for a sync, and only one of over 0.5 s counted as slow.

**Fix.** The disk also counts as slow once its work has outlasted its rest by 0.5 s.

**Test.** `TestAPollerThatWritesOneSampleAtATimeKeepsUp`.

**Cost.** On a disk that is busy over half the time, a power cut can lose the last writes: `TestKnownIssueASlowDiskLeavesConfirmedSamplesUnsynced`. Waiting for them is what caused this bug.
