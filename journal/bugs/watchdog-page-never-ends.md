# A watchdog's page never ended after a reboot

**Found by** the second test of paging. A cut-off aggregator paged, and then it and Alertmanager were restarted.

**Cause.** Alertmanager forgets its alerts, and the watchdog knew only in memory which to send again.

**Fix.** It keeps them in `watchdog.json`. The file is written beside the sending, so a stalled disk holds up no page.

**Test.** `TestAWatchdogsPageEndsThoughItsAggregatorRestartsToo`.

**Cost.** The page fires for a minute more when that aggregator returns.
