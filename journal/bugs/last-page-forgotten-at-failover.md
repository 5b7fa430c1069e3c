# A long acknowledged page stayed open if the leader changed while Alertmanager was away

**Found by** the developer of pages, on reading an earlier fix.

**How it showed.** An incident was acknowledged for over a repeat interval, and resolved. Alertmanager stopped before the last page that must precede the end, and the leader changed. The pager never heard of the end.

**Cause.** Only the old leader's memory held that the last page was still owed.

**Fix.** It is owed until Alertmanager holds a receipt: an expired silence that matches no alert. Any leader can read that, and the memory is deleted.

**Tests.** `TestANewLeaderFiresOnceMoreIfAlertmanagerMissedTheLastFlush` failed before. `TestANewLeaderDoesNotFireAgainWhatHasHadItsLastFlush` holds the other side.

**What failed on the way.** The first version left a receipt although the request for the start time had just failed. One run in fifteen of its own test showed that, and `TestARestartOfAlertmanagerThatIsSeenLateStillGetsItsLastFlush` now always does.

The tester of the fixes then showed a page after the upgrade, for an end that the release had told with no receipt. A silence's comment now says whether one will follow.

**What was ruled out.** Firing again after every restart needs no record, but pages for incidents that ended hours ago.

**Cost.** One more expired silence for each acknowledged incident.
