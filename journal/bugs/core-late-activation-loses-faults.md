# An activation that committed late lost its first windows

**Found by** a second tester of the core.

**How it showed.** A disk stall held up `Activate` for 40 s. Nine windows of the new epoch were all blind, and their lists said that they were complete.

**Cause.** Those windows were past their cutoffs before any collector could hear of their epoch.

**Fix.** A cutoff starts no sooner than its epoch is announced, which leaves collectors 10 s to report those windows again. `Activate` applies as it did.

**Tests.** `TestAnEpochThatIsActivatedLateHasAWholeCutoff`.

**What is left.** An aggregator takes the epochs that it knows at its start for old ones. If it then leads, it does not put off that cutoff (K3).
That loses no fault any more: `TestAnEpochThatIsActivatedLateHasAWholeCutoffUnderALeaderThatRestartsThen` passes with no change, and even with the fix above taken out. The likely reason is that a list now waits for a committee with no view.

**Cost.** Up to 10 s more for those windows.
