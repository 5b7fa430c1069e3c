# Requests for a storm's backlog clogged honest collectors' links

**Found by** the tester of the core.

**How it showed.** Most voters were down for 275 s in a storm, with one collector of three dead. Whole windows lost their clear faults, among them new ones whose late lists said that they were complete.

**Cause.** Every aggregator asked for each missing window at once, and collectors sent them all, whether or not there was room. Each refusal counted against the collector's rate, and had more sent again.
All three links were then read at seven reports a window, with the wanted ones stuck behind the rest.

**Fix.** A requested report waits for room, like any other. One that is refused for want of room, or because its window is final, is free once on each link, in the order of the windows.

**Tests.** `TestRequestsForAStormsBacklogClogNoLink` lost faults in 9 of 10 runs before, and in none of 20 now. `TestRequestedReportsWaitForRoom` and `TestABacklogThatComesTooLateDelaysNoNewReport` show each half.
The tester's script then lost nothing, with windows of 1 s and of 2 s.

**Cost.** A liar has one more free report on each link, for each window of two horizons. The limit on processor time still holds.
