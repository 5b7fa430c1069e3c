# Some pages that are silenced in Alertmanager never end

**Found by** the tester of the paging fixes, with real Alertmanagers. A page rang, was silenced there, and its trouble ended. The pager was never told, even after the silence.
That happens to a watchdog's `QuorvetCannotPublish`, to a page that a restore has lost, and to one that was silenced before the upgrade from 0.5.0. In 0.5.0 it happens to every page.

**Cause.** An end waits for the silence only if the page's notice says that it had rung. These have no such notice, and Alertmanager does not say what it has passed on.

**Fix.** None yet, and none was built. Taking them all to have rung would page after each planned outage that was silenced beforehand.
A watchdog could list its own alert, and tell the next leader what it saw.

**Test.** `TestKnownIssueSomePagesThatAreSilencedInAlertmanagerNeverEndAtThePager`.
