# A backlog of JSON reports met the rate limit

**Found by** a second tester of the core.

**How it showed.** After an outage in a storm, JSON reporters could send only about 60 of 90 missed windows by the cutoff.

**Cause.** A JSON report was charged by its size even if it was new.

**Fix.** Only a report that is not new is, as on links. There is one new report for each window.

**Tests.** `TestABacklogOfLargeJSONReportsMeetsNoRateLimit`.

**Cost.** A liar can have one large report parsed for each window of a backlog. The limit on processor time still holds.
