# Testing the fixes to the detector and its profiles

Somebody who wrote none of them ran about 200 made files through `quorvet detect`, old and new, and counted p-values of 1e-5 or less.

**Found.** All three came from the fixes: [a share read as a counter](bugs/lost-percent-read-as-counter.md), [a shaper's drops](bugs/household-drops-alert.md) and [daily cycles](bugs/daily-cycle-alerts.md).

**Held.** There were no new false alerts on cycles of up to 6 dB, cycles that all lines share in other gauges, random walks, quantised gauges, bursts of errors, 2% loss, single zeros or SmokePing's restarts.
Flapping gauges, floods of errors and SmokePing's outages alert about as before. Rare errors that rise tenfold every evening now alert, as the manual says that such a rise does.

**Upgrade.** Three running collectors took over 0.5.0's baselines with ten faults alerting. With the first find fixed, every alert went on, and ended within a window of its repair or acceptance.

**Only read.** Late acceptances, undone configs, redials and the returning probed line.

## The changed tests

| test | verdict |
| --- | --- |
| `TestLimitASmallStepIsMissedWithNoTolerance` | It asserted the bug. Its replacement has other stories, so its own is back as `TestAStepOfThreeTimesAWhiteNoiseAlertsOnMostLines`. |
| `TestLimitAFallIsMissedOnlyUntilAQuickCacheIsKnown` | Stricter: no healthy window, where it allowed 100. |
| `TestCachedErrorsThatFailBeforeTheirBeatIsKnownAreRepaired` | Stricter: 12 windows, not 35. |
| `TestBadBaselinesAreRefused` | As strict. |
| The known issues of parted pollers and of a mistaken config | Their stories now demand the right answer. |

These fixes add no `TestLimit`.
