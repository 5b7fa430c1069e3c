# One anchor for each series

**Problem.** A collector that meets a line during a fault learns the fault as normal. Release 0.4.0 had five overlapping answers: hand-overs of faulty lines, reserves of healthy ones,
borrowed levels, disputes, and waiting for an improvement. Members voted on 20 fields of the test's state, as JSON. Six known wrong answers came from a new collector's guesses at what
an inherited level meant. A backup at full size would have taken 2.4 GiB, and the reserves ten hours to fill.

**The test came first.** `TestNoFaultyLineReadsHealthyAndNoHealthyLineAlertsForGood` sends Influx writes to ten collectors with no config, and reads only windows and `/explain`.
Lines have two interfaces, two directions, a probe, and a delay that differs by collector. Seven kinds of fault come and go, among crashes, lost disks, moves, renames, stopped pollers and liars.

| | runs | a repaired line stayed blind | a faulty line read healthy |
| --- | --- | --- | --- |
| 0.4.0 | 12 | in 4, with no reason given | 0, in the 9 that ran to their end |
| Anchors, with random loss | 9 | 0 | in 1, for the reason below |
| Anchors, with regular loss | 12 | 0 | 0 |

Three of the old runs ended early on a flaw of the test's first draft. It held a lossy line to its first, weak alert. It now waits for eight in a row.
Loss was first drawn at random. Beside two liars, one honest collector's run of 18 answers then passed a lossy line, as it does once in 10,000 tries. Two probes in every five are now lost.

## Options

| option | why or why not |
| --- | --- |
| Keep the five mechanisms, and make their guesses read as blind | It cures the wrong answers, but not the size or the ten hours. Not built. |
| Each seat leaves an opaque record with its committee's owners | It stores 21 records a line, outside the backups, and a successor must parse them as hostile. Not built. |
| One agreed anchor for each series, in the log | Chosen. |

Within that:

| question | chosen | lost, and why |
| --- | --- | --- |
| Who starts a write? | The aggregator polls. Each member names its lines that have moved, and a line is asked about unless a majority have nothing new. | Asking about every line every 15 minutes costs 97 core-seconds a pass. If members pushed, each would need a copy of the log's anchors. If any one member's word counted, liars could keep the passes running. |
| The key | The line's id, and a metric's number with a checksum of its labels | A line's name is a fifth of the record. Blocks of 64 lines are rewritten whole, and a committee's lines may be scattered. |
| When is a level offered? | Whenever the baseline is the member's own, in a fault too | "Only while the line is well" would leave the faults that are under way at an upgrade with no anchor. |
| How is a line tested against it? | The anchor becomes the baseline, if the series is blamed or outside it, or is reported before it is warm | A plain limit needs a second kind of test, with its own rules for repairs. |
| An evacuation | Its anchors may clear a line, but raise no alert | Deleting them leaves every repaired line blind until it is accepted. |
| No anchor, on a judged line | Blind, until others see it well, or all members offer one level and none knows of a fault | Waiting for an acceptance blinds a whole fleet that loses its disks in its first minutes. |

## Figures

| | 0.4.0 | anchors | method |
| --- | --- | --- | --- |
| Bytes a series, with its share of the key | about 200 | 10.7 | `TestASeriesTakesUnderSixteenBytes`: a link, a probe and four levels. A line with one labelled level and nothing else takes about 22. |
| Time to store a full-size fleet | 10 hours | 43 windows | `TestAFullSizeFleetIsStoredWithinFifteenMinutes`, in simulated time: one aggregator's third of the lines, in committees of three with a dead member. |
| Reading and agreeing on a line of 21 offers | | 49 µs | `BenchmarkAgree`, on a busy machine. So a first fill takes 97 core-seconds, and the review every three hours 0.09 a window. |
| Lines of code | 4,700 deleted | 3,300 added | The estimate was 1,200. The encoding, the migrations and the reasons take 800 of them. |

I upgraded real folders of 0.3.0 and 0.4.0 with five faults under way: a signal, a link, a delay, a level that is bad both ways, and a counter. All five kept alerting, with old collectors and then with new ones.
With the collectors' disks emptied at the upgrade, four alerted and the delay was blind until its repair. The driver could not read 0.2.0's API, so that release is covered by its stored folders alone.

