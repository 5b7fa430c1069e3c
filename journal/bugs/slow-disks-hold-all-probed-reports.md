# Slow disks deferred or blinded every window of probed lines

**Found by** the tester of [the fix for stalled disks](disk-stall-blames-old-addresses.md), which caused it.

**How it showed.** With real disks that stalled for 8 s in every 10, each set took 11 s and had every line blind. With simulated syncs of 3.5 s, every window was deferred. Before that fix, the latter took 3 to 6 s.

**Cause.** Each commit of over 3 s counted as an outage, and prolonged the last one's hold. And the empty commit added a third to a window's two, which such disks could not keep up with.

**Fix.** A stall is an outage once the last commit is 20 s old. A shorter one holds only reports with a silence that began after that commit, or under 10 s before it. So each commit frees the older ones.
That alone still deferred windows at syncs of 2.5 s. So the empty commit is left out while another is under way, or if the last took a second. The two cases now take 1.3 s and 3 to 6 s.

**Test.** `TestSlowDisksDelayProbedLinesOnlyByTheirCommits`. `TestALineThatMovesInAShortOrBrokenStallDoesNotAlert` guards what the first fix gained.

**Cost.** Windows of over 10 s get an empty commit every 10 s.

**Open.** Without the empty commit, collectors hear of a stall a window too late: `TestKnownIssueAMoveAlertsOnceIfDisksThatWereSlowStall`.
A real new fault looks like an old address, so it still waits: `TestKnownIssueAShortStallOfDisksDelaysANewSilencesAlert`.
At syncs of 5 s the disks have no time to spare, so the one empty commit at the onset defers windows until they recover.
