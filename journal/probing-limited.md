# Limited modems: outages, loss and floods

**Problem.** [Volleys](probing-volleys.md) left six known issues on modems that limit pings. Four are now fixed, one is narrower, and one is a limit.

All figures are from `audit/probing/committee`, in simulated time, on 20 lines with 21 members unless stated. Tuning used seeds 1 to 7. The figures are from seed 921, before and after.
A modem "5, 20" answers 5 pings a second and saves 20 answers.

## Outages are not partial loss

A limited modem's silence is weighed against its recent share of losses, since somebody else may be using up its answers. Earlier outages were in that share, so each excused the next.
Now three losses in a row leave the share once two answers in a row follow. A drained modem seldom gives two. Outages also start the doubt that they start on other lines.

| down for 90 s in every 200: the ninth outage's verdicts | healthy | alerting |
| --- | --- | --- |
| 5, 20 | 0, 0 | 0, 126 |
| 10, 5 | 0, 0 | 0, 141 |
| 5, 20, with 3 members | 240, 0 | 155, 162 |

Two guesses were wrong:

- **"An outage is a silence that the share cannot explain."** One that was missed raised the share to a half, which then explained all that followed.
- **"The doubt is enough."** With 3 members the line stayed healthy. A loss in a train's slot counted for nothing, but an answer there halved the odds of a fault, so the series was forgotten. Now neither counts.

## Blindness needs less proof than an alert

Each member needed odds of 1e8 to withhold its verdict, from one probe in 26 s. But a line is blind only if a majority withhold, and their turns are different probes.
So the majority now needs odds of about 1e7 between them. Liars can lower that by withholding too, but they could already blind such a line by pinging it.

| 30% loss: median seconds until it is blind | 1, 5 | 5, 20 | 10, 5 |
| --- | --- | --- | --- |
| 3 members | 210, 80 | 170, 50 | 140, 60 |
| 21 | 570, 60 | 310, 50 | 190, 40 |
| 21, of whom 10 hide | never, 330 | 630, 150 | 420, 120 |

A line with no limit takes 65 s to alert. The cost is that the strictest modem stays blind for 7 minutes after its repair, and for much of its first 5 minutes, while its trains run.

## Flapping

A volley ran into the next outage before it had all its answers, and each failure wiped the member's evidence. Now its first round takes what the modem has saved.
Later answers were earned, so three of them show the rate. A first failure wipes the evidence only if answers trickled on to the end, which shows a limit.

| median and greatest seconds to the first alert | up and down for 0.4 s | 0.75 s |
| --- | --- | --- |
| 20, 5 | 590 and over 1,200, then 80 and 110 | 320 and 900, then 80 and 110 |
| 30, 5 | 320 and 800, then 70 and 80 | 100 and 130, then 60 and 70 |

The risk is a modem that is swapped for one that answers 15 to 18, just under what the committee sends. Of 5,400 such lines, none alerted before, and one does now, for one window.
That was 25 windows until a large volley that trickles overruled an earlier pass. This last rule was found on the seed that is reported.

| option | why it lost |
| --- | --- |
| No first failure wipes the evidence | 197 false alerts on 1,350 such lines. |
| Every round is large | A flapping line got 10 probes a second from 7 members. Even one large round needed volleys 90 s apart, and not 60. |
| Saved answers never count | Some lines that answer 15 and flap never alerted. They are left out only where no limit was ever seen. |

## A limit that is believed too high

A stated limit, and one that was measured at another address, now get a volley in each member's first turn. If that fails, the member keeps to its turns.

| false alerts after 4 s of loss | 1, 5 | 2, 5 | 5, 20 | 1, 200 |
| --- | --- | --- | --- | --- |
| A stated limit of 100 | 125, 0 | 40, 0 | 4, 0 | 8, 0 |
| The same, with 7 members | 8, 0 | 0, 0 | 0, 0 | 0, 3 |
| Swapped, with no outage | 96, 53 | 22, 22 | 0, 1 | 16, 13 |

What is left stays a known issue. A modem "1, 1" has too few answers for 11 members in the time that a dead line takes. But for 7 members it has enough, so better sharing could help.
These did not end it: resting at the first answer after three losses (a quarter fewer, but flapping lines took up to twice as long), probing on after the fault is found (no gain), and weighing a second silence against the first (fewer only with 7 members).

## Floods

A large flood is a limit, and a small one is an open bug.

| one | the other | the answer |
| --- | --- | --- |
| A flooded modem, whose few answers miss most members | A dead line, with the other members hiding it | It alerts, or liars could hide a dead line. |

