# Traffic that stopped late in a window was learnt

Found by the tester of the series, on real processes.

**How it showed.** Traffic that wandered by 15% was polled five times a window, and stopped for the last two. 7 of 20 lines alerted once, and then read as healthy.

**Cause.** A fault's size was that of its first window's median, which was still a healthy level. Zero, in the next window, was not like that fault, and was within what slow noise allows for drift after a repair.

**Fix.** If the first window's level was within its bound, and the second is over twice as far off, that gives the fault its size. A departed series at zero has never drifted there.

**Test.** `TestTrafficThatStopsLateInAWindowIsNotLearnt`.

**On the way.** At first any second window could give the size. The tester of this fix then showed that a spike there made the rest of a fault pass for what a repair may leave of a deep one.
A spike in the first window had always done so. So a second window that is under half as far off gives the size too: `TestASpikeEarlyInAFaultDoesNotMakeTheRestARepair`.

**Cost.** None measured.
