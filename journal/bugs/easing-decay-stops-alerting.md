# A decay that eased stopped alerting

**Found by** a tester with `detect`: the case `w3f-easing-decay-goes-blind-for-hours`, and a lead that a decay which stays 5 dB down and wobbles stops alerting. A sweep of 300 random decays showed them to be two bugs.

| how it showed | cause | fix |
| --- | --- | --- |
| Light lost 7 dB, eased to 5 and wobbled by half of one. It read **healthy** for good. So it does in 0.7.0. | A baseline follows a decay for 4 dB, and the line alerts at 6. The fault was measured from that baseline, so it ended at 4.6. | When a signal alerts for a decay, its baseline goes back to where it stood in the last few days (`rewindDecay`). The rules for a step then end the fault. |
| Light lost 16 dB, slowly regained 8, and was blind for nine hours. 0.7.0 alerts throughout. | The rule that [ends a new cycle's alert at its turn](cycles-steps-and-dips-confused.md) | It is undone for signals. |

## What each change does

The sweep has light, margins, delays and temperatures, at polls of 1 to 15 minutes. Each loses 5 to 16 dB or the like, eases to no less than 5, and wobbles by up to 2. It is followed for 50 hours, and counted from its first alert.

| build | decays that read healthy again | hours | blind for over an hour | hours blind |
| --- | --- | --- | --- | --- |
| 0.7.0 | 42 | 872 | 20 | 136 |
| 4e807e19 | 41 | 827 | 96 | 693 |
| With the turn undone for signals | 41 | 827 | 41 | 341 |
| And the baseline put back | 20 | 200 | 41 | 301 |

On the scoreboard's seed 52803, the signals' rows at those polls have 1.05 false lines before and after. Their blind lines go from 372 to 374, and their missed faults from 15.5 a day to 14.7.

**Cost.** A line that is still far down after its repair alerts for longer. A second sweep repaired 400 faults, on lines with nightly dips of up to 6 dB and earlier drifts of up to 3.5.
Alerts after the repair rose from 283 hours to 352, and blindness from 110 to 132. Nearly all of the new alerts were on lines that had drifted by 3.5 dB, and two thirds on two that had done so within a day or two of their fault. Such a line needs an `accept`.
A healthy signal's first deep dip, if it alerts, now does so until it is half back. No format changed. The new code runs only in windows that alert. In three alternate runs, `BenchmarkWindow` took 3.9, 4.8 and 5.5 ms before, and 4.7, 5.1 and 5.4 after, which is within its noise.

## What failed

| attempt | gain | why it was left out |
| --- | --- | --- |
| Put the baseline back at its home, however old that is | Simpler | A line that had aged by 3.5 dB alerted on after a full repair. |
| Also forget the levels that the decay passed on its way down | 99 hours healthy, and not 200 | Alerts after a repair rose to 458 hours. |
| Undo the turn for delays too | The regression would be gone. | The scoreboard's two kinds of healthy cycle in a delay had 4.8 false lines, against 2.9. A false alert is worse than blindness under an open ticket. |
| Excuse a delay's turn only within a first swing's depth | 261 hours blind, and not 301 | 3.4 false lines, against 2.9 |

**Tests.** `TestADecayThatEasesToFiveDecibelsAndWobblesAlertsUntilItsRepair` is seeded and random, and fails without the first fix. `TestADeepDecayThatSlowlyRegainsHalfAlertsThroughout` fails without the second, and replaces `TestKnownIssueADeepDecayThatSlowlyRegainsHalfIsBlindForHours`. `TestALineThatHasAgedIsHealthyOnceADecayIsRepaired` fails with the first attempt above.

**Left.** `TestKnownIssueADecayThatOnceRegainsHalfReadsHealthyAsItSinksAgain` and `TestKnownIssueADelayThatRoseSlowlyIsBlindWhileItEases`.
