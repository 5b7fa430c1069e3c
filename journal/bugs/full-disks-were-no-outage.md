# Full or stalled disks did not count as an outage

**Found by** a tester of 0.7.0, as the cases `ops-full-disks-end-wait-for-cut-committee` and `ops-full-disks-page-for-new-addresses`, and as H1 and H2.

**How it showed.** After a hold that outlasted the horizon, a committee that had been cut off lost its clear faults. During one, lines whose new addresses were refused alerted and paged. The refusal was a 504, though nothing had been proposed. And a note whose answer could not be read got 500.

**Cause.** Three things meant "outage". The horizon read the time since there was a leader. Collectors read the age of a waiting proposal. A hold for room changed neither, since it waited before it proposed.

**Fix.** A wait for room is a waiting proposal, and a commit while the disks are full is no progress. Once the leader's word is that it has been stuck for `wire.LongStall`, every aggregator restarts the uptime that the horizon reads. That is the 20 s from which collectors hold their reports. At 3 s, syncs of 4 s would have made every window a missed one.
An edit that is refused for room gets 503. Any other failure of a change that is no refusal gets 504.

**What the first fix broke.** It counted from the last commit, which between windows of 40 s is always old. So a stall of 7 s held a list for 275 s beside a dead committee (`vc-short-stall-is-an-outage`). Aggregators now count from the close of the window that waits, if that is later. `TestAShortStallBetweenLongWindowsIsNoOutage` shows it.

**Test.** `TestACommitteeThatIsCutOffThroughFullOrStalledDisksLosesNoFault` recorded 133 of 200 faults before. `TestCollectorsTakeFullDisksForAnOutage`, and the refusal in `TestDisksThatFillTogetherPageAndThenHoldWindowsWithNoLoss`, failed too. `TestANoteWhoseAnswerCannotBeReadHasAnUnknownOutcome` has the 504 after a stopped log.

**Cost.** The windows of a stall of 20 s or more are missed ones, whose lists wait up to 5 minutes for absent collectors.
