# A dead line that had moved came back slower, and read healthy

A lead from earlier work, which the developer of the moves reproduced.

**How it showed.** On real processes, a line died, and moved to collectors that were 50 ms further from all lines. It came back at 290 ms, where the others had 90, and read healthy. With no change of distance it alerted.

**Cause.** A handed-over delay is dropped once the other lines show that the collector is elsewhere. The line's first samples then became its baseline.

**Fix.** While the line has an active fault, the dropped level still bounds what is learnt. It is moved as far as any other line has moved, and by their spread again. No move at all is always allowed.
A line that is twice its allowance beyond that is blind for four windows, and is then tested against the moved level. Any other keeps its own baseline.

| limit | why |
| --- | --- |
| It needs 19 other lines | At most one line in twenty moves further than all of so many, however the distances are spread. |
| It is not for a line that is only blind, or for a reserve | Those levels are not renewed, and may be from before several moves. |
| A later move only widens the bound | Its lines may come from anywhere. A first version went by them alone, and a repaired line alerted. |

**What failed on the way.** A poller may give a dead line a delay of 0. An heir learnt that, and alerted for good after the repair, as it had before this fix.
A delay that has only ever been 0, while most lines' run well above that, was made to start no baseline.
That passed the unit test, but not on real processes: the old collectors had learnt the 0 as an improvement, and handed it over. So no baseline learnt it.
The tester of the fixes then showed that a near line whose delay rounds to 0 never alerted, even at 300 ms. A missed fault is worse, so both are undone (`TestADelayThatHasAlwaysRoundedToZeroAlertsWhenItRises`), and the 0 was [fixed later](dead-lines-zeros-are-learnt.md).

**Test.** `TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance`, `TestALaterMoveSaysNothingOfADeadLinesDistance` and `TestADeadLinesStandInForADelayIsNotItsDistance`.

**Cost.** A faulty line that alone is much further from its new collectors alerts until it is accepted. That was so only if the other lines had not moved, and now is also if they have moved far less.
Its samples are those of a line that came back slower.

**What is left.** Collectors that differ on a delay hand none over for a dead line: see [that entry](dead-line-returns-slower-from-many-distances.md).
