# A restart early in a move left a delay at its old distance

Found by the developer of the moves, by reading [an earlier fix](delay-fault-alerts-after-move.md).

**How it showed.** On real processes, a line with a fault in its delay moved to collectors that were 50 ms further from all its neighbours. They restarted before their first sample of it. After its repair it alerted for good.
In a unit test so did a dead line, if they restarted before its hand-over was renewed. They asked for its baselines again, and took the old delay.

**Cause.** Neither which baselines were borrowed, nor how far the other lines had moved, was saved. Those lines' comparisons were over, so nothing could show it again.

**Fix.** `doubts.json` has both, and which lines have been counted, so that none counts twice.

**A related mistake.** The count of a move's lines began afresh only once every comparison was over. That of a line which is off never is, so only a restart used to end it.
Five lines that were all further away were then outvoted by 58 from an hour before. A new count now begins if lines come while no comparison is under 360 windows old.

**Test.** `TestARestartEarlyInAMoveLeavesNoFaultyDelayAtItsOldDistance`, `TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance` and `TestEachMoveIsJudgedByItsOwnLines`. The last mistake was shown only there.

**Cost.** `doubts.json` has version 4. It is 0.6 MB while 3,500 lines with five metrics are compared.
A restart makes every comparison young again, so a move in the hour after one still counts with the lines before it.
