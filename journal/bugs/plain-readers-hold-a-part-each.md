# Each plain reader of a storm held 1.2 MB

Found by a model that [tested the fixes for size](../size-fixes-tested.md). It came with [the fix for storms' readers](storm-readers-exhaust-memory.md), and was never released.

**How it showed.** 600 slow readers of one storm, which took no compression, brought a voter to 1,092 MiB. The manual allows 692, and before that fix it was 527.

**Cause.** Each unpacked its part of the list into a buffer of its own.

**Fix.** Readers at the same part share it. The voter then took 535 MiB. **Test.** `TestPlainReadersOfOneStormShareItsText`.
