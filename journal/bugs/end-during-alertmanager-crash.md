# A page never resolves, if its incident ends while a crashed Alertmanager is down

**Found by** the tester of pages.

**How it shows.** An incident pages, and nobody acknowledges it. Alertmanager is killed within 15 minutes, the incident resolves, and Alertmanager starts again. The pager never gets "resolved".

**Cause.** Alertmanager has forgotten its page, and drops an end with no page before it. Only an acknowledged alert [fires once more](acked-end-lost-in-crash.md), since only its lost silence shows the crash.

**Tried, and not kept.** The leader noted when a sole Alertmanager last showed each alert unsilenced. If it had restarted since, the alert fired once more before its end.
That mended the known issue's test. But a clean restart looks the same, so every end that one had missed waited for a flush: over 5 minutes with the default route.
An incident that had come under a silence fired again too, and two other tests failed. It was not run on a real Alertmanager.

**Left to try.** Leave out silenced incidents, and tell a crash from a clean restart by a silence that each page leaves there.

**Test.** `TestKnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItEndsMeanwhile`.
