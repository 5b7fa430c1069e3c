# A new cluster with a lag paged before its first window

**Found by** a second tester of the clients and connectors.

**How it showed.** After `init --lag 60s`, `QuorvetCannotPublish` paged at 57 s, with nothing wrong.

**Cause.** The watchdog's wait for a first window left out the lag.

**Fix.** It adds the lag if the aggregator starts with no window, or from a backup.

**Tests.** `TestANewClusterWithALagRaisesNoOutageBeforeItsFirstWindowIsDue`.
