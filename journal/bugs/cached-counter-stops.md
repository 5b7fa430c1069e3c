# A cached counter that stopped read as healthy for good

Suspected in a review of the collector's test, and reproduced by a developer.

**How it showed.** A device refreshed `ifHCInOctets` every 30 s, and was polled every 10 s. Its traffic stopped, and all 400 later windows read as healthy. So they did in 4fb5333.

**Cause.** Most healthy polls of such a counter give a rate of zero, so its low side was not tested. Only a cache that was shorter than a window was handled.

**Fix.** A counter learns the time between its leaps (`detect/read_beat.go`). After 16 on time, each missed one has a chance of at most 15%.
Leaps at random times give no beat. A stall that the next leap makes up for was a longer cache, and wears the beat down. Hand-overs and reserves carry the beat.

**Test.** `TestACachedCounterThatStopsAlertsUntilItMovesAgain`, and the rest of `beat_test.go`.

**Cost.** 16 bytes a series, and baselines of format 5. A cache of 30 s alerts after 5.5 minutes. A stop before 16 refreshes have been seen is still learnt, like any fault in a warm-up.
