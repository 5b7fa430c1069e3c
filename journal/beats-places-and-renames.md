# Beats, places and renames

**Problem.** [Spans](detection-spans.md), [exact identity](profiles-and-identity.md) and [anchors](anchors.md) left nine known wrong answers.
They also left lines blind on which 0.4.0 alerted, and the tests had been loosened to allow that. And four stories of `audit/trial` were worse than under 0.4.0.

## Cached counters: a beat

Three misses had one cause. A cache was known only by pauses that end in a rise of 1,000 or more, on a counter that is not of errors.

| option | result |
| --- | --- |
| The test on minutes that errors have, for traffic too | Not built. It needs 16 bad minutes to alert. |
| Take a poll with two refreshes for twice as long | Not built. It hides a doubling. |
| Measure how far polls are anti-correlated | Not built. For a cache of 30 polls that is only -0.03. |
| **The times between leaps differ by a poll at most** | Chosen, in `beat.go`. It holds for any cache and poll, whatever is counted. |

A counter that shows a beat gets its mean as a baseline, so it needs no second warm-up. Its anchor holds the span.

| with a poll every 10 s | before | now |
| --- | --- | --- |
| A cache of 7 s, and a fall to a tenth: healthy windows of 70 | over 20 | 5 |
| 300 packets every 30 s, which stop | never found | clear after 8 windows |
| Errors cached for 5 minutes, times 50: healthy windows of 360 | over 300 | 0 |
| The same on a line that had no errors, and so no beat | not measured | clear after 50 minutes |

Wrong guesses:

- "A beat can be lost as it is found." A fall made the counts noisy, the beat went, and the repaired line alerted for good. Only errors now lose theirs, and never in a fault.
- "A new collector will find the beat by itself." It would first test single polls against the anchor, which is a fault, in which none is found.
- "Any jump is a leap." At 10 packets a refresh, noise made leaps of its own. While a counter pauses, only the end of a pause is one.
- "This can replace the learning of pauses." Stale polls that come at random still need that. So the beat is one more mechanism.

## The other wrong answers

| case | cause | cure |
| --- | --- | --- |
| A counter that wraps in most polls | It falls as often as it rises. | Its rises or its falls cross half of 32 bits. It is then tested only for a stop. Adding 2^32 would give a rate, but 1.02 wraps a poll cannot be told from 0.02. |
| A retrain every five minutes | A healthy line was allowed 14 a day. | Three a day. The share is of spans, so polls of five minutes keep their 1%. It alerts at the fifth retrain, and not the ninth. Fewer would need a null that forbids switching a modem off and on. |
| Bursts after a repair | They went on from the fault's evidence. | Errors that came in every poll have ended at the first poll without. Of 90,000 verdicts, 20 alerted before and none now. The line is blind while bursts keep the minutes bad, for up to ten. |
| A household that is often silent | A long session made it forget its silences. | It keeps its longest for a day, and a new line takes the others' mean. |
| `host` as a target | It was always a poller. | Two hosts are split once their values differ. Always splitting would give each collector's pair of Telegrafs other keys, and so no anchors. |
| Two spellings of an interface | They were two series, and one stopped in its fault. | The other poller's goes on. |

Households, over 12 new seeds of 30 lines, with 72 outages of two hours:

| idle polls at zero | outages missed before | now | mean windows to an alert, before and now | false windows before | now |
| --- | --- | --- | --- | --- | --- |
| none | 0 | 0 | 1, 1 | 0 | 0 |
| 10% | 32 | 0 | 13, 24 | 542 | 1,611 |
| 30% | 59 | 8 | 74, 47 | 327 | 1,607 |

The false windows that were looked at are all of one line, whose first session lasted over an hour. It is taken for a trunk, which is a new known issue.
The rule that ended a household's probation made no difference any more, and is gone.

## Delays and probes after lost disks: a place

0.4.0 kept each member's own level, and compared a collector's other lines with their baselines. Anchors dropped both, for a bound of 300 ms.

| option | why or why not |
| --- | --- |
| A level for each member | It is 21 times the store, and is no help after a move. |
| **The collector's other lines show how far it is from their anchors, and whether probes answer it** | Chosen, in `memory/place.go`. |

