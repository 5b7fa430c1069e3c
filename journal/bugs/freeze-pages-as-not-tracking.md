# Aggregators that woke from a freeze paged `QuorvetNotTracking`

**Found by** [the last record check](../last-record-check.md).

**How it showed.** All three voters were paused for 75 s. Beside the true page for the outage came one which said that new faults open no incident. They did, and the page stood for a minute.

**Cause.** The watchdog counted its own freeze as time in which the incidents had not moved.

**Fix.** It counts afresh after a gap of over 30 s between two looks.

**Test.** `TestAWatchdogThatWakesFromAFreezeGivesTheIncidentsTimeToCatchUp` fails without it. No other tester has tried the fix.

**Cost.** A real stall that spans a freeze pages later, by the watchdog's usual wait.
