# Links that waited for the first set kept reports from it

This covers `outage-dead-merger-blinds-first-set`, `outage-restarted-collectors-locked-out` and `outage-uncalled-links-defer-window`. No release had them.

**Found by** a tester of the [deposits](../the-worst-window.md), on real processes, within 20 minutes of that change.

**How it showed.** After an outage, the first set came 2 to 3 s late, with a committee blind, or was deferred. That took a second trouble: the committee's first owner died or was unplugged, or its collectors restarted. The faults came as late alerts.

**Cause.** An aggregator called no depositor back while a set was due, for up to 3 s, and shook no new hands until then. It guessed from its rank that an earlier owner had the report. The set gives up on a committee after 2 s. A collector also deposited a report only as it was made, and not when the link or connection that had carried it ended.

**What failed.** The first cure asked the earlier owners whether they could be relied on. It mended two of the three, and added three more conditions.

**Fix.** Nothing waits for the set. Links are called back in turns by rank, at the same times as in 0.7.0. Only a first link whose reports are all here waits, for one turn. Whenever a link or connection ends and none is left, the live reports are deposited with the first aggregator that keeps a connection.

**Test.** `TestTheFirstSetAfterAnOutageDoesWithoutTheOwnerThatHadItsReports`, in six kinds of failure. Without the fix, its set comes 4.3 s after the voters' start. The tester's three scripts pass.

**Cost.** A large fleet's links reopen while the leader is still taking views, which [may cost its first set a second](../the-worst-window.md#what-failed).
