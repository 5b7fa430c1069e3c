# An acknowledged outage went on paging

**Found by** the tester of the clients.

**How it showed.** `ack` of an `outage` incident was confirmed, and the pages went on.

**Cause.** Outages got no silence on purpose: the next has the same labels, and may leave no leader to lift it.

**Fix.** An outage's silence lasts a minute, and the leader renews it. Without a leader it runs out.

**Tests.** `TestAnAcknowledgedOutageOfTheClusterIsSilencedWhileALeaderSaysSo`.
