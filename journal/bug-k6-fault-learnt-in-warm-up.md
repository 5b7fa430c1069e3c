# A fault that never alerted is learnt as normal (K6)

Found by the project's own audit and notes. It has three parts.

| the fault begins | state |
| --- | --- |
| On a slowly polled metric, just after a move | Fixed unless `--warm-up` is shortened: a step waits for 22 polls. `TestAMoveWaitsForAMetricThatIsPolledEveryTwentyMinutes` shows it. |
| After a move, and a restore undoes the move | Fixed for 7 days after the move: the earlier collectors [keep the baselines](bug-ops-restore-ends-fault-of-added-line.md). Collectors that have none still learn the fault, as in the next row. |
| While most of the committee is learning again, after losing its disks | **Open.** `TestKnownIssueAFaultThatBeginsWhileALineIsRelearntIsLearntAsNormal` shows it. |

**Why the last is open.** A line that was always at 8 dB and one that fell there before the first samples give the same samples. Only a copy of the lost baseline can tell them apart.
A minority may have one, but liars could claim the same, and so blind any line.

The cure is a copy of every healthy line's baselines in the log, renewed as they drift. That is an estimated 100 MB at full size. It was not built.

**A fault that is slow to find.** Ten times as many rare errors took 60 windows to alert, and a move takes about 45. With no active fault nothing is handed over, and the heirs learn the new rate.
It showed on 2 of 8 lines that moved in a run on real processes, one of which had alerted for three windows. It is **open**: `TestKnownIssueAFaultThatIsSlowerToFindThanAMoveIsLearntAsNormal`.
Handing over the baselines of every line that moves would cure it. That was not tried.
