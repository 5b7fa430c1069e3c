# A start after five minutes lost its backlog

**Found by** the tester of the core.

**How it showed.** All aggregators were down for 310 s. All 32 missed windows were blind, with no alert.

**Cause.** The cutoff after an outage ran from the election. A cluster that starts so late doubts its clocks for 20 s, and refuses reports meanwhile.

**Fix.** The uptime runs only while the aggregator takes reports.

**Tests.** `TestAStartAfterFiveMinutesLosesNoBacklog`.

**Cost.** None.
