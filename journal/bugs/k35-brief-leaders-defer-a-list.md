# Leaders that fail in turn deferred a late list (K35)

**Found by** the project's own audit and notes.

**How it showed.** Several leaders failed just before a deadline, while a majority was connected.

**Cause.** Each waited 2 s for the one before.

**Fix.** [Past that point a leader waits 0.4 s](../failing-leaders.md), if most voters have answered.

**Tests.** `TestLeadersThatFailInTurnDeferNoList`.

**Why no fix is complete.** Leaders that each fail before they can make a last call and commit still defer it. The label is then true. `TestKnownIssueLeadersThatLastAMomentEachDeferALateList` shows that.

We varied how long each leader lasts, with 0.48 s between them and hops of 15 ms. The list was deferred at 20 and 100 ms, and published at each step from 200 to 600 ms.
A list cannot end before its cutoff, and then needs a last call and two commits, which take about 0.2 s. Leaders of 20 ms commit nothing at all.

**Cost.** Such a list is incomplete.
