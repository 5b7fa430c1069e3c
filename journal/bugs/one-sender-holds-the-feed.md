# One sender could take the whole of a collector's feed port

Found by the review of [the bound on each write](stress-one-write-wedges-feed.md).

**How it showed.** Eight writes with stalled bodies took every turn, and the poller got 503. Connections had no bound, even with no token.

**Cause.** Nothing was counted by sender.

**Fix.** A sender is an address, or an IPv6 network. It gets a turn only while it has fewer than are free, and has one place in the queue for the parser (`feed/turns.go`).
Past 512 connections, the oldest of the sender with most is closed, and those that have not shown the token go first (`connections.go`). `/metrics` is gathered for one request at a time.

**Not chosen.** A budget of time for each sender. All local programs share one address, so a greedy one would get the poller refused too. In a queue it only waits.

**Test.** `TestSendersThatStallLeaveATurnForAnother`, `TestConnectionsAreBoundedAndLeaveRoomForThePoller`.

**Cost.** One poller has four writes under way, not eight. Programs on one address still share those four, and four addresses that hold the token can take all eight.
