# Delta totals began again in silence, and a repeated delta was confirmed unsaved

This covers scale-relay-restarts-delta-totals and edge-repeated-delta-confirmed-unsaved.

**Found by** testers.

**How it showed.** Past 524,288 delta sums, steady errors read as none. After a disk error, a repeated write was confirmed, and a crash lost its fault.

**Cause.** A full table of totals was emptied, and the sink was not told. A delta that had been counted reached no sink, so its write waited for no sync.

**Fix.** Totals that have stopped are dropped, and the table holds as many as its sink has series. A total that begins again does so under a new series, which the sink joins to the old. A full table is logged, and counted as `overflow`.
A repeated delta passes its total on again, at its own time.

**Tests.** `TestATotalThatBeginsAgainSaysSo` and `TestARepeatedDeltaIsPassedOnAsItWas`. `TestDeltasBecomeATotal` now expects the repeats.

**Cost.** 64 more bytes for each total. A repeat no longer counts as `ignored`.
