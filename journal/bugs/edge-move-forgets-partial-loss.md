# A move made a lossy line read healthy at slow polls

Found by the tester of the collector.

**How it showed.** With a probe a minute and one in five lost, the line read healthy until its heirs had found the loss afresh.

**Cause.** The trial was 32 windows, which was five polls.

**Fix.** An heir needs 60 calm polls of each metric that needs counting: see [the rule for heirs](edge-move-clears-stopped-metric.md).

**Test.** `TestAnHeirCountsTheLossOfALineThatHasBaselinesToo`.

**What failed.** An earlier fix did this only for lines with no baselines at all. One gauge beside the probe brought the bug back.

**Cost.** The line is blind until the heirs have counted enough.
