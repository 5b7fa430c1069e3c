# A restore pages for outages that were repaired since the backup (open)

**Found by** the tester of the operator's tools.

**How it showed.** An outage was open at the backup, and was then repaired. After a restore it paged again, and resolved 24 windows later.

**Cause.** The restored cluster sends what it last knew. The news of the repair was lost with the windows.

**Fix.** None. We considered holding a restored incident back until one of its lines alerts again, and did not build it. After a restore such lines can be blind for long, and Alertmanager may have dropped the alert meanwhile. A real outage would then page nobody, which is worse.

**Test.** `TestKnownIssueARestorePagesForAFaultThatWasRepairedSinceTheBackup`.
