# One modem that is off after silenced work pages, if the cluster is down

**Found by** a tester, with a real Alertmanager. It is open.

**How it showed.** Work on 32 lines ended within its silence. One of them failed 25 windows after that silence, while the cluster was down. The work's incident paged. With the cluster up, that line had a ticket.

**Cause.** No line leaves an incident in missed windows, and any of its lines that is faulty after its silence brings the page.
a327eeb4 paged in two of three such stories, when the late alerts came before the recovery. Since [the fix for the other order](work-outlasts-silence-in-an-outage.md), all three page.

**Not fixed.** That fix stays, since a missed page is worse. To ask for ten lines was weighed, and not built: a line that outlasts the work would then have no ticket either.

**Test.** `TestKnownIssueOneLineThatFailsAfterSilencedWorkPagesIfTheClusterWasDown`.
