# Reports older than the horizon were lost to a missed move

**Found by** reading the code, and shown by a tester of the fixes after 0.5.0.

**How it showed.** A committee was cut off during a move, and a long outage followed. Its dead lines alerted in 130 of 138 windows.

**Cause.** The uplink left outdated reports for the collector to make again. But that keeps its readings only for a horizon.

**Fix.** The uplink puts such reports on the new list itself, as it does those of an earlier run.

**Test.** `TestReportsBeyondTheHorizonAreMadeAgainForAMoveThatWasMissed`.
