# `ifLastChange` kept a repaired line alerting

Found by a tester of reported problems.

**How it showed.** After an outage of 30 s the line alerted for good.

**Cause.** The time of an event never returns to its old value, and was tested as a level.

**Fix.** Such names are ignored unless the config matches them.

**Test.** `TestTheTimeOfAnEventIsNotTestedUnlessTheConfigAsks`.

**Cost.** A flap that falls between two polls no longer shows in them.
