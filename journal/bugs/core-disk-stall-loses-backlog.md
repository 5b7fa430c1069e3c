# Stalled disks cost a storm its clear faults

**Found by** the tester of the core.

**How it showed.** Three followers could not sync for 200 windows. 96 of those lacked the storm's alerts, and their late lists said that they were complete.

**Cause.** The leader stayed, so no cutoff was put off. Nothing became final, allowances filled, and the leader ranked the windows without the reports that were kept out.

**Fix.** [The wait for room](core-backlog-behind-open-list.md). A set is also ranked only when it is proposed, and one that has missed its deadline is gathered again. The same stall could hold up an epoch's activation, so a cutoff now starts no sooner than its epoch is announced.

**Tests.** `TestABacklogThatOutgrowsItsAllowanceLosesNoFault`, `TestASetThatCouldNotBeCommittedTakesTheReportsThatCameMeanwhile`, `TestAnEpochThatIsActivatedLateHasAWholeCutoff`.

**What failed on the way.** With a stall of 70 or 100 windows the test passed without the fix, probably because the leader's requests spread reports over three owners' allowances. To treat every slow commit as an outage was not built: steadily slow disks would put off every cutoff for ever.

**Cost.** None in a calm window.
