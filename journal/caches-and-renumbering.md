# Caches with missed polls, and series that change their labels

**Problem.** Six known wrong answers were left by [beats, places and renames](beats-places-and-renames.md) and by [OTLP](otlp.md).
A seventh had no test: a counter that was cached for 20 s, and polled every 30 s, alerted long after its repair.

## Cached counters

A span ended at a poll, and not at the refresh that the poll saw. That made a steady rate look 15% to 25% noisy, and missed polls made it worse.
A missed or late poll also counted against a beat, so many caches were never found.

The options were tried in this order, on 18 pairs of cache and poll with 40 lines each, and 7% of polls missed. Ten lines of each fall to a tenth.
The figures are the healthy windows of 28,800 in which those should alert, on one seed. Before, there were 2,800.

| option | healthy windows |
| --- | --- |
| **A period with a missed poll counts neither for nor against a beat** | 1,641. Kept. |
| That, and a noisy baseline is replaced when the beat is found | 2,510. The new baseline was young, and its spans as noisy. |
| Those, and a poll after a missed one ends no span | 2,391, and far more were blind |
| **The first, and a span ends at the refresh.** Its time is taken as the one, since the poll before, that gives the usual rate. The rest goes to the next span. | 1,347. Kept. |
| **The same for any counter with regular pauses, by its mean rate and with a least noise** | 0. Kept. |
| Counting refreshes by the cache's period | Not built. A cache that got shorter would look like a fall. |
| Asking for less evidence where other lines have a beat | Not built. In a mixed fleet it gives false beats, which are never lost. |

Wrong guesses:

- "The usual rate is the baseline." A baseline that was a third too high then confirmed itself. It is now the mean of the last 16 rises.
- "The noise that is left can be learnt." It fell to 0.4%, and a healthy line alerted. A cached counter's is now at least 8%, and at least that of its count.
- "The late alert is slow recovery." Its cause was jitter, which hid the beat. The fall was learnt, the beat was found at the fault's level, and the repair alerted for good.
  A leap of the same size as the last is now not held against a quick cache's beat. A level from before the beat stays a healthy one.

These are sums over the unused seeds 911 to 913, with 86,400 windows of faults. No line that never failed alerted, before or after.

| counter, and polls missed | faulty windows that read healthy | alerts over 30 windows after a repair | blind windows, of 1.9 million |
| --- | --- | --- | --- |
| Traffic, none | 320, now 0 | 0, 0 | 365, 79 |
| Traffic, 7% | 8,383, now 0 | 902, 0 | 177,514, now 119,802 |
| Traffic, 20% | 31,215, now 4,666 | 56, 0 | 405,925, now 287,721 |
| Errors times 50, none | 0, 0 | 1, 0 | 818, 724 |
| Errors, 7% | 2,296, now 26 | 0, 0 | 180,194, now 121,462 |
| Errors, 20% | 8,414, now 990 | 0, 0 | 362,356, now 291,596 |

The remainders that were looked at are faults that began before the beat was found. Until then, the fall of a quick cache is under three times its noise.
On seed 811, with 20% missed, one line's errors still alerted 86 windows after their repair. [Both were taken up later](fixes-tested.md).

Seed 812 showed an older bug. A line with no error in its first seconds took that for its usual rate, and alerted for good. An earlier rate now counts only if 40 errors were due in it.

On the unused seed 73517, no story of counters in `audit/trial` is newly invalid, and none gains or loses over 0.2 points of its faults' windows. Of their 680 cases 219 fail, from 217.

## Identity

| case | options | chosen |
| --- | --- | --- |
| A probe's result is in a tag that no profile names | More names, or merging all of a probe's streams, which would make an unused target a fault | A stream that comes only in polls that the source leaves out feeds the same series. They are split once both come in one poll. |
| An SDK moves to another host | Letting the old series' verdict stand for a window, which leaves healthy lines blind for a warm-up | A standby that joins a warm counter is compared by its rises, and not its total. |
| Deltas after a restart | Saving the feed's totals, which a crash would lose | A new total goes on from its series' last value. |
| A delta with a date ahead | Refusing it, but the feed does not know the cluster's time | Its time is forgotten once a point of the present comes. |
| An interface takes another's `ifIndex` | Mending it after the test, which alerts for a window | Before the test, baselines follow their levels, if no single fault explains the change. |

One case stays, since two situations give the same samples. Two counters swap their rates when their numbers are swapped, and also when traffic moves from a failed link to its backup.
The line is [blind](bugs/swapped-counters-alert.md). States and errors have no level to follow, so they stay with their number.

## Tests that changed

| test | now |
| --- | --- |
| `TestKnownIssueCachedErrorsCanAlertBrieflyIfPollsAreMissed` | `TestMissedPollsCostCachedErrorsNoBeat` allows no alert. |
| `TestKnownIssueMissedPollsCanHideAFallOfACachedCounter` | `TestMissedPollsHideNoFaultOfACachedCounter` |
| `TestKnownIssueALineThatFlapsUnderAnUnknownTagIsOnlyBlindWhenItDies` | `TestALineThatFlapsUnderAnUnknownTagAlertsWhenItDies`, which wants the flapping to alert too |
| `TestKnownIssueAFaultIsBlindForAWindowWhenAnSDKChangesHosts` | Two more cases of `TestFaultsOutlastAnSDKsRestartAndUpgrade` |
| `TestKnownIssueDeltasAreBrieflyBlindAfterARestartOrAWrongDate` | `TestARestartOrAWrongDateBlindsDeltasNoMoreThanTotals` |
| `TestKnownIssueAnInterfaceThatTakesAnothersNumberAlerts` | `TestAnInterfaceMayTakeAnothersNumber` |
