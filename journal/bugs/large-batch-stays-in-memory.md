# Every voter kept a large edit's writes in memory

Found in heap profiles of [a run at full size](../size-last-runs.md).

**How it showed.** A batch of 64 or 128 MiB was still in the heap up to 70 s after its edit.

**Cause.** Pebble drops a flushed batch by slicing its queue of memtables. The queue's array still points at it, until later memtables outgrow that array.

**Fix.** After a batch of 32 MiB or more, the store flushes five times in the background. One flush was not enough.

**Test.** `TestALargeBatchLeavesMemoryOnceItIsFlushed`.

**Cost.** Five new write-ahead logs and small tables for each such batch.
