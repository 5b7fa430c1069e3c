# A fall of traffic amid stale polls read as healthy

Found by the last tester of the fixes for series.

**How it showed.** One poll in ten repeated a counter's total, and the next made up for it. The traffic then fell to a tenth, and all 70 windows read as healthy.

**Cause.** Those rates, of zero and twice the usual, were learnt as noise: up to 20% of the level, for 3%. The baseline then followed the fall before it was certain.

**Fix.** After three rises in a row, a first zero is tested but teaches the baseline nothing. A rise that makes up for it is spread over both polls (`detect/stale.go`).

**Test.** `TestAFallOfTrafficAmidStalePollsAlerts`. The tester's script now passes.

| what was tried | result |
| --- | --- |
| A zero waits for the next poll, and the two give one rate | It finds every fall in its second window. But the tails never see a zero, so nothing would allow for two stale polls in a row. It was dropped for that, unmeasured. |
| Spreading the rise alone | It still missed falls with a stale poll in every five. |
| No need of three rises | A cache of 15 s made `audit/trial` invalid, with 6,522 windows at 1e-3 for 2,752. |
| The same rule with a stated tolerance | Where 30% of polls were stale, false alerts rose from 2,872 to 8,437. So it applies only without one. |

**After a move.** With a stale poll in every four or five, successors were blind in each, for good. Its zero passed for a fault that comes and goes.
Such a poll is now compared with the reserve by the rate before it: `TestAStalePollIsNoDepartureFromAReserve`.

**Cost.** 24 bytes a series, and baselines of format 6.

**Still open.** Where about a fifth of all lines' polls are stale, a young collector misses the fall. Where a third are, any does. The third row is the attempt: `TestKnownIssueAFallOfTrafficAmidManyStalePollsReadsHealthy`.
