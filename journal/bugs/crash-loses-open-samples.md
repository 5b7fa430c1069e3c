# A collector's crash lost the samples of its open window

**Found by** reading the manual, which admitted it.

**How it showed.** A link was down for part of a window, and the collector crashed before the close. It reported no outlier.

**Cause.** Only a clean stop saved those samples.

**Fix.** Pollers' samples go to a file for each open window, in the background. The next run takes them again. Syncing before each write is confirmed was not built, since a slow disk would then stop every feed.

**Test.** `TestACrashLosesNoSamplesOfTheOpenWindow`, `TestTheSampleLogHasOnlyOpenWindowsAndCanBeCutAnywhere`.

**Cost.** Taking and reporting a window of 35,000 samples went from 68 to 77 ms, and the whole process from 78 to 125 ms of processor time. Those are medians of three, timed alternately on an idle machine, before the log's buffers were made smaller. A power cut can still lose them, and a crash those of its last 50 ms, its own probes, and sums of deltas.

**Tried for a power cut.** Each write waited until its samples were synced. One collector got five metrics of 3,500 lines each second, for a minute, on a busy machine.
The median write took 40 ms, up from 19. The disk got 28 MB, up from 5, which is 40 GB a day. It was not kept: a sample over a minute late is refused, so only a machine that is back within a minute would gain.

A sync [was added later](power-cut-loses-confirmed-samples.md).
