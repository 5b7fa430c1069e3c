# A failed query was a fault

**Found by** two testers, as `report-failed-query-pages` and `specs-huawei-failed-query-is-a-fault`.

**How it showed.** A Huawei OLT gave -1 for two ports' states, and 32 working lines paged.

**Cause.** A state had no way to say that a code is no reading.

**Fix.** `no_reading` holds for states and causes too, and such a sample is a lost poll. A state that is sent on change is unknown until it comes again. The profiles declare Huawei's -1, and `unknown` of IF-MIB and OpenConfig.

**Test.** `TestAFailedQueryIsALostPoll`.

**Cost.** An interface that fails into `unknown` is blind, and no longer alerts.

**Still open.** If an exporter sends one series for each word, the 0 under `up` still alerts beside a 1 under `unknown`: `TestKnownIssueAFailedQueryAlertsIfEachWordHasASeries`. Leaving that 0 out would hide a fault whose word the poller does not send.
