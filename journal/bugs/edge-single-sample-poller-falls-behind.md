# A poller of single samples fell behind, and a dead line read healthy

This is edge-single-sample-poller-falls-behind. **Found by** a tester.

**How it showed.** With syncs of 20 ms, a poller of 100 writes a second stayed a minute behind. A dead line read healthy for that minute.

**Cause.** A write is confirmed after a sync, so one connection gets 50 confirmations a second. No design can give more.

**Fix.** To confirm sooner [was tried](single-samples-wait-for-syncs.md), and lost confirmed samples. So the write is answered without being confirmed: it gets 400, "tested, but not confirmed".
That happens only to a small write that has missed its window, from a sender whose waits for the disk have outlasted its pauses by a second. It is then at most about a window behind.

**Test.** `TestAPollerThatWritesOneSampleAtATimeKeepsUp`, which was a known issue.

**Cost.** Such a poller sees errors, also while it sends a backlog, and a crash within the next sync loses those samples.

**What was left,** and [is fixed](the-disk-puts-pollers-behind.md). A tester showed that this helps only one poller on an address, whose round trip is shorter than a sync (`tf-two-small-pollers-fall-behind`).
Any overlap of writes resets the count, and a round trip passes for a pause. Two such pollers, or a distant one, still fall a minute behind.
A relay still makes it wait, since any sample may be a change of state that nobody will repeat.
