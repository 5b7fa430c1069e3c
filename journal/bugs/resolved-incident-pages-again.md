# A resolved incident paged again, if Alertmanager had a stranger's route with a short repeat

**Found by** the tester of pages. [An earlier fix](clients-long-acked-end-lost.md) had caused it.

**How it showed.** Alertmanager had the usual heartbeat route, which repeats each minute. Of eight acknowledged incidents that resolved, one fired again with no fault at all, and all eight did after a change of leader.

**Cause.** An ended alert is not shown, so its route was unknown and any counted. By the heartbeat's, a last page seemed owed. Nothing said that the end had already gone out.

**Fix.** Every acknowledged alert's end leaves [a receipt](last-page-forgotten-at-failover.md). And an alert that is not shown has ended, if Alertmanager has run since its silence was lifted.

**Test.** `TestAnAlertThatHasEndedDoesNotFireAgainForAStrangersRoute`.

**Cost.** Two requests to Alertmanager for each acknowledged incident.
