# A report died with its collector and its one holder (K2)

**Found by** the project's own audit and notes.

**How it showed.** One honest collector and its owner died a second after the close. The clear fault never alerted.

**Cause.** A report went to one aggregator, for speed.

**Fix.** A collector sends a copy to its second link, and to the next if either is lost. The second owner leaves copies unmerged until the first is silent, the leader asks, or part of the committee reports to it. The second link is pinged every 15 s, since copies get no answer.

**Tests.** `TestAClearFaultOutlivesACollectorAndItsOwner`, `TestAReportOutlivesItsCollectorAndItsFirstOwner`, `TestTwoAggregatorsHaveEachReportWhicheverIsLost`, `TestCopiesLeaveASecondOwnerThatHasGoneSilent`, `TestCopiesAreNotMergedInACalmWindow`.

**What failed on the way.** The first test passed without the fix while it stopped the collector cleanly, probably because a collector resends as each link closes. It now cuts the network. Having the owner forward the copy was not built: one that is cut off takes reports for 3 s, and could forward none.

**Cost.** Twice the reports' bytes on the network and in memory, and twice the checking and scoring of them. Evidence may take 48 MiB in place of 24. A storm's reports are spread over twice the time. Collectors of 4fb5333 send no copy until they are upgraded.

[Past runs](../past-runs.md) has the measured cost, together with that of the other fixes.
