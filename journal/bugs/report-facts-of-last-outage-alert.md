# The length of a line's last outage was tested as a level

**Found by** a tester, as `report-facts-of-last-outage-alert`.

**How it showed.** As the power returned, `zte_onu_last_down_duration_seconds` changed, and its lines alerted for good.

**Cause.** No profile covered such names, and an unknown level must stay as it was.

**Fix.** A profile ignores names for the length, time or reason of the last outage, under any maker's name. The config can bring one back as a cause.

**Test.** `TestTheFactsOfALinesLastOutageAreNoFault`.

**Cost.** It goes by names, so another spelling still alerts.
