# Doubtful evidence, weighed

**Problem.** Beside ten framers, the scoreboard's seed 52803 had [an FDP over 5%](four-false-incidents.md): 5.2% at b84e5594. Its 17.8 false lines were traced by size.

| false lines | cause | now |
| --- | --- | --- |
| 5.5 | [Two lost polls after an outage](bugs/two-lost-polls-after-an-outage-alert.md) | 0 |
| 3.6 | [A new daily cycle in a delay](bugs/cycles-steps-and-dips-confused.md), and 1.1 for a spike in a known one | About a quarter less, and a seventh |
| 2.9 | Two windows of one line with the collectors' own probes | The same. Two members alerted as a swell of the line's queue ended, and not for lost probes. It was traced no further. |
| 1.9 | [A deep dip at slow polls](bugs/cycles-steps-and-dips-confused.md) | 0 |

## Result

These are totals for a million lines, with all polls and the mix unchanged. The rules were tuned on 52803. The other seeds had not been used, and were run once.

| seed | FDP with no liars | with hiders | with framers | blind lines, no liars | missed a day, no liars |
| --- | --- | --- | --- | --- | --- |
| 52803 | 2.5% to 1.2% | 2.4% to 1.2% | 5.2% to 2.4% | 1,648 to 1,660 | 125, the same |
| 64101 | 1.4% | 1.4% | 2.0% | 1,145 | 130 |
| 64102 | 0.9% | 0.9% | 1.4% | 2,565 | 126 |
| 64103 | 1.4% | 1.4% | 1.8% | 1,552 | 142 |

On 52803 the median delay stayed at 581 s, and faults read healthy for 7.7% of their time, as before. Beside framers, blind lines went from 8,969 to 9,078. That build also had the day's changes to the probers.
The unused seeds were not run on the old build. The first ran just before a small change to a cycle's last quarter.

The rules were then [mended](bugs/fixes-of-doubtful-evidence-tested.md), and [part of the first undone](bugs/two-lost-polls-after-an-outage-alert.md). Only some rows were run again. On the unused seeds, the pinged rows beside framers gained at most 0.2 false lines.

A row's figure can rest on one incident, and one such incident beside framers adds 1% to 2%. So three seeds do not show that every seed stays under 5%.

## Time and memory

Medians of three alternate runs, on a machine that ran nothing else:

| 3,500 lines | before | after |
| --- | --- | --- |
| A window, polled each second | 30.5 ms | 31.0 ms |
| The same, in a storm | 65.1 ms | 67.3 ms |
| Polled every 10 s | 15.5 ms | 16.2 ms |
| Merging a storm's reports | 138 µs | 134 µs |
| Merging beside ten flooders | 23.1 µs | 25.3 µs |

A series takes 14 to 24 bytes more.

## Not changed

| known issue | why |
| --- | --- |
| An alert outlasts its fault by its feed's lag, and two late members' troubles add up | Blindness there [lost whole faults](one-window-for-a-late-fault.md). The cure is a report that dates its fault. Nothing new was tried. |
| A total with no telling name alerts at its first step | It has the samples of an alarm's flag, which would lose its alert. |
| A good target's first run passes for a repair | It has the samples of a replaced device, which would be blind until it is accepted. |
| A fault in the first of some untagged delays | It has the samples of a modem that begins to doze. |
| A flood of retransmissions, and the start of a quick decay | Nothing was tried. Each now has a test. |