The bound: if others send F pings a second to a modem that answers r, then n pings all miss with a chance of about (1 - r/F)^n. For a check of 200 pings and a hundredfold flood, that is 13%, and the members' own checks raise it.
A larger check only needs a larger flood. The test requires that, at every such alert, a majority have had no answer to as many pings in a row as a dead line needs.

We first took 25 pings a second to be safe, and 4 with a stated limit. That was the luck of one seed.
These are the seeds from 5001 to 5100 with a false alert, for 20 modems that answer one ping a second, 5 members and 15 minutes of flood:

| the limit is | pings a second | seeds of 100 |
| --- | --- | --- |
| Measured | 10, 15, 25 | 0, 1, 10 |
| Stated | 1, 2, 4 | 0, 0, 26 |

A check now has 400 pings. It keeps to 200 while a member has over 64 trains running, so that a wide outage does not queue for twice as long. A flood of that many lines therefore does as well as before.
These are the unused seeds 9001 to 9100, and the mean time until 20 dead lines alert, with 5 and with 21 members:

| the limit is | flood | check | seeds of 100 | a dead line alerts after |
| --- | --- | --- | --- | --- |
| Measured | 25 | 200 pings | 16 | 26 s, 63 s |
| Measured | 25 | **400 pings** | 0 | 36 s, 72 s |
| Stated | 4 | **None** | 27 | 43 s, 175 s |
| Stated | 4 | 400 pings | 0 | 31 s, 60 s |

The known issue stays: 50 pings a second alerted on 11 of 20 seeds, and 100 on all.

Checks of stated limits work, and even find dead lines sooner. But a modem that was said to take 10 pings a second got 313 in a window, which `TestAStatedLimitIsNeverPassed` forbids. So they were not kept.

Backing off did not cure a modem that turns very strict. These are false alerts on 20 lines with 21 members, summed over five seeds:

| after two lost probes and an answer, a member | 1 answer a second | 2 |
| --- | --- | --- |
| **Goes on as it does now** | 268 | 111 |
| Puts off its volley by at least half a turn | 226 | 79 |
| Also keeps to its turns in a further silence | 220 | 74 |

The last also found partial loss and fast flapping too late for their tests.

A turn of exactly 26 s brought a member back at the same moment between two of the modem's answers, so most never got one. It is now 25.63 s.
With a stated limit and a tenfold flood, false alerts fell from 1,381 to 22. With 3 members they rose from 15 to 65.

## Checks

`simulate --seed 911 --lines 3500 --length 40m`, before and shortly before the last fixes: no false alert, and no dead line healthy after 30 s. The load rose from 0.91 to 0.93, and blind healthy lines from 0.04% to 0.14%.
`--seed 912 --lines 1500 --length 1h --faults 0 --liars timed,frame` had no alert. But beside ten such liars one member's doubt is enough, so blind healthy lines rose from 0.3% to 2%. Real collectors were not run on this network again.

## Tests that changed

| known issue's test | now |
| --- | --- |
| `RepeatedOutagesOfALimitedModemDoNotAlert` | `TestEachOfALimitedModemsRepeatedOutagesAlerts` |
| `ALimitedModemIsHealthyBetweenItsOutages` | `TestALimitedModemIsNotHealthyBetweenItsOutages` |
| `LossOnALimitedModemIsHealthyForMinutes` | `TestLossOnALimitedModemIsBlindAfterAboutAMinuteUntilItsRepair` |
| `ALimitedModemThatFlapsFastAlertsMinutesLate` | `TestALimitedModemThatFlapsFastAlertsWithinTwoMinutes` |
| `AVeryStrictModemThatIsBelievedUnlimitedCanLookDead` | `TestAVeryStrictModemWhoseLimitIsOverstatedDoesNotLookDead`, and a known issue for the swap |
| `AFloodOfPingsMakesALimitedModemLookDead` | `TestLimitAFloodedModemAlertsOnlyWhileMostMembersHearNothing`, and still a known issue |

## Three that stay known issues

Each cure that is left would make another answer wrong, so none was built. These are arguments, and not runs.

| issue | cure | why not |
| --- | --- | --- |
| A modem turns very strict | Wait longer before a silence alerts | At one answer a second, 11 members need 11 s after the burst. Every dead line would wait as long. |
| A flood | A longer or faster check | It moves the flood that is needed, and a liar chooses that. A longer one also misses short outages. |
| Liars blind healthy lines | A member in doubt probes the strictest modem twice a turn | The turns use 82% of its answers, so five such members would cause the loss that they look into. |

`simulate --seed 9701 --lines 1500 --faults 0 --liars frame` left 2.1% of healthy lines blind. `TestKnownIssueLiarsBlindHealthyLinesWithLimitedModems` gets 1.9% from the limited modems alone.
