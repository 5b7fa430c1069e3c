# A collector that restarted lost the reports that the cluster still needed

**Found by** its developers. The manual admitted it.

**How it showed.** Collectors that restarted in an outage, or along with both aggregators that had a report, took its faults with them.

**Cause.** Reports were kept only in memory.

**Fix.** They are saved in `data/reports`: at once if one has a clear fault, and otherwise if it is still needed after 3 s, or at a clean stop.

**Test.** `TestReportsOutlastACrashInAnOutage`.

**Cost.** One small file and two syncs a window, while a collector has a clear fault or its reports are awaited. No report waits for that. At first it [blamed old addresses](saved-report-blames-old-address.md).
