# Muted hours in `Local` time were read in the wrong zone

A tester found it by reading Alertmanager's manual.

**How it showed.** Alertmanager was in Tokyo and the aggregator in UTC. An end was sent in the muted hours, and dropped.

**Cause.** `Local` was taken for the aggregator's zone.

**Fix.** Alertmanager's status gives its start with its offset from UTC, so that offset is used. If the aggregator had the same one then, its own zone is, which knows of summer time.

**Test.** `TestLocalHoursAreThoseOfAlertmanagersMachine`.

**Cost.** None. An offset is not a zone, so a change of summer time in another zone is missed until Alertmanager restarts: `TestKnownIssueLocalHoursInAnotherZoneMissAChangeOfSummerTime`.
