# Nobody was told if incidents were not tracked (L8, D4)

**Found by** the code reviewer.

**How it showed.** By reading: if the tracking duty failed for good, windows went on and nothing new paged.

**Cause.** The watchdog, the metrics and the rules watched only the windows.

**Fix.** Each aggregator's watchdog also follows the last tracked window, which moves at least every 30 windows. If that is overdue and stands still, it raises `QuorvetNotTracking`. The name is its own, so that an acknowledged outage cannot silence it. There is a metric, a rule and a warning in `status` too.

**Tests.** `TestSomeoneIsToldWhenIncidentsAreNotTracked`.
