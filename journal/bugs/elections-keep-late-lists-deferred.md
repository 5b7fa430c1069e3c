# Elections kept late lists deferred for good

Found by [the third test at full size](../size-third-test.md), in a run that the demo passed.

**How it showed.** The fleet missed the cluster's first window, and the leader was then killed every 50 s. For all 33 minutes, nearly every late list was `deferred`.

**Cause.** Seats count as stranded until a minute after the last of their committee has come back. A new leader knows only that time, so it takes all seats for absent.
Their next reports looked like a return, and added a minute. So with elections under a minute apart, lists kept waiting for liars and hung collectors.

**Fix.** A new leader still waits for that minute itself, but passes on only a time that rests on seats which were seen to be absent.

**Test.** `TestElectionsDoNotKeepWithholdersStrandedAfterAnOutage`.

**Cost.** If two elections fall within a slow return of the fleet, lists can end at their cutoff sooner. Reports that come after that go into addenda.
