# A report was lost if its three owners were cut off just before the cutoff

**Found by** the third tester of the core.

**How it showed.** With seven aggregators, the owners took the report after they were cut from their peers. The list ended at 12.3 s, incomplete and without the alert.

**Cause.** Such owners send their collectors away after 3 s. The list [waited only 2 s](k46-four-of-seven-hide-a-fault.md), and only once they had been silent for 2.5 s.

**Fix.** It waits 4 s for a committee in doubt, if none of its owners has answered the last call.

**Test.** `TestAListWaitsForAReportThatOwnersTookAsTheyWereCutOff`.

**Cost.** Such a list is final at about 14 s, which leaves less time for a failover.
