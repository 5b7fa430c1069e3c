# Beats, places and renames, tested

An independent test of [that work](beats-places-and-renames.md).

## A household whose first session is long

It was taken for a trunk, and alerted between all its sessions. A trunk that collapses gives the same first fall.

| option | result |
| --- | --- |
| Excuse every fall for four hours, not one | Not built. A trunk that collapses then would read healthy for good. |
| **The first fall alerts, and traffic that comes back shows a household** | Chosen. The fall must be in its first four hours, to under 0.2% but not to zero, and beside other households. |

The cost: a trunk that does just that is tested only for a stop, until it has been steady for a day.

False windows over 36 new seeds of 30 lines, in windows 700 to 5,000. The change misses no more of their 216 outages.

| idle polls at zero | before the beat | with it | now |
| --- | --- | --- | --- |
| none | 4,038 | 4,038 | 1,334 |
| 10% | 3,186 | 5,184 | 983 |
| 30% | 2,025 | 5,182 | 983 |

## Counters

`quorvet detect` ran on 117 files of 16 lines, beside 0.4.0 and the build before the beat. They had caches of 4 to 50 s, jitter, 7% of polls missed, resets and wraps.

| found | cause | cure |
| --- | --- | --- |
| In four files, a fall to a tenth read healthy in 26 to 54% of its windows, and before in 2 to 6%. | Uneven spans passed for a random walk. | With a beat, a walk excuses no fall of over 75%. |
| Healthy cached errors began to alert at each refresh. | Missed polls cost them their beat. | A leap after a missed poll is not held against it. |
| A healthy cache alerted for good, as before the beat. | Most of its seeds were stale polls. | It is seeded again. |

Two remainders are known issues: one file still has 17% of its fault's windows healthy, and cached errors can alert for one span.
A cache of 20 s that is polled every 30 s can also alert late after a repair, for 13 and 71 windows in two files. The older builds never found that fault.

## Moves and renames

Six healthy changes of labels gave one false alert, which 0.4.0 gives too: an interface takes another's `ifIndex`. It is a known issue.
Of 15 sets of distances, none alerted while others saw the lines well. With nobody left to judge, they did as [the manual](../docs/moves.md#faults-across-a-move) says.

## Tests that are looser than in 0.4.0

This compares the expected stories of tests that kept their names, in `collector` and `aggregator/anchors`. The 93 of 292 that were renamed or deleted were not all traced.

| test | 0.4.0 | now |
| --- | --- | --- |
| `TestAnAcceptedLevelOutlivesTheLossOfEveryBaseline` | 20 blind windows | 36, and takes 33 |
| `TestABlamedMetricThatWasAlreadyWellHoldsNoRepairBack` | 25 | 40, and takes 33 |
| `TestAfterAnEvacuationOnlyTheAlertingMetricCanEndAFault` | 30 | 36, and takes 33 |
| `TestACountersFaultIsHandedOverWithoutItsUnits` | 30 | 32, and takes 31 |
| `TestTheEndOfErrorsThatVariedIsARepair` | 60 | 65, and takes 61 |
| `TestALineThatWasRepairedDuringACrashIsSoonHealthy` | 5 | 7 |
| `TestAnEarlyAnswerHidesNoSecondFault` | No line is blind | One that is off is |
| `TestAFaultInADelayIsMeasuredFromWhereItsHeirIs` | 13 cases | 10, and a blind window in two |
| `TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance` | Well in 25 windows | All five restarts are back. Two leave a well line blind for up to 90. |
| `TestAMetricThatHadStoppedAtTheLastSaveIsAwaited` | Waits at least 80 | Tightened from 0 to 55, and waits 61 |
| `TestTheEndOfALossEndsNoFaultInALevelWhoseBaselineIsLost` | 6 cases | 2 stories |
| `TestALineThatFlapsUnderChangingTagsAlertsWhenItDies` | | An unknown tag is a known issue |
| `TestAnHeirThatSeesNoFaultAsksAgain` | Alerts | Blind |
| `TestAnInterfaceOfAnotherNameNeverTakesOver`, `TestOneOfAHostsDevicesNeverTakesOverFromAnother`, `TestANewInterfaceDoesNotTakeTheHistoryOfOneThatWasRemoved` | Healthy | Blind |

Some have been [tightened again since](moves-known-issues.md#tests).

A trial's calm also left out the window that was closing, so each ended one window late. `TestTheEndOfErrorsThatVariedIsARepair` is back at 60, and `TestALineThatWasRepairedDuringACrashIsSoonHealthy` is at 6.
Polling for a line's anchors just after its acceptance was tried, and left its 33 windows as they were. An acceptance forgets the baseline, so there is no level to store for 20 windows.
