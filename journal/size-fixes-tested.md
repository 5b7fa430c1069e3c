# The fixes for size, tested

A model that wrote none of them ran these, on a shared machine.

## The full-size run again

It had the flags of [runs B to E](size-third-test.md), 130 windows, the build c70ccb8d and 12 cores, which smaller experiments shared.
Beside the busy readers there were puts of 2,000,000 labels, of 2,000,000 addresses, and ten of 200,000 addresses.

**No clear fault was lost, but the run failed.** A separate script found all 615,647 in the sets, late lists and addenda. No two reads of a window differed.

- The put of every address took 339 s. In the three minutes after it, eight windows were deferred, and the readers gave up on a ninth.
- The leader lost its term once, during that put, and was elected again.
- Voters peaked at 1,134 to 1,389 MiB, where the manual allows 860. They were at up to 1,002 before that put was applied.

## The clear faults that earlier scores lacked

- **E's 32 were the demo's.** A replay of its 59 calm windows on the old simulator, with the new lines spread evenly, leaves committees short of valid reports in one. It is the window that lacked the faults.
- **C's 108 cannot be proven either way**, since its data is gone. Its score read no addenda. In this run, 158 clear faults of two such windows were only in addenda.
  C's logs also show [refused reports after a move](bugs/demo-fleet-misses-a-move.md), just before the windows that lacked 90.

## What held

- Two runs of 200 s put 100,000 rows again and again, through 90 kills and pauses. Some puts were abandoned, and followed by a small edit. One run began on data of 0.5.0.
  None of 189 exports showed part of a put, lacked a confirmed one, or had an old put over a newer edit. The replicas ended alike, also one that had lost its disk.
- `audit/outside/load.py` ran 280 windows with outages, pauses and committees cut off, and `check.py` found no broken promise.
- Twelve plain readers at different speeds got the same bytes of three storm lists as a reader of gzip.

## What broke

- [Each plain reader held 1.2 MB](bugs/plain-readers-hold-a-part-each.md), which came from the fixes.
- [The demo's fleet missed a move](bugs/demo-fleet-misses-a-move.md), and [its score lost unread windows](bugs/score-loses-unread-windows.md).

## The changed tests

- `TestKnownIssueALargePutTakesMemoryForEachRow` keeps its budget, and rightly leaves out the sender. But it sampled whichever collections ran, and read 165 to 218 bytes. It now weighs the heap at fixed points.
- `TestSlowReadersThatTakeNoCompressionHoldNoWholeStorm` failed now and then on 32 threads, at 18 or 19 MiB of 18. It counted the compressors that a process makes once. Without them it reads 8 to 11, and keeps its limit.
- The tests of `facts`, `admin` and `state` only follow new signatures, and are as strict.

## No small test of the excess memory

A report by line after storms took a replica to about 131 bytes a line, where a storm is allowed 132. So it does not show the excess alone.
The caches' and queues' limits are fixed sizes, which a small cluster does not fill. The memory of busy and starved voters stays in the README without a test.
