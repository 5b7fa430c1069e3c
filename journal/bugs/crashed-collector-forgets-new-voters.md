# A crash undid what a collector had heard of new aggregators

Found by the second test of mergers, with real processes.

**How it showed.** The only voter was replaced, and all six collectors followed. They were killed 6 s later, and none found the cluster again.

**Cause.** The list was saved with the baselines, every 30 windows.

**Fix.** It has a file of its own, `aggregators.json`, which is written as soon as the list changes.

**Test.** `TestACrashForgetsNoAggregatorThatTheCollectorHadHeardOf`.

**Cost.** One small write at each start, and at each change of aggregators.
