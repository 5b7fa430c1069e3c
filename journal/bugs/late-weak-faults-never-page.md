# A weak fault whose alerts always came late never paged

**Found by** the developer, while trying variants of the other paging bugs.

**How it showed.** Twelve lines alerted weakly, always one to five windows late. No fault opened, and the alerts ended their blind incident too.

**Cause.** Persistence wanted an alert in the newest window. Any late alert took a line out of a blind incident.

**Fix.** Alerts are judged as of their own window. A line that is blind again stays in its incident until it is surely a fault.

**Test.** `TestAWeakFaultPagesHoweverLateItsAlertsCome`, `TestAStrayLateAlertTakesNoLineThatIsStillBlindFromItsIncident`.

**Cost.** None.
