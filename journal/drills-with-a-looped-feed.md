# Drills with a feed that repeats

**Problem.** The drills change real processes through the CLI, by the real clock. So each run had other noise, and [excused up to four blind healthy lines](drills-and-chance-spells.md) that were in a spell of it. After a loss of baselines it also excused any line that had alerted by chance. A bug could hide behind each excuse.

| option | outcome |
| --- | --- |
| Simulated time | Not tried. The drills would lose their point, which is the real programs and commands. |
| The same noise in each run, counted from the drill's start | Not tried. Moves and restarts would still meet its spells in other windows each time. |
| The old noise, in a loop of 13 windows | Some 40 of 2,100 lines were odd or had no verdict, from some start in the loop. |
| Loops of 1, 2 and 3 windows | 11, about 80 and 10 such lines, most with no verdict. |
| Each line's own level, plus uniform noise of 1%, in a loop of 13 | One line reached p = 0.002. |
| **The same, but each window has the same steps in another order** | None. Chosen. |

`TestNoHealthyLineOfTheLoopLooksOddWheneverItsCollectorBegan` checks that for 100 windows from every start. All three excuses are deleted, and so are their own tests: `TestASpellExcusesOnlyWhatTheReportsMakeBlind`, `TestOnlyMembersThatAreWarmingUpContestALine` and `TestOnlyARareLineHasASpell`. Late reports remain the only excuse for a blind line that has warmed up.

## What it costs

**The workload is easier.** No healthy line looks odd in a drill any more. Lines, metrics, levels and faults are as before: a collapse does not depend on when it began, save in a counter, which no drill has. A second reader accepted this, provided that other tests still take real noise through each change. These do, in simulated time, in `internal/aggregator/anchors`:

| change | test that healthy lines end up not blind |
| --- | --- |
| A move | `TestEveryChangeFinishesOnAnOrdinaryCarrier` |
| An evacuation | `TestAHealthyOrRepairedLineReadsHealthyAfterAnyEvents` |
| A loss of baselines | `TestFaultsOutliveTheLossOfEveryBaseline`, `TestOnlyALineThatKeptAlertingStaysBlindWithoutItsBaselines` |

This does not explain the one failure of `TestARunningClusterIsGivenRegionsAndLosesNoFault`.

## The two spells

Neither is a known issue.

- **Beside two members that warm up,** the line had p = 2e-5 at the other three. Blind is then [the rule](../internal/model/fdr/doc.go), which holds only where the absent members could have made the line alert.
- **Just after a move,** the spell no longer blinds its line in a replay with an inherited anchor: p falls to 3e-5, and is 1 in the next window. `TestASpellJustAfterAMoveBlindsNoLine` keeps that. In 1.5 million more windows of lines that had just inherited, none lacked a verdict or had p under 1e-6. The replay has only the detector, and not the collector's memory.

## Runs

Every drill passed at its first run, six at a time on five busy cores. Two upgrades from older builds then ran at once on those cores, two tests each, at a load of over 300. `TestAnUpgradeLosesNothing` failed in both, with reports sent 2 to 5 s after windows of 200 ms. After a small saving in the feed it passed from 341c992, run by itself.
