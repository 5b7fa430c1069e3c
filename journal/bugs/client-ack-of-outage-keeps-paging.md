# An acknowledged outage went on paging

**Found by** the tester of the clients.

**How it showed.** `ack` of an `outage` incident was confirmed, and the pages went on.

**Cause.** Outages got no silence on purpose: the next has the same labels, and may leave no leader to lift it.

**Fix.** An outage's silence lasts a minute, and the leader renews it. Without a leader it runs out. Its end is never [delayed](../incidents-alertmanager.md) for one more "firing": the first try did that, and paged for an outage that was over.

**Tests.** `TestAnAcknowledgedOutageOfTheClusterIsSilencedWhileALeaderSaysSo`, `TestALongAcknowledgedOutageOfTheClusterEndsWithNoFurtherPage`.

**Cost.** After an acknowledgement that outlasts the repeat interval, Alertmanager may have forgotten the page, and send no "resolved".
