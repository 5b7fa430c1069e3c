# An incident is a place

## The problem

The tracker inferred from the pattern of alerts whether a fault was an old one. It had a chi-square test for relapses, a pace that a storm must keep,
and separate rules to split off what an incident had swallowed. Each fix had added another. In use it still gave these wrong answers:

- A silenced node of 128 lines and a cut of 48 elsewhere in the region were one incident, so acknowledging the work hid the cut.
- A repaired port stayed critical for good if one of its lines had no data.
- Lines that were never measured, and a poller that died on slow polls, opened nothing.
- Part of a port could vanish in its node's relapse.
- Each incident that had flapped copied a storm's every line. On 20 million lines one such storm cost four elections.

## The design

An incident's key is its kind and its place. Each window, the lines for which no page stands are counted by port, node and region, and go to the incident
of the widest place that has one cause. A page stands for its place for 30 windows, the slowest poll. The comment on `Tracker` has the steps.

Lines are kept as cohorts, one for each onset, in bitmaps without their empty words (`lineset.Set`). That gives the onsets that an operator sees,
and lets every replica apply a storm's change without listing its lines.

It is not much shorter than the tracker that it replaces. It has no test of spread, no pace, no three hours of habits, and no lines that were "only blind".
The room went to silences, onsets, the usual rate, missed windows and search.

## The race

The former tracker is in `lab/incidents/former` up to commit 83d2bcfd. The test of upgrades keeps the incidents that it made. `lab/incidents race` draws hours with three outages each, which often lie within each other.
A third of them flap, and a third leave one line without data. An outage is missed if no new page holds its lines, and unheld if no paging incident ever does.

I tuned on seeds 1, 7101 and 7106, read the misses of 9001, and fixed one that 9502 showed. This is seed 9703, run once afterwards, with 400 hours for each row:

| polls | tracker | outages | missed | unheld | pages that never end | pages | of them, for nothing new | mean wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 s | places | 975 | 1 | 0 | 1 | 1,183 | 156 | 1 s |
| | former | 975 | 8 | 0 | 193 | 1,178 | 149 | 1 s |
| 1 min | places | 972 | 2 | 0 | 1 | 1,234 | 208 | 11 s |
| | former | 972 | 7 | 0 | 197 | 1,203 | 177 | 11 s |
| 5 min | places | 966 | 3 | 0 | 1 | 1,653 | 625 | 61 s |
| | former | 966 | 2 | 0 | 210 | 1,770 | 738 | 63 s |

Before that fix, seed 9502 had 2, 4 and 7 missed against 4, 6 and 5, and seed 9001 had 2, 2 and 8 against 4, 4 and 2. So on the slowest polls it misses slightly more.
Six of those eight were a place that failed again before its incident had resolved, which is a relapse by design. The other two did page, on lines that the judge did not count.
The gain in pages that end is as large as the story makes it: a third of the outages were drawn to show it.

One rule came after these runs: scattered faults that have paged do so again if they become an outage over a minute later.

Days of 200,000 lines through the rule (`day --rho 1`), and of 19,200 through the collector's test with modems off at night (`carrier --causes 30`):

| seed and flags | tracker | incidents | on always-broken lines | on no line in trouble | pages | causes found |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | places | 124 | 19 | 6 | 52 | 99 of 99 |
| | former | 101 | 2 | 0 | 52 | 99 of 99 |
| 9106 `--poll 30` | places | 176 | 74 | 0 | 49 | 99 of 99 |
| | former | 117 | 19 | 0 | 45 | 99 of 99 |
| 9201, carrier | places | 1,550 | | | 18, one without a cause | 17 of 17 places |
| | former | 1,323 | | | 20, three without | 17 of 17 places |

So it pages about as well, and its pages end. It makes more tickets: it has forgotten a line's habits, and what is left of an incident gets warnings.

## Cost

`BenchmarkCost -lines 20000000`, on two cores of a busy machine. These are single runs.

| windows | tracker | mean | worst | applying, on each replica | garbage | held |
| --- | --- | --- | --- | --- | --- | --- |
| Ordinary | places | 68 ms | 162 ms | 3 ms | 54 MiB | 170 MiB |
| | former | 31 ms | 65 ms | 2 ms | 24 MiB | 101 MiB |
| All blind | places | 264 ms | 1,125 ms | 52 ms | 267 MiB | 175 MiB |
| | former | 854 ms | 2,156 ms | 65 ms | 729 MiB | 480 MiB |
| A storm over twenty ports that flap | places | 345 ms | 472 ms | 37 ms | 437 MiB | 336 MiB |
| | former | 1,309 ms | 1,713 ms | 208 ms | 1,331 MiB | 662 MiB |