A line that is reported from the first window of an empty disk was the collector's own before. If its place is within the anchor's range too, it gets no allowance for distance.

One risk is new. If most of a new committee reach most of their lines but not all, and no old collector is left, the lines that they cannot reach alert. 0.4.0 left those blind.

Wrong guesses: a dead probe read healthy for six windows while its losses were counted. And a fault on every line passed for the collector's place.
The test of crashes found a third: the other lines' noise passed for a spread of distances, and left a short line blind for good. A place that overlaps an anchor's range no longer moves it.

## Renames

"Values never decide" cost three things that 0.4.0 did. They now decide in the cases that [the manual](../docs/metrics.md#series) lists, after a series has stopped. If it comes back, it takes its fault back.

## The trial

| story, with seed 7311 | 0.4.0 | before | now | cause |
| --- | --- | --- | --- | --- |
| `octets-cache-10s`: fault windows held | 77.0% | 75.0% | 81.8% | A stopped cache gave a zero only at every other poll. |
| `octets-cache-15s`: healthy verdicts, against 0.4.0's | | -1.4% | +0.2% | Its warm-up counted spans, and not windows. |
| `memory`: the same | | -1.5% | 0 | Any fall of a guessed counter left its line blind. The spans were not the cause. |
| `any-kind`: the same | | -2.5% | -0.2% | The same. |

On the unused seed 48271, 726 of 2,510 cases fail, against 745 under 0.4.0. None of the 86 stories is invalid, and none is slower by over 0.25 points. `octets-cache-10s` gains 5.2.
Four still have fewer healthy verdicts: `any-kind` by 0.24%, `octets-fast-wrap` by 0.14%, and `cable` and `uptime` by 0.01%.
That build also had a change to the doubt after a relapse, which broke a test and was taken out.

## Tests

A second reader lists [those that are still looser](metrics-tested.md#tests-that-are-looser-than-in-040). But for those, these are again as strict as in 0.4.0:

- In `aggregator/anchors`: `TestNoEventMakesALastingFaultReadHealthy`, every test that wipes the carrier, and those of delays in `relearn_test.go`.
- `TestAnHeirWaitsForEachMetricThatMayShowTheFault` and `TestADeadLinesDelayOfZeroIsNotLearnt`. Their clusters now hold the other lines' anchors too, as a real one does.
- `TestAnHeirOfALineThatIsOffTakesEveryBaseline`, `TestADirectionThatIsSpeltAnewInARestartKeepsItsFault`, `TestSiblingsKeepTheirBaselinesWhenTheirLabelsChange` and `TestADeadLinesJobMayBeRenamedWithALongOverlap`.
- `TestAnInterfaceMayBeRenamedDuringAFault`, and `TestALineThatDiesWithItsCommitteeAlertsIfOtherLinesAnswer`, which replace tests that wanted blindness.

Two came back with less. `TestAFaultInADelayIsMeasuredFromWhereItsHeirIs` has 10 of its 13 cases, and allows one blind window after a restart in which a fault halves.
Two cases are a known issue, and one was of a flag that is gone. `TestADeadLineThatComesBackSlowerAlertsAtAnotherDistance` has one of its five restarts.

The random test from outside now has a rise of 150 ms, not 300, and counts its blindness. Its regular loss hid a real miss, which is now `TestKnownIssueALuckyRunOfAnswersPassesALossyLine`. With `QUORVET_SEED` its loss is random again.

These still allow more than in 0.4.0, as the manual says: an undeclared replica that stops in a fault, a series that stops while well, and a line with no anchor are blind until accepted.
A signal that reads otherwise on every line of a new collector alerts if no old one is left, where 0.4.0 learnt it.

`TestAFaultThatBeginsWhileALineIsRelearntAlerts` failed in 2 runs of 10. A series outside its anchor is put on probation, so its first alert counted as a relapse, and its repair was doubted.
The length of that doubt depends on noise. A first alert is now no relapse, and the test allows 3 windows again, not 4.

## Size

The collector was to shrink, and this adds 585 lines to it. Its tests leave no function of these parts unused.
