# One answer in every form

**Problem.** The same line got different answers by how it was sent. A nightly dip alerted under its MIB's name and not under a guessed one. A decay was found at a poll in 10 s and missed at one in 2 s. A collapse was missed in whole numbers, or under a name with no unit.

**Method.** `forms_test.go` tells each story under many names, units, decimals and paces, and wants one answer. Printed as a table, it showed which form broke which story. The scoreboard then weighed the changes.

## Causes, and what each change did

| cause | change | seen in |
| --- | --- | --- |
| A profile's tolerance was taken for an operator's, which turns off cycles. | It judges only steps. Slow moves are measured in the default 2 dB, so a decay alerts at the same depth under any name. | Each night of a 7 dB dip alerted under every profile's name for DSL, cable and fibre, and then none did. |
| Slow noise is measured over five values, so quick polls made any wander look like a random walk. That turned off the leash and the tether. | Both hold on a walk too. Lines that are still near their homes after 360 windows are on no walk. | A decay of 8 dB at polls of 2 s. |
| Any moving whole number could be a count of calls. | It is none if it is negative, or most lines vary by far less than their square root. | Falls of 5 to 9 dB, at every pace. |
| A tenth of -100 dBm is 10 dB. | The lines' levels give a signal's unit. An unknown level that could be dBm has a tolerance of 5 at most. | The same. |
| Two tolerances of a power are 74% of it, or 5.9 dB. | Its slow moves are measured in decibels. | A decay of 8 dB in watts, at slow polls. |
| At slow polls a baseline is two hours old, so a swing looked like a step. | Two windows in a row that are off, and within the tolerance, pull it along. | A dip of 3.5 dB at polls of 5 minutes. |
| A decay taught the tails, and its baseline's jumps passed for shifts. It then stayed at about 1e-6. | Nothing is learnt from the part that a baseline does not follow. That part holds the alert too. | The alert for a decay of 6 dB began once, and no longer came and went. |
| A swing was learnt only if it took half an hour to pass its first two tolerances. | It need only have no step. | False incidents on 24 lines with a 7 dB dip of three hours, at a poll a minute: 25, then 18 with the first change, and 1 with this. |
| The way back from a dip passed for an improvement, and excused a later step to its depth. | No stage of a dip is a former level. | 2 of 48 steps of 5 dB were missed, and then none. |
| A day was counted in at most 7.5 minutes a poll. | It is counted in full. | Cable decays at polls of 15 minutes: 24 of 24 missed, and then 9. |
| At polls of 15 minutes a baseline was six hours old, and took a daily cycle for noise. | A signal's is two hours old at most. | At those polls, seed 45: 61 of 180 faults missed, and then 11. False incidents rose from 38 to 49, and blind lines by two thirds. |

## Before and after

    audit/scoreboard/compare 66aeeab5 --quick --seed 46 --polls 10s,1m,5m,15m '^dsl|^cable|^light-(step|dec)|^delay'

The seed was new. The figures are for each million lines, and only of these kinds.

| | before | after | with liars who hide, before | after |
| --- | --- | --- | --- | --- |
| False incidents a day | 74,826 | 2,276 | 70,020 | 1,757 |
| Missed faults a day | 68 | 35 | 76 | 39 |
| Healthy lines that are blind | 353 | 338 | 353 | 338 |
| Median delay | 6,341 s | 6,198 s | 6,516 s | 6,286 s |

The price is in quick decays under a profile's name. One of 8 dB in an hour alerts 8 to 21 minutes later at polls of up to 5 minutes, and 2 of 96 were missed against none.
Of the false incidents that remain, 1,879 are at polls of 15 minutes, where a quick dip looks like steps. Nearly all the rest are swings of delays.

On 1,403 cases of `audit/trial` with gauges, 378 failed against 383, in a run from before the last few changes. One window of a lone processor's load was newly false, and not with three other seeds.
The trial also showed that RSRP's handovers of 3 dB alert at a tolerance of 2 or 3, so its profile has 4. `lab/detectors calibrate --lines 1000 --seed 5252` is valid for all 44 noises, with one bad direction or both.

## What failed

| attempt | result |
| --- | --- |
| Judge a count by its noise against its present level | Counts that wake in the morning alerted, since the noise lags. Its least level is used. |
| Follow quickly on any trip from home | It began too late for a dip of an hour, and left a noisy gauge's evenings blind. |
| Decide afresh in each window that most lines are at home | On a small collector the finding flickered, and each lapse stretched the tether for good. |
| Hold any alert while the baseline is at its tether | A line that had drifted there alerted on after a step's repair. |
| Learn any trip that has no step | The last quarter of a deep swing replaced the swing. |

**A wrong guess.** That the decay at quick polls was hidden by its noise's bound. The bound was near its tolerance, and the rules on decays were off altogether.

## Trades

| trade | decision |
| --- | --- |
| A cycle that begins on a later day, against a decay | The decay wins. Making both wait saves 13 false incidents a day, and misses 41 more faults (seed 41, `'decay\|cycle-begins'`). |
| A delay's known swing, against a decay at the same hours | The swing is followed, for as long as it could have been blind. No decay of a delay was missed. |
| A delay repaired in a move of its size, against a fault on every line | Both are blind, unless other collectors still find the fault. The scoreboard has no moves, and neither world is the likelier. |
