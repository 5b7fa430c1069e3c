# Leaders that fail in turn deferred a late list (K35)

**Found by** the project's own audit and notes.

**How it showed.** Several leaders failed just before a deadline, while a majority was connected.

**Cause.** Each waited 2 s for the one before.

**Fix.** [Past that point a leader waits 0.4 s](failing-leaders.md), if most voters have answered.

**Tests.** `TestLeadersThatFailInTurnDeferNoList`.

**Why no fix is complete.** Leaders that each fail before they can make a last call and commit still defer it. The label is then true. `TestKnownIssueLeadersThatLastAMomentEachDeferALateList` shows that.

**Cost.** Such a list is incomplete.
