# Checks within a stated limit, and tips within a minute

Two known issues on modems that limit pings are fixed here. All figures are from `audit/probing/committee`, in simulated time, with 21 members unless stated.
A modem "5, 20" answers 5 pings a second and saves 20.

## Volleys passed a stated limit

**Problem.** [Volleys](probing-volleys.md) kept to no share of the limit. Those that met failed, and came again with up to 312 pings.
The issue named limits of 12.5 to 25. A sweep showed it up to 50, and with three members too. At a limit of 25 the failures also hid faults: beside ten hiders, 30% loss was not found.

**Decision.** A volley takes at most the member's share of the limit for one turn. If the limit has no room for all members' volleys at once, which is under about 95 with 21 members,
each waits for its turn, and the member sends a fifth of its fast probes until it has paid.

So few pings cannot pass by their count, since the modem has saved up since the last turn. They pass if all are answered, or if answers come fast just after a lost ping.
Then either the modem earns them that fast, or the line itself lost the ping. Savings play no part in that, and nor does the order of pings that leave together.

These are for 16 lines whose modems answer just what is stated, and save 5, before and after (seed 99503). The load is the most in half a minute, over the limit.

| stated | 30% loss: load | median s to an alert | with ten hiders | down for 0.75 s in every 1.5: load | median s | with ten hiders |
| --- | --- | --- | --- | --- | --- | --- |
| 12.5 | 5.6, 0.88 | 70, 110 | 160, 250 | 6.5, 1.01 | 50, 90 | 90, 240 |
| 25 | 8.9, 0.85 | 120, 80 | over 480, 150 | 6.0, 0.91 | 60, 70 | 270, 120 |
| 50 | 1.5, 0.59 | 60, 80 | 110, 110 | 2.1, 0.63 | 50, 50 | 80, 70 |
| 100 | 0.49, 0.34 | 60, 60 | 110, 110 | 0.91, 0.41 | 40, 30 | 60, 50 |

The bound is tested and not proved. Ten seconds can have 1.4 times the limit. And of 400 lines that lost 80% or 90%, at limits of 12.5 and 20, one passed its limit in some half minute.
Enough failed volleys still have a member measure the modem.

The price is paid at the lowest limits. At 12.5, outages of 15 s in every 30 alert after 140 s, and not 50. Beside ten hiders, a line with 30% loss alerts in 7% of its first eight minutes, and not 31%. It is blind between those alerts.
Beside ten hiders, a line with such outages reads healthy in 6% to 8% of its later windows at limits of 20 to 1,000. It was 5% to 7%, and 44% at a limit of 25.

For limits that are stated too high, a grid had 7 and 21 members, limits of 12.5 to 100, and modems "1, 5", "5, 20", "10, 5" and "10, 20", there from the start or swapped in. Each line lost every ping for 4 s.
False alerts fell from 827 to 676, and beside ten framers from 8,967 to 8,905. Nearly all that are left without liars are the known issue of a modem that turns very strict. Blind verdicts rose from 3,039 to 3,330.
That seed also chose the last rule for failed volleys. On the unused seed 123400, false alerts fell from 872 to 665, and from 8,993 to 8,538 beside framers. Blind verdicts rose from 3,070 to 3,467.
The greatest load there fell from 9.0 times the limit to 1.03, at 12.5, and to 0.89 at 25 and over.

The scoreboard states no limits and has no ports. Its probed rows did not change with any of this page's changes (seed 94411).
Three real collectors (`live --stated --seats 3 --lines 150 --seed 8123 --warm 1m --length 3m --lasts 3m --faults 0.1`) raised no false alert of 547, and found 30% loss after 57 s. That network has no limits of 12.5 to 100.

| option | why it lost |
| --- | --- |
| Cut the volley, and scale the answers that it needs | Heavy loss failed it so often that members measured the modem, at up to 4.5 times its limit. 80% loss took up to 260 s. |
| Keep the count of answers as a way to pass | A modem "5, 20", stated as 12.5, had 343 false alerts where there had been none. It earns six answers between two turns. |
| Send it in the turn, whether or not the probe is answered | Half of a flapping line's volleys met an outage and were paid for in vain. It alerted in a third of its windows. |
| Pay by sending no fast probe at all | Beside hiders, a flapping line at a limit of 20 alerted in 20% of its windows, against 38% with one probe in five. |
| No rest before the first volley | Alerts came 20 to 30 s sooner, but a modem that turns very strict had a third more false ones. |
| Any volley with no answer counts towards measuring the modem | 19 of 100 lines that lost 90% passed a limit of 12.5. |
| None that follows a lost probe does | Beside framers, half as many false alerts again on a modem that turns very strict. |

One bug was in the first version for a few minutes. A member rested until its volley was judged, and nothing then woke it before its turn. That took a flapping line's healthy windows from 5% to 17% beside hiders, at any stated limit.

## Liars' tips filled a minute twice

**Problem.** Tips on a port brought each line up to 200 pings in a minute, and tips on the line 180 more. The issue said that a few more modems were exhausted. At 250 answers a minute it was the whole port, for good.

**Decision.** Once a line has answered three extra pings that only tips had asked for, a tip on the line brings only the probes that its minute has room for, and at least one.

These are false alerts on 48 lines in three minutes, from four minutes after the tips began, summed over the unused seeds 7701 to 7706:

| answers a minute | without ports | with ports, before | after |
| --- | --- | --- | --- |
| 220 | 1,641 | 5,154 | 1,050 |
| 250 | 458 | 5,125 | 382 |
| 280 | 203 | 1,037 | 119 |
| 300 | 70 | 277 | 69 |

What is left without ports is the known issue of modems that count over a long period.
Beside ten hiders, 30% loss on single lines of ports was found after 118, 109 and 108 s at the median, and now after 114, 109 and 107 (`simulate --per-port 48`, seeds 7711 to 7713). Of 175 such faults, four were missed before and after. On the tuning seeds it was 5 s later.

| option | why it lost |
| --- | --- |
| No tip ever takes a minute past the measured pings | No false alert at all in that table's story. But beside hiders the scoreboard missed 10 of 45 lossy lines, and none before. |
| The same, after any extra ping | Lossy lines have their ports followed, so they were found 11 s later. |
| Extra pings leave room for one tip | No gain at 220 answers a minute. |

That change moved the test of a port whose households keep switching off from 1.98 pings a second to 2.03. Another seed gave 2.02 without it. The lines' own probes take 1.5 to 1.8 there, and come on top of the extra pings.
So extra pings now take a line to 1.5 a second and not 1.9, and that story gets 1.75 to 1.96. Alone, that slowed 2% loss beside hiders from 227 s to 309 s. With 450 pings to borrow for each nat, and not 300, it took 268 s on that seed, and 224 s against 227 on an unused one.

## What stays open

| issue | what was found |
| --- | --- |
| Slight loss beside worse ports | The worse ports are not the cause. On six seeds it took 285 to 535 s without them, and 295 to 715 s with them. The cause is the 200 pings a minute. |
| Half of all pings lost under a low limit | It does alert, after 45 minutes with three members and a limit of 2. Probably most of that goes on the 60 answers that must first come in order. |
| A modem that counts over a long period | Any measurement can silence it for a minute, in front of members who know nothing of that measurement. Not tried: a cure needs them to agree on when each may measure. |
| A modem that turns very strict | At one answer a second, 11 members hear nothing for 9 s whatever they send. But they could wait longer, at the cost of every dead line, so it is a trade and no limit. |
