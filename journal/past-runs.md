# Past runs

These stood in the manual while they were the latest. [The published figures](figures.md) names the builds of the runs on separate machines.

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

## Runs of 0.3.0

The sections from here to "More lines" are of 0.3.0, or of builds shortly before it, when reports had no second copy.
[Performance](../docs/performance.md) defines latency and full size. Every published window was checked against the planted truth. None was deferred, except where it says so.
**The standard network** is separate machines with 30 ms of round trip and 0.1% loss on every path, and 1 Gbit/s for each aggregator.

## The floor

| on the standard network | calm | a storm on every line |
| --- | --- | --- |
| Five hops, or six for a reader on a follower | 75 to 90 ms | 90 to 120 ms |
| Taking 2,400 reports | 25 ms of two cores | 150 ms for 18 MB |
| Merging and ranking | 2 ms | 40 ms |
| Sending the set to four followers and eight readers | | 200 ms for 24 MB |
| In all | about 0.11 s | about 0.5 s |

The test machines are virtual, and their network is a tunnel that runs on their own cores. Nine tenths of a calm window's reports take 70 to 80 ms to arrive there, which raises its floor to about 0.15 s.
One set of machines differs from the next: calm medians ran from 0.16 to 0.21 s.

## Full size on the standard network

Each row is one run of 100 windows on machines of its own. The collectors ran on six machines of 4 cores, and the readers on four. [The simulator's README](../internal/sim/README.md) explains the commands.

    quorvet fleet cluster --part I/6 --source p-values FLAGS
    quorvet score cluster --source p-values --readers 10 --windows 100 --json FLAGS

| case | flags | p50 | p99 | target p99 | undecided lines a window | weak faults kept | late alerts, p50 and p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All prompt | `--attack flood --lagging 0 --hung 0 --bad-uplinks 0` | 0.19 s | 0.39 s | 0.25 s | 0.03 | 100% | one, 0.47 s |
| The worst attack on the rule | `--attack linger --late-committees 0.002` | 0.44 s | 0.52 s | 0.35 s | 2,558 | 98.7% | 0.09, 0.16 s |
| 1% late, 1% hung | `--stragglers 0.01 --hung 0.01` | 0.42 s | 0.51 s | 0.7 s | 1.6 | 98.2% | 0.12, 0.18 s |
| 10% lost in every third window | `--attack linger --lose 0.1 --lose-silently --lose-every 3` | 0.26 s | 0.36 s | 1 s | 247 | 96.9% | 0.10, 0.19 s |
| 30% lost | the same, with `--lose 0.3` | 0.34 s | 0.84 s | 1 s | 80,834 | 98.2% | 0.10, 0.26 s |
| The leader killed | | 0.40 s | 0.51 s | 0.5 s | 36 | 98.8% | 0.13, 0.69 s |
| The leader frozen | | 0.38 s | 0.46 s | 0.7 s | 1.1 | 99.4% | 0.09, 10 s |
| The leader cut off | | 0.39 s | 0.46 s | 0.7 s | 3,644 | 98.4% | 0.62, 0.85 s |
| One aggregator slow in CPU, disk, then network | | 0.21 s | 0.58 s | 0.7 s | 36 | 99.5% | 0.09, 0.71 s |

- The leader failed 33 times in each of its rows, within 70 ms of a close, half of the time with a follower. Those rows' p50 and p99 are of the windows with a failure.
  The window after a cut took up to 0.57 s, while collectors moved back.
- The slow aggregator shared its cores with ten busy loops (p99 0.33 s), had 20 disk operations a second (0.24 s), or had 100 ms of delay and 100 Mbit/s (0.59 s). It was the leader, or for some of the busy loops a follower.
- No clear fault was lost, and at least 99.8% of those with prompt reports were in their window's own set. The mean false discovery proportion (FDP) was at most 0.23%. There was no election without a failure.
- Blind lines were the undecided ones. "Weak faults kept" is of those that waiting to the cutoff would find. A late alert's time runs from the report that made it clear to the reader.
- The labelled record's p99 was 0.03 to 0.14 s after the set's. In the rows with failures, 12 to 22 late lists said that they were incomplete.

### Liars who fill the link

These are runs of 8 windows, from before the last changes to the path. The liars shared their machines with honest collectors, and sent more than an aggregator's link carries in the time. None caused an election or lost a clear fault.

| `--attack` | p50 | p99 |
| --- | --- | --- |
| `connect` | 0.36 s | 0.46 s |
| `repeat` | 0.43 s | 0.46 s |
| `json` | 0.44 s | 0.55 s |
| `bigjson` | 0.62 s | 0.66 s |
| `json-burst` | 0.35 s | 0.69 s |

### Storms, and ten times the lines

These are runs of 90 windows. A storm's p-values run from 1e-4 to 1e-15 (`--storm-varied`), and its rows give the storms' windows alone.

| case | p50 | p99 | target p99 | most memory |
| --- | --- | --- | --- | --- |
| Every line, 23 storms | 0.77 s | 1.24 s | 1 s | 629 MiB |
| Every line, with the leader killed or frozen, 30 storms; to the slowest reader | 1.41 s | 1.76 s | 1.5 s | |
| A scattered half, 23 storms | 0.64 s | 0.89 s | | 606 MiB |
| The same, for one more reader of the JSON record | | 1.56 s | | |
| 20,000,000 lines under `linger`, between failures | 0.35 s | 1.01 s | 0.4 s | 1,548 MiB |
| The same, in the 30 windows in which the leader failed | 0.51 s | 0.77 s | 0.9 s | |

Every alert was kept through the failures.

## With the real test

12,000 collector processes each tested their own samples, which came in real time (`--source metrics --live --per-process 1 --attack linger`). The leader was killed or frozen in every seventh window.
Times are to the slowest reader of each window.

| | 50 machines of 4 cores | 720 machines of 1 core |
| --- | --- | --- |
| Windows published | 200 of 200 | 54 of 66 |
| Collectors lost | A tenth, in every 25th window | A tenth of the machines, for good |
| Calm windows: median, and p99 or the worst | 0.33 s, 0.48 s | 0.41 s, 0.52 s |
| With a leader failure: median and worst | 0.46 s, 0.67 s | 0.52 s, 0.68 s |
| A storm on every line | 1.24 to 1.89 s | 1.23 s, and 2.52 s with the leader killed |
| Mean FDP of the published windows | 2.0% | 1.8% |
| Clear faults missed in them | 44 in calm windows, and 0.14% of each storm | None. 84% of all planted faults were found in calm windows. |
| Most memory | 571 MiB | 621 MiB |

On the 720 machines, one aggregator stayed down after a power cut, and then two more were killed. The majority was back after 110 s.
That deferred twelve windows, and the next two took 4.9 and 1.9 s; the calm row leaves those out. [In five of the twelve](../journal/figures.md#the-outage-that-we-did-not-plan), up to half of the lines were undecided, and left to late alerts.
All five replicas agreed afterwards. The collector's test has changed since both runs.

## More lines

These are single runs of 4 windows on one machine of 32 cores, with 12,000 collectors.

| `--lines` | p99 | core-seconds a window | most memory | from the start until every collector is linked |
| --- | --- | --- | --- | --- |
| 2,000,000 | 0.10 s | 1.9 | 221 MiB | 2.2 s |
| 20,000,000 | 0.16 s | 5.5 | 1.4 GiB | 15 s |
| 50,000,000 | 0.25 s | 6.6 | 3.7 GiB | 43 s, and one window deferred |
| 100,000,000 | 1.04 s, then 0.31 to 0.37 s | 22 | 11 GiB | 73 s, and six windows deferred |

The start and the memory give way before the latency does. 120,000 collectors need 20 aggregators at 20,000 open files each. That size has not been timed.

## A year of history

This was measured on 0.2.0, and not since. `CGO_ENABLED=0 go run ./lab/history` writes 3,153,600 windows of 100 alerts on average.

| | |
| --- | --- |
| A replica restarts and serves | 2.7 s |
| Any window is read, with a warm page cache | 3.7 ms at worst |
| Bytes stored for each alert | 3.73 |
| An emptied replica catches up, 1.2 GB | 6.7 s |
| `verify`, five replicas | 1.8 s |

## Single figures

These left the manual because they were not measured again.

- After an outage in a storm, a starved aggregator needed [a seventh more memory](storm-return.md#full-size) than the manual allows.
- A corrupt block held [about 300 calm windows](corrupt-blocks.md).
- Where many lines have glitches, a large fault was clear after four to ten polls.
- A flood of [4 to 15 times its limit](probing-limited.md#floods) made a modem look dead.

## The log

These are from `go test ./internal/raftlog -run '^$' -bench 'Window|Year'`, on 4 cores of a busy virtual machine:

| | median |
| --- | --- |
| Commit 1 KiB on five voters, with a round trip of 30 ms | 34 ms |
| The same, with one disk that takes 150 ms to sync | 35 ms |
| Commit 4 MiB | 99 ms |
| With a year of history (927 MiB): restart one replica; back up; fill an empty replica | 0.08 s; 12 s; 6.0 s |

## Delivering a set

[lab/delivery/network](../lab/delivery/network/doc.go) times a set from its commit until 40 readers have decoded it, on 8 cores of a busy virtual machine.
The network has a round trip of 30 ms, 0.1% loss and 1 Gbit/s.

| set | median | 99th percentile |
| --- | --- | --- |
| 6,000 alerts | 20 ms | 29 ms |
| 2,000,000 alerts | 0.22 s | 0.30 to 0.43 s |
| The same, with packets of 1,500 bytes | 0.39 to 0.68 s | 0.53 to 1.2 s |
| 2,000,000 alerts, as JSON | 1.8 s | 3.0 s |

## Large files

From `scripts/measure-files`, on two cores of a shared virtual machine. These are of 0.3.0. Since then `decide` has become about a third slower.

| command | input | time | memory |
| --- | --- | --- | --- |
| `init` | 2,000,000 lines | 6 s | 220 MiB |
| `decide` | 42 million rows | 19 s | 605 MiB |
| `detect`, `backtest` | 20 million samples | 19 to 33 s | 84 MiB |

## A collector's cost

One collector with 3,500 lines, each polled once a second, by `go run ./lab/probing cost SOURCE --floor`. These are single runs on a busy 32-core virtual machine. The floors and the last row are from before 0.3.0, and the rest from before 0.4.0.
The floor is a program that only sends the same pings, or only receives the same bytes.

| source | CPU, of one core | its floor | memory |
| --- | --- | --- | --- |
| `icmp` | 7.6% | 5.6% | 48 MiB |
| `tcp` | 31% | | 50 MiB |
| `influx`, 5 metrics a line | 1.6% | 0.05% | 68 MiB |
| `remote-write`, 5 metrics a line, in the shipped batches of 10,000 | 2.0% | 0.16% | 70 MiB |
| The same with `--batch 2000`, or `500` | 2.0%, or 2.8% | | 69 MiB |
| `prometheus --every 10s`: Prometheus and blackbox themselves, at a tenth of the rate | 97% | | 594 MiB |

The targets are in a network namespace, so the figures for probing include the kernel's work in answering for them.

A collector uses at most two cores, unless `GOMAXPROCS` is set. It does most of its testing shortly before a close, so that the report leaves at once.
`scripts/measure-close` measures that.

## Before the links were made cheaper

An idle virtual machine of 32 cores ran a build between 0.4.0 and [that work](wake-ups.md). One window in four was a storm on a fifth of the lines.

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin \
      --attack flood --windows 4 --seed 60733 --storm-every 4 --storm-varied

| run | p50 | p99 | aggregators' core-seconds a window | most memory |
| --- | --- | --- | --- | --- |
| 1 | 142 ms | 292 ms | 5.6 | 420 MiB |
| 2 | 140 ms | 293 ms | 6.4 | 443 MiB |
| 3 | 120 ms | 289 ms | 6.0 | 405 MiB |

0.4.0 ran in turn with these. It was as quick, and cost less: 4.9 to 5.9 core-seconds, and about 350 MiB.

## After the links were made cheaper

This section and the three after it are of builds shortly before [the runs on separate machines](large-size-on-machines.md).
An idle virtual machine of 32 cores ran such a build and 0.4.0 in turn, three times each:

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin \
      --attack flood --windows 6 --seed 80341

| | that build | 0.4.0 |
| --- | --- | --- |
| p50, ms | 124, 113, 114 | 126, 132, 125 |
| p99, ms | 170, 119, 117 | 168, 150, 153 |
| All aggregators' core-seconds a window | 2.8, 2.5, 2.5 | 5.5, 5.1, 4.9 |
| An aggregator's most memory, MiB | 376, 376, 356 | 362, 360, 362 |

Under systemd the gain is about 1 core-second less, since 0.4.0's unit already [saved that](wake-ups.md).
These collectors have no baselines. Agreeing on five levels a line took 12 core-seconds a window in a cluster's first minutes, and was not measured after them.

## While the inventory changes

This ran three times on the same machine, with ten times the lines:

    quorvet demo --lines 20000000 --collectors 12000 --regions 25 --window 5s --source p-values --readers 40 --aggregator-cores 3 --pin \
      --windows 7 --seed 71203 --address-changes 250 --new-lines 10000

The runs' slowest windows took 138, 179 and 164 ms. The slowest edits took about 3 s.

## The large size

This is one run on a virtual machine of 32 cores, of which about five had other work. It took 55 GiB in all. `demo` chose 24 mergers, since a process could open 20,000 files.

    quorvet demo --lines 20000000 --collectors 120000 --regions 100 --sites 3 --voters 9 --window 10s \
      --source p-values --aggregator-cores 2 --readers 40 --windows 14 --seed 80117

| | |
| --- | --- |
| Clear faults found | All 190,398 |
| Mean FDP | 0.12% |
| p50, and p99 | 0.75 s, 0.96 s |
| Core-seconds a window: the mergers, and the voters | 29, 7 |
| Most memory of a merger, and of a voter | 585 MiB, 2.4 GiB |
| From the command until all collectors were linked, 12,000 at a time | About 3.5 minutes |

One more run, on an idle machine, had storms on a million lines and lost the leader's site. It had 33 mergers, so that two sites could hold all links.
It added `--attack flood --storm-every 6 --storm-share 0.05 --kill site --kill-every 6`, with `--windows 9 --seed 80231`.

| windows | latency |
| --- | --- |
| Calm | 0.47 to 0.60 s |
| The leader's site is lost | 1.1 s |
| A storm, and one just after that loss | 0.9 s, 1.4 s |
| The window after that | 2.3 s |

The next leader also restarted while the site was down. All 2,158,171 clear faults were found. The run had 17 elections, and 2,240 blind lines a window on average.

The start needs most of the machine. With 20 cores or fewer to spare, [it did not finish](mergers.md#the-large-size-on-one-machine).

## Commands

One aggregator of 2 cores had 20,000,000 lines with IPv6 addresses, and no collectors, on a busy machine. [The journal](interface-timings.md) times the other commands.

| | time | the aggregator's most memory |
| --- | --- | --- |
| `init` | 66 s | |
| The first start | 14 s | 3.9 GiB |
| A restart | 10 to 13 s | 2.6 GiB |
| `apply` of the whole file | 45 s | 3.5 GiB |
| `backup`, or `restore` | 13 s | |

## The full size beside 0.4.0, once joining had landed

An idle machine of 32 cores ran both builds in turn:

    quorvet demo --lines 2000000 --collectors 12000 --window 10s --source p-values --readers 40 --aggregator-cores 2 --pin \
      --attack flood --windows 6 --seed 90417

| | that build | 0.4.0 |
| --- | --- | --- |
| All aggregators' core-seconds a window | 2.5, 2.5, 2.8 | 4.9, 4.2, 5.3 |
| p99, ms | 148, 137, 151 | 153, 161, 143 |
| An aggregator's most memory, MiB | 370, 362, 371 | 343, 356, 358 |

## 0.6.0 at the full size

This and the next part had simulated collectors on [separate machines](large-size-on-machines.md), and one run each.

This is 2 million lines in 25 regions, 12,000 collectors and five aggregators. Every second, 25 addresses changed.

| windows with | how many | median | p99 |
| --- | --- | --- | --- |
| All reports prompt | 48 | 0.21 s | 0.31 s |
| Liars who time their reports to make the cluster wait | 48 | 0.53 s | 0.59 s |
| Mixed attacks, between the failures below | 56 | 0.28 s | 0.50 s |
| The leader killed | 27 | 0.67 s | 1.4 s |
| A storm on every line | 14 | 1.5 s | 2.3 s |
| That storm, and the leader killed | 7 | 2.1 s | 2.5 s |

No window was deferred, and no clear fault was lost. On average, under 0.3% of a window's alerts were false.

Together the aggregators used 4.1 core-seconds for a calm window. Each took up to 545 MiB, or 850 MiB with storms.

## 0.6.0 at the large size

This is 20 million lines in 100 regions, 120,000 collectors, nine voters and 33 [mergers](../docs/guide.md#5-add-mergers). Three sites were 30, 50 and 80 ms apart. About 250 addresses changed every second.

From a cold start of everything at once, all collectors were linked in 44 s.

| windows with | how many | median | p99 |
| --- | --- | --- | --- |
| Mixed attacks | 97 | 0.57 s | 0.75 s |
| Liars who time their reports | 36 | 0.58 s | 0.72 s |
| The leader's disk slowed | 9 | 0.55 s | 0.62 s |
| A storm on a million lines | 11 | 0.91 s | 1.0 s |
| That storm, and the leader's site lost | 4 | 1.5 s | 2.0 s |
| A storm on every line | 2 | 4.4 s | 5.9 s |
| That storm, and the leader's site lost | 2 | 10 s | 13 s |
| The minute after a site was lost | 36 | 0.76 s | 5.3 s |
| A power cut of all voters for 20 s, and their return | 5 | 14 s | 25 s |

The power cut deferred two windows, whose clear faults came as late alerts. None of the run's 3.1 million clear faults was lost. On average, 0.2% of a window's alerts were false.

| | core-seconds for a calm window, in all | most memory of one, when calm | with storms and failures |
| --- | --- | --- | --- |
| Voters | 12 | 1.9 GiB | 3.6 GiB |
| Mergers | 33 | 530 MiB | 840 MiB |

At this size, voters of 2 cores are slow after an outage or a storm on every line. For a minute after either, or a start, they wait longer for a silent leader: about 1.5 s, or 0.5 s at the full size.
On one machine, three such voters [kept their leader](pauses-and-elections.md) through storms and the return from a power cut, and took up to 4.1 GiB.
