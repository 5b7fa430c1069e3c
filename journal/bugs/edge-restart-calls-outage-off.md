# A restart called an outage off

**Found by** a tester, as `edge-restart-calls-outage-off` and `edge-restart-revives-old-cause`.

**How it showed.** After a clean restart, alerting lines whose modems were online were off. And a dark node's page resolved, on hang-ups that its lines had outlived.

**Cause.** Nothing was saved of when a line was last alive, or of whether its cause was polled. The next run took an old cause for a new one, and then kept the line off as a starting modem.

**Fix.** The downtime is saved. The time to start is given only once something that was dead has changed. Older baselines give their causes and signs of life from their series. See [the design](../off-needs-proof.md).

**Test.** `TestARestartOrAnUpgradeNeitherLosesACauseNorRevivesOne`, and `TestNoPowerCutAlertsAndNoRealCutReadsOffOrHealthyWithAnyPollsSourcesAndRestarts`.

**Cost.** Baselines are version 12.