Of a storm's memory, 150 MiB is its record. An ordinary window costs twice what it did, since it looks at every block of lines.

On three real aggregators, which shared six cores with their fleet, three storms on all of 20 million lines in 12 windows caused no election and deferred no window
(`demo --lines 20000000 --collectors 1200 --per-line 3 --liars 0 --aggregators 3 --window 10s --source p-values --storm-every 4 --storm-share 1`).
In a second run, with two storms and no election, the first storm was in its incident 3.3 s after the end of its window. Both had small committees. The former tracker was not run there.

## What failed

- **One scattered incident for each region**, as first proposed. It would be 25 to 100 warnings that never end. There is one for the network.
  A surge has its own incident, in its region if it has only one.
- **An open place mutes those inside it for good.** A dead port then hides in a region that was acknowledged hours ago. It does so for 5 minutes only.
- **Widening without a page.** In the first race, a port's page came to stand for a region of 2,267 lines that failed 20 windows later.
- **The usual rate alone.** Modems that are switched off alert as faults, and their rate leaps in the evening. So scattered faults must also come at once,
  or be a sixth of those that stand. Blind lines have no such floor, since it would hide a dead poller.
- **Counting a relapse by place alone.** On the slowest polls some node of a returning outage is always ahead: 49 of 100 relapses over uneven ports paged again.
  Holding a place back while the rest returns half as fast brought that to the former tracker's 3 or fewer. That is the one rule of inference left, in `relapse.go`.
- **Holding back any place that the incident had had.** Seed 9502 showed the other half of a port vanish in a relapse. Only the lines that it had count now.
- **Ending an incident as soon as little is left.** A weak fault on slow polls shows on a few lines between polls, so it ended and paged again.
  A port or node now waits out its first 5 minutes, unless its last lines are blind.
- **Paging for a missed window's alert if the line is blind now.** The first windows after an outage are often blind, so faults that had ended would page. Not built.
- **A key for the command line's notes.** A fresh key doubles a note that is simply run twice, and a lasting one needs a file. The Go client remembers instead.

## Tests that changed

[An independent test](on-call-test.md) has since put back the checks that were weakened, and added the key for notes.

| test | now |
| --- | --- |
| `TestACutThatAlertsAndSilencesIsOneIncident` | `...PagesOnce`: two incidents, one page. `TestBlindnessThatOutlastsItsFaultPages` is new. |
| `TestNoDataIsNotRecovery`, `TestTheTailOfAnOldIncidentSwallowsNoNewFault`, `TestACutThatOutlastsALargerIncidentIsNotLetGo` | The last lines stay in a fault, but it is a warning of their own. |
| `TestALateAlertOpensAnIncidentOfItsOwnWindow` | Up to 5 windows late. Later, `TestAVeryLateAlertOfALineThatHasBeenWellSincePages`. |
| `TestANewOutageNeverMergesIntoAFlap`, `TestAnIncidentThatHasPagedIsNotMergedIntoAnOlderStorm` | It may merge, and the survivor must then page again. |
| `TestScatteredFaultsPageAfterAResolvedStormAsTheyWouldWithout`, `TestAWeakPortPagesOnceThoughItsLinesLeaveBetweenPolls` | Weaker: each allows one more page. |
| `TestAWideOutageThatRelapsesOnSlowPollsPagesNoMore`, `TestAnOutageWithBlindLinesPagesNoMoreAfterAGapInItsSamples` | They count pages, and not incidents. |
| `TestWithSlowPollsALineIsJudgedByItsLastHours` | Weaker: a line is known for as long as a summary that had it is. |
| `TestALineThatIsPolledLateJoinsItsNodesFault`, `TestAModemThatWasOffShowsItsOldFaultInTheSummary`, `TestALineReturnsToWhicheverSummaryHadIt` | Weaker: the line may get a warning, and must not page. |
| `TestKnownIssueARelapseOverUnevenPortsOnTheSlowestPollsCanPageAgain` | Gone. `TestTinyPortsSeldomMakeARelapsePageAgain` bounds it. |
| `TestAnAcknowledgementSilencesNoNews`, `TestARestartForgetsNothing` | Ten more lines are news. |
| `TestAnIncidentThatShrinksIntoAnOlderSilenceEndsAtARestartedAlertmanager` | No incident has silenced lines and others. `TestAFaultBesideSilencedWorkEndsAtARestartedAlertmanager` holds the promise. |
| `TestFaultsAreFoundInAHistoryFromBeforeTheyWereTracked`, `TestANewLeaderKnowsWhichLinesWereOnlyBlind` | A fault no longer takes in blind lines. |
