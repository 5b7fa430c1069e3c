# A fault in a delay was measured from where its old collectors were

Suspected by the developer of the moves, after a tester's [like find](reserve-first-faults.md) on delays that were not faulty. The tester of the moves found it too.

**How it showed.** On real processes, a line's delay rose from 40 ms to 230, and it moved to collectors that were 60 ms further from all its neighbours. After its repair it alerted for good.
A rise from 40 ms to 70 read healthy at collectors that were 30 ms nearer.

**Cause.** A handed-over level was checked against the heir's place only if it was not alerting. One that is alerting cannot be dropped, since the fault would be learnt.

**Fix.** It is moved instead, once over a tenth of the heir's other new lines are unlike their reserves. The fault keeps its old size.
The baseline moves no further than some line with no known fault has, since the fault may have grown or ended. The result is an ordinary baseline, so it outlasts restarts and further moves.

If the old collectors differed on a delay, its reserve now keeps their median, for this use alone.

**Test.** `TestAFaultInADelayIsMeasuredFromWhereItsHeirIs` and `TestADelayIsRepairedAfterAMoveFromCollectorsAtManyDistances`.

**Options that were dropped.** Dropping the baseline and waiting for an improvement blinds a line that can be judged. Moving it only at the repair needs more saved state, and does not help a nearer collector.

**Cost.** If the lines' distances have changed by different amounts, a repair that leaves less than that spread can pass for a whole one.

**What failed on the way.** A fault that had ended unseen was recognised only if the move was under half its size. The tester of this fix found that. It now is unless the line is still at its old faulty level.

**What is left.** A move of about the fault's own size looks like a fault that all lines share, so the line goes on alerting if it was repaired unseen. The other lines are the only measure of the new place. So this does nothing for a line that alone is further away, which is a known issue.

A restart before the move of a baseline left it where it was. That was [fixed later](restart-early-in-a-move.md).
