# Winning back a calm window's cost

## The problem

The copy of each report, the anchors and the kept reasons had more than doubled what [a calm window](idle-cost.md) costs.
In a profile at full size, the largest parts did no work: Go's monitor thread had a fifth, its scheduler a tenth, and garbage collection a tenth.

## What each change gained

2,000,000 lines, 12,000 collectors of which a tenth flood, 40 readers, and five aggregators with `GOMAXPROCS=2`. Figures are for all five, from `/proc`, over two windows in the first two minutes.
Each row adds to the one above. The 32-core virtual machine had a load of 19 to 640 from other work, and a build's runs differ by up to a third. Each figure is one run.

| change | core-seconds a window | times scheduled | MB allocated |
| --- | --- | --- | --- |
| 0.4.0, for comparison | 4.5, 5.7 | 85,000 to 89,000 | 176 to 194 |
| Before | 5.8, 5.9, 7.7 | 85,000 to 109,000 | 474 to 561 |
| The aggregator sets its own timer slack, as only the systemd unit did | 4.9, 5.0 | 70,000 to 80,000 | 487 to 541 |
| The second link's ping goes with a copy | 4.3 | 32,000 | 506 |
| One goroutine reads a batch of links | 3.3 | 24,000 | 492 |
| Why a line alerted is asked through one owner first | 3.7 | 29,000 | 500 |
| A poll's answers are read into the last one's memory | 2.9 | 25,000 | 179 |
| Garbage may reach half of the live heap, for about 40 MiB more each | 2.8, 3.4 | 21,000 to 32,000 | 156 to 196 |
| Committees' anchors are committed together, and a poll goes with the Status | 2.5, 2.7 | 18,000 to 25,000 | 163 to 180 |

That is about half of 0.4.0's cost. **The target of a third is missed.** Under systemd both had the slack already, so the gain there is smaller.
Asking through one owner saves up to 5,400 frames a window by count, which the runs were too noisy to show. The machine was too busy to time the p99.

With collectors of 0.4.0, which ping on a timer, the same aggregators took 3.3.

## What the changes cost

- The second link is pinged every 20 s and not 15. But a ping now leaves with a copy, so a report lacks its copy for at most 15 s after that owner hangs, where it was up to 20.
- If the first owner hangs, a line's reason comes 0.1 s later.

## What is left

| part of a profile | share |
| --- | --- |
| Reading about 27,000 frames, mostly in the kernel and in cache misses | 23% |
| Writing about 20,000 Statuses | 18% |
| The scheduler and the monitor thread | 17% |
| The log | 9% |
| The first pass over the anchors, garbage collection, and the review for suspects | 5% to 6% each |

The first two need fewer frames, and each of those is what notices a failure.

**Real anchors are dear at first.** With a fleet that was altered to offer five levels for every line, the first pass took 12 core-seconds a window: a quarter of it to agree, and
most of the rest for garbage and the store. It lasts some minutes. The cost after it was not measured.

## Not kept

- Reviewing a committee for suspects only at its first owner would save 3%. Its scores would die with that owner, and a liar could lie in its copies unseen.
- Reading neighbouring lines' anchors in one scan. A committee's ids need not be consecutive, so it could become a scan for each line, and the package's tests timed out.
- Setting the slack on every thread by `syscall.AllThreadsSyscall`. That fails in any build with cgo, so the aggregator runs itself again.

## Running again undid a debugger's work

An outside test gives each aggregator a later clock, by patching the process under ptrace before it starts. Running again threw that patch away.
The test's reporters then lived 150 days ahead of the cluster, no report counted, and it looked as if catching up on the outage took over 200 s. The aggregators' logs showed the real date.
So an aggregator that may, such as root's, now sets the slack of its threads through `/proc`, and runs only once. In that test, run once, a fault after 3,600 hours then opened its incident within a second of its alert.
