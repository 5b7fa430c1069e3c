# Four false incidents

**Problem.** Beside ten framers, the scoreboard's seed 31413 had [an FDP of 7.7%](one-budget-of-answers.md). It still had at ffb12e4d. Four incidents stood for 19 of its 27 false lines.

They had two causes, so there are two rules:

| incidents | cause | rule |
| --- | --- | --- |
| Two of `ping-dead` | [One lost poll brought back a repaired outage](bugs/chance-loss-after-a-polled-outage.md). Beside framers, one member of eleven is enough. | That takes two losses. |
| Two of `dsl-decay-day`, on one line | [A smooth dip of 14 dB was taken for a step](bugs/deep-dip-alerts-on-its-second-night.md), and alerted for a second night. Liars had no part in it. | The smoothed level may lag a deep swing by more. |

## Result

These are totals for a million lines, at ffb12e4d and with both rules. The mix is unchanged. The seeds 52801 to 52803 had not been used. Probed rows were run only with the rules, which do not reach them.

| seed | FDP with no liars | with hiders | with framers | blind lines, no liars | missed a day, no liars |
| --- | --- | --- | --- | --- | --- |
| 31413 | | | 7.7% to 2.6% | | |
| 52801 | 1.7%, the same | 1.6%, the same | 2.1%, the same | 1,549, the same | 149, the same |
| 52802 | 3.0%, the same | 3.0%, the same | 3.4%, the same | 1,382, the same | 129, the same |
| 52803 | 5.9% to 2.9% | 5.9% to 2.8% | 10.6% to **5.6%** | 1,635 to 1,646 | 125, the same |

**One seed still misses 5%.** Of its 19.2 false lines, 5.5 are one incident in which a member lost two of its first six polls after a repair. That is `TestKnownIssueTwoLostPollsSoonAfterAnOutageAlert`. Another 2.8 are two windows of one `probe-loss` line, which were not traced, and 1.4 are the price below.

The scoreboard weighs an incident that begins over 2 minutes after a repair by lines, though it comes with faults. Its pinged lines have some 25 times a network's faults, so it overstates such incidents as much. The scoring was left as it is.

## The price

Each row has 50 faults of pinged lines, on the seed 7001:

| 60% loss | median delay | time that reads healthy |
| --- | --- | --- |
| Polled each minute | 701 to 714 s | The same |
| Every 5 minutes | 3,485 to 3,579 s | The same |
| The same, beside hiders | 5,333 to 5,395 s | 50% to 56% |

No more faults were missed, and dead lines are found as soon.

At first the lag also excused a step's second poll, so a step near a learnt dip was only blind, and its line alerted in the dip. The table has that version. The lag now counts only until a first jump, and those 1.4 false lines are gone. Only the margins' rows at 5 minutes were run again.

## What failed

| option | why it lost |
| --- | --- |
| Hold each poll of 5 minutes against the last, as slower ones are | It cured those polls alone. Dips of 15 dB still alerted twice at 10 s, a minute and two. |
| Let an outage's evidence fade at its first answer | Not built: what a repair keeps, and one loss, still give p = 2e-6. |
