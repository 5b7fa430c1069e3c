# Swells, lulls and first bursts

**Problem.** In five places a collector gave a verdict that its samples could not yet support. All figures are from made-up lines.

## Two swells of a queue

A member's turns are 26 s apart, so it could miss the rest between two swells, and report one long rise. Now the 90 s count only while its answers are under 10 s apart.
Rarer probes need the length of five swells, and the line is blind from where it used to alert.

| option | result |
| --- | --- |
| Count from the first fast probe | Not run. Every longer delay would be found 26 s later. |
| A probe a second from the first slow answer | Not run. It would add about 0.1 probes a second, and pass the budget. |
| **One more probe for each slow answer,** which is one in 3 s | Chosen. A healthy line gets 0.94 probes a second and not 0.91, and 1.55 and not 1.35 at p99 (seed 4401). |
| The same, with answers under 6 s apart | With ten members hiding, a modem that answers 5 a second was found after 493 s. |

These are the median seconds to an alert for a longer delay, and p95, from `go run ./lab/probing simulate --seed 4405 --lines 600 --faults 0.15 --limited 0.5 --length 20m`. All were found.

| answers a second | before | after | ten members hide, before | after |
| --- | --- | --- | --- | --- |
| No limit | 111, 116 | 111, 116 | 122, 128 | 122, 128 |
| 10 | 112, 119 | 112, 119 | 123, 130 | 123, 130 |
| 5 | 119, 123 | 120, 128 | 131, 135 | 133, 284 |
| 1 | 225, 231 | 500, 514 | 240, 266 | 525, 545 |

The last row is the cost. No number of turns can rule out swells whose rests all fall between them, so five in a row can still alert there.

## A lucky run of answers

A repair shows only as a run of answers. A line that loses a share q gives n in a row with a chance of (1 - q)^n, so any rule that ever calls a line repaired errs at that rate: `TestLimitALongEnoughRunOfAnswersIsARepair`.
The odds were e^10, and are now e^21, which is a billion.

These are the healthy verdicts of 500,000 on lossy lines, with five polls a window. After each is the mean number of polls from a repair to health.

| loss | before | after |
| --- | --- | --- |
| 15% | 600, 54 | 15, 124 |
| 20% | 391, 42 | 0, 94 |
| 30% | 186, 26 | 0, 58 |
| 40% | 56, 18 | 0, 41 |

On another seed, odds of e^16 left about a twelfth of the errors at 15% to 30%. With e^21 for every fault, a line was blind for 21 gaps after a series of outages. So pauses of over 7 polls need less, down to e^10. So does a limited modem, which stayed blind for over 45 minutes.

A wrong guess was that higher odds were enough. Long pauses were left out of the usual pause, as stray losses after a repair. A low estimate then kept itself low. They now count, up to four times the usual one.

## A second outage

It now starts the doubt, as the third did. An outage of a link that lasts one poll counts too. The cost is that a line with two outages is blind for twice the time between them.
With no bound, two link faults 40 minutes apart kept a repaired line blind for over 20. So outages over 5 minutes apart still need a third: `TestLimitALineIsHealthyAfterASecondOutageLongAfterTheFirst`.

## A new collector's first bursts

Every line has a harmless burst of 4 s once in 500 s, which is outside the stated law. These are the false alerts of 200 new collectors in 100 windows, and how many collectors had any.

| option | 3 lines | 10 | 25 | 50 | 99 |
| --- | --- | --- | --- | --- | --- |
| Before | 310, 104 | 626, 131 | 328, 99 | 297, 99 | 267, 104 |
| The first 6 windows wait from 40 lines, not 100 | 310, 104 | 626, 131 | 328, 99 | 126, 29 | 27, 11 |
| **And an outage waits a minute once two lines have lost 3 to 6 in a row, and then answered 7** | 297, 100 | 464, 118 | 255, 98 | 84, 22 | 12, 6 |
| The same, as soon as one other line has lost them | 243, 77 | 328, 88 | 175, 80 | 55, 13 | 7, 3 |

The last would let one blip slow every dead line for an hour or more. Counting bursts of up to 14 let flapping lines excuse each other: 360 of 400 outages were timely in a drill, and not 374.
So did lossy lines, while slow polls counted and no answers had to follow: in `audit/trial`, 59% of the windows with heavy loss alerted, and not 64%.

What is left is a limit. Nine lost probes after nothing but answers are a dead line, or the collector's first long burst. Ten lines need about five minutes to show their bursts, and two need 25.
A missed dead line is worse than a short false alert, so it alerts: `TestLimitTheFirstLongBurstOfAFewLinesAlerts`.

## A long first session

A household whose first session ends, and a trunk that collapses, give the same samples. Beside other households, a fall to keepalives in the first four hours is now blind until the traffic is back. It used to alert.
So a trunk that collapses in just that way is only blind. Its other falls in those hours alert one poll later.

A stop, a smaller fall and a later one still alert, or no trunk's fall could: `TestLimitAFirstSessionThatEndsLateOrInSilenceAlerts`.

## Tests that changed

Each required a healthy verdict that was one of these bugs. They forbid an alert in the same windows as before, and require health later.

| tests | health comes |
| --- | --- |
| `TestAChanceLossAfterARepairDoesNotProlongTheAlert`, `TestStrayLossesAfterARepairDoNotBringTheAlertBack` | 120 polls after 20% loss, and not 50 or 60 |
| `TestEachOutageOfAFlappingLineAlertsAndEnds`, `TestALinkWithASeriesForEachStateAlertsOnlyWhileItIsDown`, `TestAnUnusedPortDoesNotTakeThePlaceOfALinkUnderAStateLabel` | Two gaps after a second outage |

## What was put back

A line that can be judged should not be blind, so those five were tried again.

| tests | now |
| --- | --- |
| The two of links | As in 0.4.0. A link's reading is exact, and an outage of over three polls cannot hide between two. So it is believed until its third outage, and its fault stays active meanwhile. Shorter ones still start the doubt at the second. |
| The two of 20% loss | 90 polls, and not 120, which is the least that passes. With the old odds, 132 of 200,000 verdicts on lines that lose 20% are healthy. |
| `TestEachOutageOfAFlappingLineAlertsAndEnds` | Unchanged. Its two more blind windows follow a second outage of a probe, as in `TestAFlappingLineIsNotHealthyAfterItsSecondOutage`. |
