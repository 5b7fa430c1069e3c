# Quiet members

**Problem.** A healthy modem that counts its answers over a period [kept alerting](bugs/periodic-modem-alerts.md) in a small committee.
Traces of each member's probes showed a loop. Some members believe that the modem has no limit. Their fast probes and volleys use up the period's answers.
The silence that follows looks like an outage, and brings more of them.

**Decision.** Pings in a silence cost such a modem nothing, and only those sent while it answers do harm. So after two silences within 110 s, a member sends no fast probe, volley or train
while the line answers, for an hour. Four scattered losses end that, since partial loss needs those pings. It applies to members that know of no limit, in committees of up to 7.
That bound is a guess: turns are then at most 8.5 s apart. Larger committees were not tried.

## Options

Each run has 20 lines in `audit/probing/committee`, with 3, 5 and 7 members, and modems that answer 25 in 5 s, 20 or 100 in 10 s, and 60 or 120 in a minute.
After 7 to 11 minutes each line has a minute of 40% loss, as in `periodicRun`. These are the verdicts from 10 to 30 minutes after that began, of 36,000, on seed 161.

| option | false alerts | why it lost |
| --- | --- | --- |
| As before | 5,571 | |
| Go quiet, but blame the line if silences go on, and then do not try again for 10 minutes | 2,030 | Members went quiet at different times, so each blamed the line for the others' pings. The real loss also barred the next try. |
| Never blame the line. All members go quiet, and send no escorts either | 221 | Limited modems stayed blind longer, which failed `TestEscortsDoNotKeepAPeriodicModemBlind`. |
| The same, with escorts | 240 | The same. On eight seeds, such a modem had 668 blind verdicts against 312. |
| With escorts, and trains go on | 376 | More alerts in every phase. |
| With escorts, and silences may be 30 minutes apart | 220 | Little gain, and harmless bursts would quieten more lines. |
| **With escorts, and only members that know of no limit** | 282 | It leaves that modem's 312 as they were. |

The wrong guess was that quiet had to be a test with an end. It need not be, since a quiet member still follows a real outage at full speed.

## On unused seeds

| seed 7301 | before | after |
| --- | --- | --- |
| False alerts before the loss, while modems are first measured | 1,860 | 1,167 |
| From its end until 10 minutes after it began | 2,319 | 659 |
| In the next 20 minutes | 5,610 | 369 |
| Blind in those 20 minutes | 14,484 | 9,921 |

So the bug is narrower, and stays a known issue. The first silences still alert, and members that have gone quiet share a line with some that have not.

The cost is on lines that really flap. These have no limit, with 3 and with 7 members (seeds 7302 and 7303):

| | before | after |
| --- | --- | --- |
| Median seconds to an alert: dead, flapping, 30% loss | 17, 17, 56 and 18, 18, 62 | The same, within 1 s |
| Mean seconds blind after flapping is repaired | 150 and 150 | 330 and 610 |
| Alerts in windows after that repair, on 60 lines | 0 and 0 | 5 and 0 |

Loss of 30% that begins 20 minutes after flapping alerts after 70 and 80 s at the median, against 60 s on a line that never flapped. The slowest of 30 took 110 and 160 s, against 70 and 90.
A dead line and a longer delay are found as soon, at the median.

## Two more causes

A train of 62 pings got 60 of a minute's answers, and passed for a rate of 22 a second, though its closing volley heard nothing. Such a train now shows no rate, and is tried again.
And in a committee of three, a member that knew nothing of a modem followed its silence at full speed, with no check. The first trains cause just that silence, so this special case is gone.

| false alerts, seed 161 | before the loss | until 10 minutes after it began | in the next 20 |
| --- | --- | --- | --- |
| Quiet members alone | 1,153 | 571 | 282 |
| A train with a silent volley shows no rate | 1,097 | 527 | 273 |
| **And no full speed before a measurement** | 557 | 243 | 56 |
| And checks of 62 s while a modem is unmeasured or in doubt | 314 | 314 | 118 |
| The last two without the first | 571 | 532 | 263 |

The longer checks help only at first, and would delay real alerts. The rule for trains also took a fast flap for a limit, so it now needs steady answers before the silence.
On the unused seed 7401, the three counts fell from 1,121, 603 and 271 with quiet members alone to 557, 214 and 84.
A line that dies 5 s after three collectors start now alerts within 45 s, against 15. From 10 s on, none of 84 was later.

**Both were taken back.** They had been timed on single lines. On real collectors with 2,000 of 3,500 lines dying just after the start, only 400 had alerted after a minute, and the rest were blind: unmeasured modems' checks share a few trains at a time.
Before, all alerted within 30 s. A mass outage matters more than a rare modem, so the figures for quiet members alone are the ones that hold. The code is in commit 11a0061d.

## A modem that turns very strict

Two more designs were built for this [known issue](probing-limited.md#three-that-stay-known-issues), and neither was kept.
False alerts are for 60 lines and 21 members after 4 s of loss, on modems "1, 5", "1, 1" and "2, 5". The times are medians on 30 lines with no limit.

| a member | false alerts | dead | flapping | 30% loss |
| --- | --- | --- | --- | --- |
| **As it is** | 151, 134, 64 | 18 s | 18 s | 61 s |
| Keeps to its turns for one turn, after any answer to a fast probe | 92, 78, 19 | 19 s | 19 s | 102 s |
| Also probes a silence at half the pace | 7, 2, 0 | 22 s | 72 s | 121 s |

The last nearly cures a rare half minute of false alerts, but every flapping or lossy line would read healthy or blind for a minute longer.

## Floods

`TestLimitWellTimedPingsMakeALimitedModemLookDead` shows why no check can end every false alert from a flood. Somebody who takes each answer as it is earned sends only as many pings as the limit,
and every member's results then equal those of a dead line. Small floods at random times are a different matter, and stay [a known issue](probing-limited.md#floods).
