# Volleys: telling a limit from a fault

**Problem.** [The budget of probes](probing-budget.md) left seven wrong answers. Three had one cause: a member could not tell loss that pings had caused from loss that a fault had.
It believed its last train, and asked again only in its slot of the calendar, up to 11 minutes after it had begun to alert. A new line waited as long for its first train.

All figures are from `audit/probing/committee`, in simulated time. Tuning used seeds 1, 5 and 7. [The manual](../lab/probing/README.md) has the final figures, from other seeds.

## The rule

A modem that has run out of answers gives only what it earns, however many pings come. A faulty line answers its usual share. So many pings in half a second tell them apart, and they take from the others only what the modem had to spare.

- Partial loss alerts only once such a volley has passed. Until then the member keeps to its turns, unless the line is silent. Two failures end its belief in the limit.
- A train ends in a volley, when a limited modem has surely run out. If that passes, the modem has no limit, whatever the train lost.

This replaced the trains during a fault, the test of their rhythm, their extra length, the special pace under heavy loss, and the check of only those stated limits that were over 50.

These are false alerts on 20 lines in 30 minutes, before and after. Each modem was swapped unnoticed, and then lost every ping for 4 s.

| answers a second, and saved | 3 members | 7 | 21 |
| --- | --- | --- | --- |
| 1, 5 | 46, 0 | 214, 6 | 1,184, 123 |
| 2, 5 | 3, 0 | 161, 0 | 855, 43 |
| 5, 20 | 0, 0 | 0, 0 | 646, 1 |
| 10, 5 | 0, 0 | 0, 0 | 660, 0 |
| 15, 5 | 0, 0 | 0, 0 | 197, 0 |

If the swap takes an outage of a minute, as a real one does, all of these have none from 30 s after it. They had up to 1,516. A modem that answers 1 and saves 200 still has 190 with 21 members, where it had 300.

What is left is silence. In the ten seconds that a dead line takes, such a modem cannot answer most of 21 members. Those who got an answer could say so, but liars could say the same of a dead line, and delay every alert. So that stays a known issue.

A line that loses 65% to 90% from its start was blind for good, and now alerts in 98% or more of the windows from its tenth minute. The cost is that a fault on a modem with little to spare can read as blind:
one that answers 30 a second, and is down for 0.7 s in every 1.5, is blind in 28% of windows with 21 members, where it always alerted.

## Other options

| option | why it lost |
| --- | --- |
| Judge loss by the turns alone | A member has 30 turns in 13 minutes. |
| A short train at 25 a second | Not run. All members suspect at once, and 21 trains would starve a modem that was fine. |
| An answer just after a loss proves a fault | Not run. TCP probes take several paths, so their order says nothing. |
| Pairs of answers in a train prove chance | At 65% loss 60% to 90% of lines alerted, and at 90% loss under a sixth. |
| A volley of a third of a second | A modem that answers 15 and saves 5 passed it: 24 to 132 false alerts. |
| A volley as soon as a silence ends | All 21 met. A flapping line that answers 20 a second was blind in 58% of windows, and is in 3%. |
| Fast probes while a line's delay is new | With too high a stated limit, they raised alerts in the first 30 s. |

A member that has found its fault now answers a tip with one probe, and not three. The three had kept a strict modem empty, and each rare answer sent another tip.

## Members at a fixed rate

They cannot send volleys. Skipping every slot would cost them 30% of their probes for good. So they count the losses outside the slots apart, and partial loss alerts only if those give a third of its evidence.
Collectors of 0.4.0 know no calendar, so the changelog keeps its step for them.

## New lines

Most modems answer a whole train, and on those it does no harm if trains meet. So the first waits for no slot, and stops once four pings are overdue.
The delay needed 20 windows, though each sample is already the least of many. It now needs only that.

These are the median seconds to an alert with 21 members, before and after, from `go run ./lab/probing young`:

| the line's age at the onset | dead | 30% loss | a longer delay |
| --- | --- | --- | --- |
| 30 s | 68, 18 | 423, 69 | never, 112 |
| 3 minutes | 59, 18 | 301, 64 | never, 112 |
| 5 minutes | 54, 18 | 146, 63 | 147, 113 |

A newcomer learnt nine tenths of 3,500 lines in 18.5 minutes, and now does in 9. Half of that is the bound on its trains.

## Outages

A line that was down for 10 s in every 70 read as healthy in between, since only partial loss had to prove its repair. Now the third outage of a series makes it do so.
The doubt is bounded by the number of pauses seen, so three outages cost four pauses and not ten.

Short falls on some lines were learnt as noise for all, so a lasting fall was clear after 11 polls and not 1. A steady series' fall by over two fifths now teaches nothing but that single samples can glitch, and it takes 4 polls.
Rises and smaller dips are still learnt, since healthy lines have them.

## Three pairs that give the same input

| one | the other | the answer |
| --- | --- | --- |
| A line between its first outages | A line that has been repaired | Healthy twice, and then blind. Otherwise no repair could end an incident. |
| A limited modem under a large flood | A dead line | It alerts. The test compares the two runs' results one by one. Checks answer small floods, but a larger flood beats any check. |
| Harmless bursts of 8 s on a small new collector | Outages of 8 s on a few of its lines | They alert, unless `burst` is stated. Learning from them would let a few sick lines deafen the rest. |

## Two targets stay missed

With 1,200 lines that have no limit. The load includes their first trains.

| change | probes a second | dead: median s, p95 | 30% loss: median s |
| --- | --- | --- | --- |
| None | 1.09 | 17.7, 22.2 | 65 |
| Seven probes after a loss | 1.11 | 17.7, 22.2 | 63 |
| Five after a tip | 1.14 | 17.7, 22.1 | 62 |
| Six and four, and suspicion lasts longer | 1.14 | 17.7, 22.1 | 61 |
| A tip at the first overdue probe | 1.25 | 16.5, 21.6 | 60 |
| A decision every second | 1.09 | 13.1, 14.0 | 57 |

None of the schedules reaches 16 s or 50 s, and the nearest would take the load over one probe a second. At 30% loss the evidence alone takes about 42 s of fast probes.

The last row bounds what alerts before the close could win: 4.6 s at the median, and 8 s at p95. Allowing for ten looks in a window would give back about 0.7 s.
That would meet both targets for a dead line. It needs a new kind of report, of command and of read, and is not built.

## Checks

`tails --seed 813 --length 1h` had 4.5 million honest probes. Odds of 1e2, 1e4, 1e5 and 1e6 came in shares of 8.7e-3, 7.1e-6, 5.1e-6 and 0.
With real collectors, `live --lines 300 --seed 815 --warm 2m --length 4m --lasts 3m --faults 0.08` had no false alert of 912. On lines with no limit, which were two minutes old, it found all dead ones after a median of 19 s, and 30% loss after 67 s.

## Tests that changed

`TestEachOutageOfAFlappingLineAlertsAndEnds` required a healthy verdict after every outage, which was the wrong answer. It still requires that each alerts and ends, and a healthy verdict after the first two and after the series.
`TestKnownIssueLossInLongBurstsReadsHealthyBetweenThem` became `TestLossInLongBurstsIsNotHealthyBetweenThem`, which counts from the third outage, and a test of the first two.
[A second reading](probing-volleys-tested.md#tests-that-were-put-back) made known issues of the three pairs again, but for a line's first outage.
