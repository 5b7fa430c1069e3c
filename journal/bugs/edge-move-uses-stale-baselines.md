# A move ended a fault that had passed to another metric

Found by the tester of the collector.

**How it showed.** A line's noise was repaired after its delay had risen. Its heirs learnt the delay as normal.

**Cause.** Only the metrics that alerted were handed over, and the copy was up to 384 windows old.

**Fix.** Every baseline is handed over, and the heir waits for polls of each: see [the rule for heirs](edge-move-clears-stopped-metric.md). The copy is [renewed in order](stale-spare-baseline-alerts.md).

**Test.** `TestAnHeirWaitsForEachMetricThatMayShowTheFault`.

**What failed.** A recheck that is never calm gives up after a time. That time first ran while a metric was still awaited, and left four healthy windows.

**Cost.** Larger hand-overs.
