# A page never resolves, if its incident ends while a crashed Alertmanager is down

**Found by** the tester of pages.

**How it shows.** An incident pages, and nobody acknowledges it. Alertmanager is killed within 15 minutes, the incident resolves, and Alertmanager starts again. The pager never gets "resolved".

**Cause.** Alertmanager has forgotten its page, and drops an end with no page before it. Only an acknowledged alert [fires once more](bug-acked-end-lost-in-crash.md), since only its lost silence shows the crash.

**Open.** No fix was tried. Left to try: fire once more if Alertmanager has restarted between taking an alert and taking its end. It needs a receipt for every such end, and must not page for an incident that never did.

**Test.** `TestKnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItEndsMeanwhile`.
