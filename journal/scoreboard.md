# One scoreboard for the collector's test

**Problem.** At least a dozen known issues were the price of an earlier fix. Each side of a trade had a test, and nothing weighed the two.
The probing lab also excused any alert for 2 minutes after a repair, and the trial used made-up names that no profile knew.

**Choice.** [The scoreboard](../audit/scoreboard/README.md) plays the trial's stories under real names, and the probing lab's committees, and scales both to a million lines.
It calls the test in its own process. Members that share a poller share one test, so three days of a committee take seconds. Another commit is scored by laying today's stories over it.

**Wrong guesses.** Alerts that outlast a repair were at first scaled by lines. The runs have hundreds of times as many faults as a network, so that overstated them as much. They are now scaled by faults.
An alert that came back after a blind stretch was counted as a new incident, though blindness keeps the old one open.

## Results

`audit/scoreboard/compare 66aeeab5 --seed 102`, at 2d659c54. No change had been tuned on that seed. Each build took about 31 core-minutes. Each cell gives the release, and then that commit, for a million lines.

| liars | false incidents a day | false lines | blind lines | missed faults a day | delay | faults' time that reads healthy |
| --- | --- | --- | --- | --- | --- | --- |
| None | 84,496 to 4,807 | 2,974 to 180 | 2,508 to 3,216 | 191 to 183 | 558 to 551 s | 8.9% to 8.5% |
| Hide | 86,120 to 1,549 | 2,840 to 112 | 2,105 to 3,159 | 257 to 217 | 561 to 559 s | 11.8% to 11.9% |
| Frame | 104,417 to 23,999 | 3,966 to 1,216 | 9,653 to 10,439 | 160 to 148 | 535 to 530 s | 6.8% to 6.4% |

With no liars:

| kinds | false incidents a day | false lines | blind lines | missed faults a day | faults' time that reads healthy |
| --- | --- | --- | --- | --- | --- |
| Links | 20 to 0 | 35 to 0 | 99 to 100 | 24 to 24 | 3% to 3% |
| DSL margins | 66,866 to 1,120 | 1,407 to 21 | 205 to 149 | 25 to 28 | 26% to 23% |
| Cable signals | 12,543 to 0 | 495 to 0 | 59 to 4.9 | 43 to 29 | 31% to 28% |
| Light | 7.0 to 0 | 19 to 0 | 0 to 19 | 0 to 0 | 5% to 5% |
| Polled delays | 970 to 502 | 193 to 93 | 100 to 128 | 0 to 0 | 6% to 6% |
| Errors | 25 to 25 | 0.1 to 0 | 291 to 328 | 1.8 to 1.2 | 9% to 8% |
| Totals | 67 to 0.7 | 8.1 to 0.1 | 0 to 0.1 | 0 to 0 | 1% to 0% |
| Traffic | 1,081 to 0 | 746 to 0 | 0.9 to 850 | 0.7 to 0.9 | 20% to 10% |
| Pollers' pings | 0 to 0 | 0.4 to 0.1 | 148 to 29 | 35 to 38 | 35% to 31% |
| Own probes | 1.4 to 1.4 | 0.2 to 0 | 5.2 to 5.3 | 60 to 60 | 9% to 9% |
| Own probes, on modems that count over long periods | 2,915 to 3,158 | 70 to 66 | 1,599 to 1,604 | 1.5 to 1.3 | 0% to 0% |

Blind lines grew by 708. Households account for more than all of that: they used to alert.

Over 720 windows of the collectors' own probes, with no grace, the FDP of lines that lose 30% fell from 10.1% to 1.4%. It fell from 5.4% to 0.1% with liars who hide, and from 17% to 3.4% with liars who frame.

**What is worse.**

| kind | release | now |
| --- | --- | --- |
| A DSL margin loses 8 dB in an hour, polled every 5 minutes | Found in 2,016 s, and none of 72 is missed | 3,037 s, and 7 are missed |
| A margin steps by 5 dB, polled every 15 minutes | 43 of 72 are missed | 50 |
| A poller's pings lose 30%, each minute, while liars hide | None of 12 is missed | 4 are, and such faults are blind for half their time |
| A trunk among households falls to a tenth, polled each minute or sooner | It alerts | It is blind, or healthy if it had fallen in the last day |

**What is left.** The whole network's FDP fell from 91% to 37%, which is still far over 5%. Nearly all of it is of lines that do not fit the stated meaning of healthy:
delays that treble each evening or begin to (93 false lines), modems that count their answers over long periods (66), and nightly dips, mostly at polls of 15 minutes (21).
Those modems also raise two thirds of the false incidents, and nine tenths under liars who frame. That rests on 13 and 92 incidents that were seen.
The frequencies are reasoned, and only about 310 faulty lines alert at once in this mix, so the share says more about the mix than the counts do.
