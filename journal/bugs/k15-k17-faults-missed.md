# Faults that are missed, lapse or linger (K15 to K17, W26, W27, W29)

Found by the project's own trials, and the review of weakened tests.

| fault | state | why | test |
| --- | --- | --- | --- |
| A line that was dark when added | Fixed | It is blind until it has light. | `TestALineThatWasDarkWhenAddedIsBlindAndItsRepairNoFault` |
| A decay with no tolerance | [Fixed](w26-decay-is-followed.md) | | `TestADecayWithNoToleranceIsNotFollowed` |
| Bursty counts whose scales differ 10,000 times | [Fixed](w27-counts-of-many-scales.md) | | `TestAFaultInBurstyCountsOfManyScalesIsClearAtOnce` |
| A gauge that has only ever risen | [Fixed in part](k15-rising-gauge.md) | An idle counter that is reset gives the same samples as a fall to zero. | `TestKnownIssueAGaugeThatHasOnlyRisenFallsUnseen` |
| A rise where noise is as large as the level | Open | A household's download gives the same samples. | `TestKnownIssueARiseOfAnErraticMetricIsMissed` |
| A fault in a line's first windows | [Fixed in part](k15-fault-in-warm-up.md) | A line that settles after it is switched on gives the same samples. | `TestKnownIssueAFaultInTheWarmUpBecomesTheBaseline` |
| Rare errors that are learnt before they alert | [Fixed from six times up](rare-errors-learnt-before-alert.md) | Three times is healthy, and the usual rate is an estimate. | `TestKnownIssueASlightRiseOfRareErrorsIsMissed` |
| An outage of three slow polls | Open | A healthy line that loses 1% does that once in a million polls, which is twice a minute in a fleet of 2 million. | `TestKnownIssueAShortOutageAtSlowPollsIsMissed` |
| A step of three times the noise, at one sample a window | [Fixed from four times up](k16-small-steps.md) | The baseline follows it before it is certain. | `TestKnownIssueASmallStepAtOneSampleAWindowIsMissed` |
| A fall after short outages of a third of the lines | [Open](k16-small-steps.md) | Those were too short to alert, and so were learnt. It is clear at its tenth poll. | `TestKnownIssueShortOutagesOfOtherLinesDelayAFault` |
| Loss in long bursts lapses, and partial loss lingers | [Fixed in part](k17-healthy-between-bursts.md) | A pause and a repair are the same samples until the next loss, so curing one worsens the other. | `TestKnownIssueLossInLongBurstsReadsHealthyBetweenThem`, `TestKnownIssueAnAlertForPartialLossOutlastsItsRepair` |

## The tests that had been loosened (W29)

Each was run as strict as at 341c992.

| test | result |
| --- | --- |
| `TestObviousFaults`: healthy in the first window after a repair, and clear in the first of a fault | Strict again, but for a delay among other lines' spikes, which gives 6e-12 and then is clear. |
| `TestValuesFromACacheAreNotTakenForSteadyOnes` | Strict again. |
| A fall to zero at one poll a window, a cached counter that stops, errors whose rate wanders | They need a second window: `TestKnownIssueSomeLargeFaultsNeedASecondWindow`. The first is what a glitch, a stale cache or a burst gives, and the trial's healthy stories have all three. |
| A count of clients that falls from 1 to 0, at one poll a window | It needs up to seven. One client may leave. |
| Lost pings, at one or two a window, alert after their repair | `TestKnownIssueAnAlertForPartialLossOutlastsItsRepair`. At 80% loss two answers in a row come every 25 polls, so ending there would make the fault read healthy. |

No valid test makes the first two of those three faults clear in one window, since a healthy line gives that window too often:

| the fault's first window | the healthy line with the same samples | the least valid p-value |
| --- | --- | --- |
| One poll at zero | One with a glitch, which the manual allows in 1% of samples | 0.01 |
| A counter with a cache of 3 s that is still for 10 s | One whose agent misses its refreshes, and then makes up for them. Each missed one is allowed a chance of 15%. | 0.15^3 = 0.003, and more if the last is not yet overdue |
| 200 errors, where the rate wanders | It gives 2e-12, so it alerts at once. Only the mark of a clear fault, 1e-12, waits. | Not worked out: the tails have 600,000 samples to go by. |

## Before and after the three partial fixes

These are one run each, with the default seeds.

| | before | after |
| --- | --- | --- |
| `audit/trial`: cases that fail, of 2,510 | 747 | 745 |
| Fault windows that alert in `onts` (no other story changed) | 53.9% | 97.9% |
| Healthy windows at 1e-7, and at 1e-9 | 1, 0 | 1, 0 |
| `drills --all`: fault windows of `errors-rare/1s/quiet` that alert (only `errors-rare` changed) | 2,028 | 2,102 |
| Windows that alarmed after a repair, and those that were overdue | 27,182, 2,524 | 27,194, 2,523 |

The trial has one more healthy window at 1e-5. The drills' healthy windows are as before.

## Beside 4fb5333, after the fixes for caches, bursts and small steps

These are one run each, with the default seeds.

| | 4fb5333 | 63919c3 | now |
| --- | --- | --- | --- |
| `audit/trial`: cases that fail, of 2,510 | 827 | 745 | 745 |
| Those that are invalid, and those that alarm after a repair | 51, 33 | 0, 21 | 0, 25 |
| Healthy windows at 1e-7, and at 1e-9 | 12,305, 12,073 | 1, 0 | 1, 0 |
| Faults that are clear by their fourth window, at ten samples a window | 92.7% | 96.1% | 96.1% |
| The same, at one | 81.7% | 84.0% | 83.8% |
| `drills --all`: faults found in time, of 18,900 | 17,960 | 17,941 | 18,039 |
| Later windows that held | 415,679 | 428,685 | 428,685 |
| Windows that alarmed after a repair, and those that were overdue | 30,584, 4,135 | 27,194, 2,523 | 27,287, 2,523 |
| Healthy windows at 1e-7, and at 1e-9 | 15, 6 | 0, 0 | 1, 0 |

`born-flapping` still has 128 fewer faults in time than with 4fb5333: its outages in a new collector's first minute are blind, which is [what ended the false alerts](k13-new-collector-bursts.md). The other drills have 207 more.
The one window at 1e-7 is in `harmless-long-bursts`, and came when withheld loss stopped teaching bursts.
