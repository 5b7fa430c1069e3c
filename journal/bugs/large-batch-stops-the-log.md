# The log could not be written while a large batch was flushed

Found by a tester who read [an earlier fix](large-batch-stays-in-memory.md), which caused it.

**How it showed.** [A run at full size](../size-last-runs.md) had an election as a put of 2,000,000 labels was applied. This is the likely cause: the leader applied the put last, and a leader whose disk trails the majority's hands over. The logs do not prove it.
On real processes with a starved leader, five puts of 50 MB had four elections. They had two before the earlier fix, and two after this one. So a large put has other ways to cause one.

**Cause.** The store asked for a flush at once, and held the lock of all writes for that. With 32 MiB in its queue, Pebble stalls that call until the batch is flushed.

**Fix.** The store first waits, with no lock, until Pebble has flushed the batch by itself.

**Test.** `TestTheLogIsWrittenWhileALargeBatchIsFlushed`.

**Cost.** The batch stays in memory up to 50 ms longer.
