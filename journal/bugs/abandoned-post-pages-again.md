# A request that was given up reached Alertmanager later, and paged again

**Found by** the tester of pages.

**How it showed.** Packets to Alertmanager were dropped for 30 s, and the incident resolved meanwhile. The pager got "resolved", and 17 s later "firing" again.

**Cause.** A request that timed out closed its connection, but the kernel went on sending it, ever more seldom. A new connection delivered the end first.

**Fix.** Connections to Alertmanager discard what is unsent when they are closed (`SO_LINGER` 0).

**Test.** `TestARequestThatIsGivenUpIsResetAndNotSentOn`. The tester's case passes on real processes, with a repair and with a silence.

**Cost.** Idle connections end with a reset too, which a proxy may log.

**Still open.** The same happens to a request that the leader relays through a peer: `TestKnownIssueAlertsThatAStalledPeerRelaysLatePageAgain`. Real processes showed it with dropped packets, and with a paused peer.
Resetting the connections among aggregators cured the first in two runs of two. It was not kept: a paused peer still paged in one run of two, and windows use those connections too.
A deadline in the request would narrow both. But a peer whose time is wrong would then refuse every page.
