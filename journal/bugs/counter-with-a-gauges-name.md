# A counter with a gauge's name alerted for good after a restart

Suspected in a review of [the fix for rising gauges](k15-rising-gauge.md), and reproduced by a developer.

**How it showed.** Counters named `deregistered_onts`, `new_subscribers` or `io_time_ms` went back to zero. Up to 399 of the next 400 windows were clear faults. 4fb5333 did so for `io_time_ms` only.

**Cause.** Those names fixed the kind, as a config does, whatever the series did.

**Fix.** Such a name is now a guess. A series overrules it by rising 11 times in its warm-up with no fall, and a third of the lines overrule it for the rest. A word for an event, such as `new` or `rebooted`, makes no gauge at all.

**Test.** `TestACounterWithAGaugesNameMayRestart`.

**Cost.** A count of terminals that fills up all through its warm-up is read as a counter until it has fallen twice, as in 4fb5333.
A slow counter named `registered_onts` still alerts when it restarts. It gives the samples of `TestAGaugeThatHasOnlyRisenAlertsIfItsNameShowsItsKind`, and its name says that it is a gauge.
