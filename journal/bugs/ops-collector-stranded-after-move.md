# A collector never linked again once its first aggregators had all been replaced

**Found by** the tester of the operator's tools.

**How it showed.** A collector that lost its data, or was off during the move, dialled the addresses of `init` for ever. If the move took only seconds, running spares were stranded too.

**Cause.** Nothing rewrote `cluster.json` in collectors' folders. And a removal compared the leaver's links with the sum of the others', in which a collector that has heard counts several times.

**Fix.** A removal looks for collectors' folders that name no aggregator that stays. If there are any, it waits 30 s, or until the leaver has no link. It then rewrites those files, and says to copy them.

**Test.** `TestRemovingTheLastAggregatorThatCollectorsFoldersNameStrandsNone`. On real processes the collector came back, and all 11 of the quick move linked, where 9 had.

**Cost.** That one removal takes 30 s longer. If the operator keeps no collector's folder, only the old rule applies.

The tester of the fixes showed that [a renewal hid this](ops-renewal-hides-stranded-collector.md).
