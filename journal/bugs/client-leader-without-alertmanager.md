# Nobody was paged while only the leader could not reach Alertmanager

**Found by** the tester of the clients.

**How it showed.** With the leader's path cut, an open critical incident paged nobody. Only a line in its log told of it.

**Cause.** Only the leader sent incidents, and only by its own addresses.

**Fix.** Each aggregator tests its addresses by posting an empty list. Each second the leader asks how they fare, and sends through a peer wherever its own path fails or is missing. The leader still decides all that is sent. `quorvet status`, two metrics and two rules show failing paths.

**Tests.** `TestAPageGoesOutIfAnyAggregatorCanSendIt`, for a cut path, a wrong URL, no URL, and one URL of two. `TestALeaderThatCannotReachAlertmanagerPagesThroughAPeer` does it with whole aggregators.

**Considered.** Handing over the leadership. That fails when no one aggregator reaches every Alertmanager, and disturbs the windows.

**Cost.** Two new calls between aggregators, one of them to each peer every second, and a request to each Alertmanager every 15 s from each aggregator.
