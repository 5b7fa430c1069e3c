# Metrics that were no longer sent kept their places

Found by the tester of the collector.

**How it showed.** After a poller's 20 metrics were renamed, only 12 were tested, even after a restart.

**Cause.** A place among the 32 was never freed.

**Fix.** A metric gives up its place once the others have gone on without it for 20 windows and three of its polls. It keeps its baselines, so a pause loses nothing.

**Test.** `TestMetricsThatAreNoLongerSentGiveUpTheirPlaces`, `TestNamesThatKeepChangingAreBounded`.

**Cost.** Up to 128 metrics may be in memory. Past that, a restart frees those that have been idle for a day.
