# A replica that caught up held every reserve in memory

Found by the developer of the moves, by reading what [the reserve](k6-fault-learnt-in-warm-up.md) does at full size.

**How it showed.** A store was given the state of 2 million lines with 0.6 KB of reserve each, as a catch-up or a restore does. The process grew to 3.4 GB.
Pebble panics at a batch of 4 GiB, which about ten metrics a line would reach. No replica could then have been repaired, and no backup restored.

**Cause.** All keys were installed in one batch, so that a crash left either state whole. Before the reserve they were few. A salvage did the same.

**Fix.** The keys have two spaces. A fetch fills the unused one, a frame at a time, and a small batch switches to it. A salvage stores 1 MiB at a time.

| the same state, on three cores of a busy machine | peak memory | storing it | installing it |
| --- | --- | --- | --- |
| before | 3.4 GB | 17 s | 4.8 s |
| after | 0.17 GB | 6 s | 3 ms |

**Test.** `TestAStateIsInstalledWithoutHoldingItsKeysInMemory` and `TestEachInstallReplacesAllKeys`.

**Cost.** Data folders and backups have format 3. Each read of the state looks up one more key. A fetch needs room on the disk for a second copy of the keys, which was 0.44 GB here.
It still sends all of them, however little the replica lacks.
