# A line that was off during a move alerted when it came back

Found by the tester of the collector.

**How it showed.** Its counter was refreshed once in four polls. The heirs called it a clear fault for good.

**Cause.** The old collectors knew that the counter was cached, and had learnt whole windows' rates. The hand-over did not say so.

**Fix.** A baseline says how its samples were read: as a gauge, a counter or a cached counter. The heir reads them the same way.

**Test.** `TestAnHeirReadsACachedCounterAsItsCommitteeDid`.

**Cost.** One more field in a hand-over.
