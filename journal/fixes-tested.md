# A test of the fixes of known issues

**Problem.** The work on [modems](probing-limited.md), [caches](caches-and-renumbering.md), [outages](moves-known-issues.md) and [swells](swells-and-lulls.md) left some wrong answers, and called others limits.
This checks both. All figures are from made-up lines.

## Reports that are held after an outage

A first sweep ran 73 outages in simulated time, of 4 to 60 s. Voters or mergers crashed, lost power or were cut off: one, most or all of them, once or repeatedly.
In each, one line moved, one died, one was dead already, and one moved with a collapsed signal. A second sweep cut all mergers off for 10 to 29 s.

| found | cause | fix |
| --- | --- | --- |
| With all mergers off, the line that moved alerted in up to 3 windows. | The collectors had missed an edit, but the voters had had no outage to tell of. | A collector that had no link holds such reports until it has fetched its assignment. One near its cutoff waits a second at most. |
| With all mergers cut off for 14 to 17 s, a window lost every fault. Real processes showed it first. | The mergers told of an outage, so the hold ran past the cutoff. The leader allowed for mergers that had restarted, but not for these. | A merger that is heard again after 3 s counts as one that has started. |

One aggregator's restart cost nothing. A wrong guess was that outages in quick succession would hold a report for good. With 1 to 7 s between them none was lost, and a bound on the hold gained one window at most, so it was dropped.

## Counters

| wrong answer | cause | now |
| --- | --- | --- |
| Cached errors alerted for up to 117 windows after their repair. | Their fault was found between two refreshes, so its size was taken as zero. Each healthy refresh then continued it. | Its size is that of the next refresh. With a cache of 60 s and 20% of polls missed, no alert comes after 35 windows. At polls of 30 s, some still take 18 polls to end. |
| Traffic that grew by 13% during a fall alerted for good, as in 0.4.0. | The baseline stands still in a fault. | A rise is no remainder of a fall. It is allowed in proportion to the fault's length. |
| A fall to a tenth was healthy in all 600 windows, if its cache was not yet known. | The fall kept the beat from being found. This was called a limit, but the samples do show the beat. | It is healthy in at most 83. |

On seed 86021, `audit/trial`'s stories of counters differ in one case, which lost an alert after a repair.

## Limited modems

A member that doubts such a line now probes it as fast as the limit allows, and keeps more of its evidence. These are for 21 members, on the seed that was used for tuning.

| before, and now | 1 a second | 5 | 10 |
| --- | --- | --- | --- |
| Ten hide 30% loss: median seconds until it is blind | 290, 290 | 190, 160 | 110, 100 |
| The same: later windows that are healthy | 12.7%, 7.6% | 2.5%, 0% | 3.6%, 0.1% |
| Ten call every line faulty: healthy windows that are blind | 31%, 31% | 16%, 9% | 15%, 4% |

On the whole network (seed 8602), such liars now blind 1.7% of healthy lines and not 2.5%. **That misses the aim of 1%.** With no liar it is 0.30% and not 0.24% (seed 8603), and a repaired line is blind for 11 minutes and not 7.

| option | why it lost |
| --- | --- |
| One lost probe withholds a verdict for two turns, and not eight | It would meet the aim. But hidden loss read as healthy for 450 s on the strictest modem, which is worse than blindness. |
| A member that is sure withholds until all its evidence is gone | A repaired line was blind for 20 minutes. |

Floods of a modem with a stated limit were compared on 80 lines in each of 18 settings. False alerts are a fifth of those before [that work](probing-limited.md#floods).
Only 3 members under a tenfold flood of the strictest modem are clearly worse: 266 and not 117, nearly all in the flood's first two minutes. A check would help, but `TestAStatedLimitIsNeverPassed` forbids it.

## The limits

The limit on quick caches did not hold. `TestLimitAFallIsMissedOnlyUntilAQuickCacheIsKnown` replaces its test. The others in those four entries have true pairs. Three more now have tests:

| one | the other | the answer | test |
| --- | --- | --- | --- |
| Demand shrinks during a fault | A partial repair | It alerts. | `TestLimitTrafficThatComesBackLowerThanItHasEverBeenAlerts` |
| Ten hide loss, and one other has lost no probe of late | A healthy line, which ten call blind | Healthy. All 11 need 8 turns to lose one, at the median. | `TestLimitLiarsHideLossOnTheStrictestModemForMinutes` |
| A queue's rests fall between a member's probes, beside ten liars | A lasting delay, which the other ten hide | It alerts. That was one line-window of 540,000 on seed 8602. | `TestLimitSwellsWhoseRestsFallBetweenProbesAlertBesideLiars` |

## Loss

After 15% to 100% loss, alerts end as soon as in 0.4.0, on 300 lines of each of five shares. Only the blindness after them is longer, which the higher odds need.
`tails --lines 2000 --windows 500 --rounds 30 --seed 8605` finds all 44 noises valid. `calibrate --lines 1000 --seed 8604` gave one p-value under 1e-7 in 43 million, where four are allowed.
