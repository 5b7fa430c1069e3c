# Collectors of 0.5.0 raised false alerts after a large put of addresses

Found by a tester, with real probing collectors. [An earlier fix](statuses-wait-for-large-facts.md) caused it.

**How it showed.** The aggregators were upgraded, and the collectors not yet. 120 lines of a committee moved, and their addresses were put 4.1 s later. The collectors heard 9.5 s after that, and all 119 healthy ones alerted for two windows.

**Cause.** They ignore frames of kind 34, and so learnt of the edit only from the Status that answers their next report.

**Fix.** A plain frame with only the new revision follows each such frame. A collector that lacks that revision fetches at once. The same run then took 0.1 s, with no false alert.

**Test.** `TestACollectorThatIgnoresLargeFactsFetchesAtOnce`.

**Cost.** About 40 bytes for each large frame. A whole fleet of 0.5.0 that fetches at once was not measured.
