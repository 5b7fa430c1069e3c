# Runs on one machine, up to 0.4.0

These stood in the manual while they were the latest. [The published figures](figures.md) has the runs on separate machines.

## One machine, beside earlier builds

An idle 32-core machine ran everything, with the builds in turn. The earlier builds' readers fetch JSON, which is all that they have.

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin --attack flood --json FLAGS

| flags | build | p99 of each run | core-seconds a window, all five | most memory |
| --- | --- | --- | --- | --- |
| `--windows 5` | v0.1.0 | 179 ms | 4.8 | 600 MiB |
| | 341c992 | 302, 232, 190 ms | 3.8, 3.1, 3.2 | 464 MiB |
| | near 4fb5333 | 98, 97, 99 ms | 2.2, 2.1, 2.1 (target 0.9) | 255 MiB (target 220) |
| `--windows 3 --storm-every 1 --storm-share 1` | v0.1.0 | 3,128 ms | 12 | 1,312 MiB |
| | 341c992 | 3,760, 2,951, 2,094 ms | 16, 14, 12 | 1,083 MiB |
| | near 4fb5333 | 431, 425, 491 ms | 4.5, 4.9, 5.0 | 574 MiB |

One reader of the JSON record had those storms after 0.75 to 0.97 s. Reading and answering the frames alone takes about 0.7 core-seconds a window. Most of the rest is being woken.
On the virtual machines of the standard network, the five used 3.6 to 4.7 core-seconds and up to 391 MiB each.

## From 0.3.0 to 0.4.0

An idle 32-core machine ran 4fb5333 and 423938d in turn, three times each. One of each run's three windows was a storm. No clear fault was lost, and the mean FDP was at most 0.4%.

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin \
      --attack flood --windows 3 --seed 61233 --storm-every 3 --storm-varied --json

| build | p50, ms | p99, ms | aggregators' core-seconds a window | most memory, MiB |
| --- | --- | --- | --- | --- |
| 4fb5333 | 93, 94, 94 | 262, 206, 206 | 2.2, 2.3, 2.1 | 298, 307, 290 |
| 423938d | 144, 128, 132 | 238, 206, 290 | 5.1, 4.6, 6.0 | 318, 385, 341 |

With `--attack mixed --windows 5 --seed 93711`, 4fb5333 had medians of 93, 95 and 96 ms, and p99s of 255, 169 and 159 ms. d4be2cd had 131, 133 and 127 ms, and 279, 261 and 279 ms.

Each report now goes to two aggregators, which is the likely cause. The changes were not timed one by one.

With `--windows 4 --seed 77103 --kill leader --kill-every 4`, the window of the kill took 330, 209 and 156 ms at 63919c3, and 460, 251 and 454 ms at c0260f9.
That is likely one more round of requests after a failover. The medians were 168, 142 and 154 ms, and 160, 152 and 168 ms.

With both a storm in every third window and that kill, at seed 88211, ce223ae had medians of 152, 120 and 161 ms, and e0b8158 had 137, 134 and 143 ms. Their worst windows took 296, 575 and 454 ms, and 558, 584 and 406 ms.
The slow ones are kills, in a storm or not.

With `--attack mixed --windows 8 --seed 91307`, those storms and two kills, 7d1164d took 6.3, 6.8 and 7.2 core-seconds a window, and 452, 479 and 511 MiB. bdd223a took 6.4, 7.1 and 6.8, and 506, 490 and 494 MiB.

Those collectors have no baselines. Real ones at full size need over 125 GiB in either build, so these runs of 4fb5333 and 5cf24f8 have 5 collectors a line, and no liars. Each collector has its usual 3,500 lines.

    quorvet demo --lines 2000000 --collectors 2860 --per-line 5 --liars 0 --attack none --per-process 400 --window 10s \
      --readers 40 --aggregator-cores 2 --pin --windows 8 --seed 77102 --json

| build | p50, ms | p99, ms | the machine's memory, GiB | its core-seconds, with the start |
| --- | --- | --- | --- | --- |
| 4fb5333 | 94, 94, 94 | 96, 97, 96 | 55, 55, 55 | 2,091, 1,668, 1,673 |
| 5cf24f8 | 100, 96, 97 | 129, 125, 125 | 90, 90, 86 | 3,552, 3,029, 2,538 |

At a tenth of that size, with `--window 1s --windows 30 --seed 88212`, ce223ae took 688, 436 and 365 core-seconds, and 10.2, 9.6 and 9.8 GiB. ea47fc2 took 489, 380 and 448, and 9.8, 10.3 and 10.4 GiB.

The store held few anchors, since simulated collectors give none.

## 0.4.0 beside 8255f95

The manual has the command. The builds ran in turn, three times each, after the redesign of missed windows and incidents.

| build | p50, ms | p99, ms | aggregators' core-seconds a window | most memory, MiB |
| --- | --- | --- | --- | --- |
| c8c2d79 | 117, 130, 120 | 337, 168, 275 | 5.0, 4.4, 4.6 | 404, 382, 368 |
| 8255f95 | 130, 126, 409 | 272, 266, 818 | 4.6, 4.4, 6.5 | 342, 353, 331 |

In the last run the virtual machine waited 266 core-seconds for its host, and in the others about one.
