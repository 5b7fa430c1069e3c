# A late list said complete after its reports were dropped

**Found by** the tester of the core.

**How it showed.** A partition of over five minutes began just after a set. The report that settled its one undecided line had been taken. The list was empty, and complete.

**Cause.** Reports behind the horizon were dropped even if their list was open. Holders then answered with nothing, which passed for none having come.

**Fix.** A window that has its set keeps its reports until it is final, so the late alert comes. A holder that never heard of the set may still drop them, so a list beyond the horizon is incomplete while a line is in doubt. A window that reaches the horizon with views at the leader is decided on those, and not abandoned.

**Tests.** `TestAReportOnAnOpenListOutlastsAnyOutage`, `TestAListWhoseReportsWereDroppedSaysSo`, `TestAWindowThatReachesTheHorizonKeepsItsReports`.

**Cost.** Those reports stay in memory for the outage.
