# Escorts and trials: more verdicts on limited modems

**Problem.** [Limited modems](probing-limited.md) left six known issues. The worst was that partial loss there never alerted, since anybody's pings can cause it.

Figures are from `audit/probing/committee`, in simulated time, with 21 members unless stated. Tuning used seed 7, the tests' seeds, and 81304 for trials. A modem "5, 20" answers 5 pings a second and saves 20.

## The rule

A modem that has run out cannot answer a ping that comes right behind one that it refused. So a member in doubt sends up to four escorts behind the probe of its turn.
A lost ping with an answered one behind it is the line's own loss, and is counted apart. The escorts' answers also clear a chance loss sooner.

| option | what happened |
| --- | --- |
| Tell that evidence from 1e-8, as on other lines | Beside ten hiders, 805 of 1,200 verdicts read healthy, since a weak p-value ends a member's doubt. It is told only as a clear fault. |
| Escorts replace the fast probes | Ten liars blinded modems "10, 5" in 15% of windows. |
| Under a stated limit, a member spends its unused share | Three variants passed the limit, by up to 5%. Escorts now get only what a committee at full speed leaves over. |
| Leave out turns with no answer | Not run. Under a large flood only the answers that were earned between two pings would be left, and they look like proof. |
| Send the escorts 60 ms later, and need two answers | Not run. It needs no order, so it would serve TCP. But it gives one sample a turn, and clears no doubt. It is the next thing to try. |

**Reordering was the wrong guess.** An escort that overtakes its probe takes the modem's last answer, which looks like proof.
These are false alerts on ten modems "1, 5", with half a foreign ping a second, a tenth of the escorts overtaking, and two of five members lying:

| guard | false alerts | 30% loss on that modem alerts after |
| --- | --- | --- |
| Each answer out of order excuses 24 losses | 859 | About 20 minutes, measured with a simpler guard |
| Each turn with two answers in order lets 4 losses count | 764 | 24 minutes |
| 30 answers in order come first | 120 | 40 to 80 minutes |
| **60 do** | 0 | Under 150 minutes |

A drained modem seldom gives two answers, so order is slow to show on it. Modems that answer 5 a second lose about two minutes by this guard.

## Before and after

`modems --seed 81302 --lines 20`, with medians:

| modem | 30% loss: first not healthy | first alert | with ten hiders | blind after the repair | a framed healthy line is blind |
| --- | --- | --- | --- | --- | --- |
| 1, 5 | 50 s, 70 s | never, not in 30 minutes | the same | 640 s, 540 s | 32%, 14% |
| 5, 20 | 50 s, 50 s | never, 700 s | never, 880 s | 640 s, 300 s | 11%, 7% |
| 10, 5 | 40 s, 40 s | never, 710 s | never, 840 s | 620 s, 300 s | 5%, 4% |

With ten hiders, up to 0.9% of the later windows read healthy, and now up to 0.3%.

`simulate --seed 81301 --lines 1500 --length 40m`:

| | healthy lines blind | false alerts | no limit: a dead line | 30% loss |
| --- | --- | --- | --- | --- |
| Honest | 0.37%, 0.18% | 0, 0 | 18.0 s, 17.7 s | 64 s, 65 s |
| `--liars hide` | 0.14%, 0.03% | 0, 0 | 19.2 s, 19.2 s | 111 s, 116 s |
| `--faults 0 --liars frame` | 1.95%, 0.94% | 0, 0 | | |
| `--stated` | 0.36%, 0.23% | 0, 0 | 17.7 s, 18.0 s | 62 s, 62 s |
| `--seats 3` | 0.11%, 0.11% | 0, 3 | 16.9 s, 16.9 s | 55 s, 55 s |

The load stayed at 0.97 probes a second. The three false alerts, of 11,348, outlasted the repairs of two lines with no limit, which get no escorts.
With hiders, the p95 for 64 flapping lines with no limit went from 78 s to 164 s, and the share found in two minutes from 95% to 94%.
The made-up network now gives pings that leave together the same delay, so the two runs' random draws differ.

Real collectors (`live --seats 3 --lines 200 --seed 81305 --warm 2m --length 6m --lasts 6m --faults 0.2`) raised no false alert of 3,461.
Three lossy lines with limits of 5 and 10 alerted within 240 s, and one with a limit of 1 had not by the end.
In a first run none did, since the lab's tunnel shuffled its answers. That shows the guard at work, and its price on any path that reorders.

## A low stated limit

Nothing may pass a stated limit, so the members try it by all going at full speed for 50 s. One that loses most of those probes, and hardly any of its next 12 turns, measures the modem instead.
These are blind or alerting verdicts of 7,200, in the hour from the 25th minute, on the tuning seed:

| stated, and real | 3 members | 7 | 21 |
| --- | --- | --- | --- |
| 12, 1 | 297, 18 | 540, 46 | 1,795, 148 |
| 10, 2 | 11, 18 | 325, 0 | 438, 0 |
| 12, 5 | 0, 0 | 0, 0 | 707, 0 |
| 2, 1 | 106, 175 | 313, 254 | 742, 598 |

Deciding at the first answer after the trial did better (25 for 148), but would send trains to lines that are only lossy. Giving up at the first loss did worse (1,053).
A wrong limit can cost more blindness than before in its first 25 minutes. The last row stays a known issue. A member that is told of a limit alone, as after a move, passes its trial whatever the modem is.

## Small floods under a stated limit

A check would pass the limit, so a majority must instead lose 41 probes between them at one ping a second. These are seeds with a false alert, of 81400 to 81439:

| members | 4 foreign pings a second | 10 | a dead line alerts after |
| --- | --- | --- | --- |
| 3 | 33, 0 | 40, 37 | 35 s, 85 s |
| 5 | 9, 1 | 40, 19 | 45 s, 95 s |

This was [undone](bugs/low-limit-misses-outages.md), since it missed outages. With 21 members it changed nothing. [Checks](probing-limited.md#floods) would be quicker and stronger, if a silent line were allowed more pings than its stated limit.

## A modem that turns very strict: another failure

Members that had got an answer went on taking the modem's few others. So one whose silence ended was made to yield for 15 s, with no fast probe or volley.
Over three seeds, false alerts went from 170 to 147 on "1, 5", from 69 to 19 on "2, 5", and from 0 to 3 on "5, 5". The eleventh member's answer comes just as the ninth probe is lost. It was not kept.

## Limits

A queue that empties only between a member's probes, and a committee that loses only its path to its lines, each give the same input as a fault that must alert. Their tests now build both worlds.
A reference address does not help the second, since a filter on the lines' addresses leaves it answering.