## Wrong guesses

- **"A delay can simply be blind after a move."** Every rotation then silenced every fault in a delay, however gross. But in a planned move the old collectors are alerting while the new one measures, so its level is known to be faulty. It alerts until it is back by a third of their fault.
- **"Nothing bounds a distance."** `TestFaultsThatBeginWhileACommitteeIsBlindOutliveAMove` then left two lines blind that were ten times slower. No cable adds 300 ms, so a larger rise alerts in the same way. That also holds after lost disks.
- **"A series with no anchor is new to everybody."** Of two probes that differ only by `job`, the first to come has no labels until the other does. It was trusted by then, and a dead one read healthy. A series now waits while its metric lacks one that has an anchor.
- **"The log makes a collector's memory of absent lines needless."** A restore takes away a line that was added since the backup, with its anchors. Added again, its fault was learnt as normal. A collector keeps its own anchors of a line that leaves, and uses them only if the cluster calls it new.
- **"A learner can work out a series' step."** A fault in every other window taught it a step of 12 dB, and then read healthy. The step is in the anchor.
- **"An acceptance makes a line new."** Liars can keep it blind from then on, and so new for good. A learner then took a later fault for normal.
- **"If all members agree on an unchecked level, it is safe."** A forced move left no witness in the committee. A learner now offers no such level of a line that was faulty or contested when it came.
- **"The blame says where the fault is."** It can be ten windows old. A loss that followed another fault read healthy after a crash. Series that need counting now have their trial in any open fault.
- **"Learners can pass on the blame that they assume."** It was stored, came back as the cluster's word, and never ended.
- A learner that named a series by its own labels had a migrated anchor, which has none, deleted under it.
- An inherited baseline could rejoin its level while its rate of errors was still held, and pass the line for one window. That was possible before, too.

## Tests that went

Most were renamed, with "anchor" for "reserve". These held a mechanism that is gone:

| tests of | what holds the promise now |
| --- | --- |
| Disputes and accusations (7) | `TestALearnerPassesNoLineBeforeItKnowsItsPast`, `TestAFaultThatBeginsInALearnersWarmUpIsNeverHidden`, `TestNoStrategyOfLiarsTeachesALearnerAFault` |
| Borrowed and moved delays (8), and levels kept by seat (3) | `TestADelayIsJudgedWithinTheAllowanceForDistanceAndBlindBeyondIt`, `TestADeadLineThatComesBackSlowerIsNotHealthy`, `TestADelayIsRepairedAfterAMoveFromCollectorsAtManyDistances`. They allow blind where the old ones wanted an alert after lost disks. |
| Improvements (3) | `TestAnotherMetricsImprovementEndsNoFaultWithNoAnchors`, `TestLimitALineWithNoAnchorStaysBlindAfterItsRepairUntilItIsAccepted` |
| A collector's memory of lines that had left it (1; two are in `absent_test.go`) | `TestARetiredLinesAnchorsWaitAMonthForItsReturn`, and the events "absence" and "restore" of `TestNoEventMakesALastingFaultReadHealthy` |
| Votes on hand-overs and reserves, and their pace (17) | `TestLiarsCannotChooseAnAnchor`, and the rest of `agree_test.go` and `exchange_test.go` |

Some that stayed now allow more:

- A rise of under 300 ms in a delay may be blind after lost disks, in `TestNoEventMakesALastingFaultReadHealthy` and wherever the carrier is wiped.
- The upgrade drills run this release's collectors beside old aggregators, which cannot answer them. The drill answers for those, so they store no baselines there. The stored folders test that conversion.
- With no anchors, liars' lines may need an acceptance, and take 24 windows to clear after a quarantine, not 8.
- A line is blind for longer after a repair, by 1 to 6 windows in five tests, and by 16 after an acceptance and lost disks. A delay that was faulty in lost disks takes 36 windows, not 8.
- A move no longer holds back a line that is well after one run of alerts, so the line in `TestAShortRetentionHidesNoFaultFromAMove` now has two.
- A line whose series has stopped is blind to new collectors, in `TestAnEarlyAnswerHidesNoSecondFault` and `TestAnHeirMissesASeriesThatItsLinesCollectorsMissed`.
