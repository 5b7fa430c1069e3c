# Trips between a set's proposal and its reader

## The problem

With 30 ms of round trip, a follower applied a window's label 83 ms after its set was proposed. That is five one-way trips: the set out and back, the
label out and back, and the news of the commit. No tick, read index or serial sync was on that path. With 1% loss the p99 was 281 ms: the last
packet of a burst has none behind it, so TCP waits out its timeout.

The kernel here has no `netem`, so `BenchmarkWindow` delays writes itself, and a lost write holds up its connection for 230 ms. It does not show how real TCP behaves.

## The options

| option | trips | verdict |
| --- | --- | --- |
| Propose the label with the set | 2 | No. A later leader can commit both after the deadline, and `published` would be false. |
| Followers refuse a set that comes late | 2 | No. A new leader that finds it on a minority cannot tell whether a majority had it in time. |
| Voters tell every member what they have stored | 4 | Shipped. |
| Send small entries on both connections | the same | Shipped. |

| 300 windows, four followers each | before: median, p99 | after |
| --- | --- | --- |
| 30 ms | 83, 91 ms | 67, 76 ms |
| 30 ms and 1% loss | 83, 281 ms | 66, 71 ms |

Two later runs, on a machine with several times more work than cores, gave the same medians, and p99s of 92 and 170 ms without loss, and 75 and 182 ms with it.

Receipts let a follower show an entry before the leader knows it to be committed, so Raft's read index is no longer enough. With it, 11 of 2,000
schedules went backwards on a follower and 31 on the leader. No schedule noticed a receipt counted for an earlier term's entry, or past a change of members, so
those rules have scripted tests.

## Failover

After a kill the voters waited 20 ms, so that all had seen the connection close, and then stood 50 ms apart. Now the first stands at once, and a request that
comes too early is kept until the connection closes. The stagger is 30 ms, and a voter defers once to a better candidate.

| `BenchmarkBusyFailover`, 100 kills each, side by side | before: median, worst | after |
| --- | --- | --- |
| Loopback | 33, 186 ms | 19, 52 ms |
| 30 ms | 171, 220 ms | 156, 366 ms |
| 30 ms and 1% loss | 173, 404 ms | 158, 600 ms |

The machine was overloaded several times over, and the worst cases vary from run to run: 478 ms before and 690 ms after, in others. In the one slow case that we traced, the
killed replica took 130 ms to close its connections. We saw one split vote in about 800 kills after the change, and none in 390 before.

We considered having all stand at once and letting the best win. On a local network the requests would race within their own jitter, and a split costs 300 ms.

A frozen leader still costs its 500 ms of silence. A shorter wait would be within what a lost heartbeat or a busy two-core leader can cause.

## A head start

On real machines a frozen leader's window took 0.9 to 1.0 s. The new leader's timeline showed where: 500 ms of silence, 95 ms to be elected, 170 ms to gather, and 70 ms to commit. Gathering needs no authority,
so a candidate now starts on it with its pre-vote. It no longer dwells on the old leader's census, and voters keep four connections warm to each member.

| full size, `--source p-values --attack mixed`, 30 ms of round trip | before (4 freezes) | after (11) |
| --- | --- | --- |
| From leading until the set is ranked | 166 to 178 ms | 0 ms in seven of the eight that we read, and 87 ms |
| From the close to the last of 40 readers | 911 to 1,009 ms | 676 to 1,086 ms, median 754 |

In two of the three that took over 820 ms, the leader had the window by 775 ms, and one reader was 300 ms behind, as a lost packet would make it.

A candidate may be in a minority, so it must neither reach a cutoff, nor count collectors as gone, nor extend the cluster's streak. We considered starting at 250 ms of silence, which would gain
nothing more, since the election is now the longer of the two. A timeout of 400 ms would gain 100 ms; we did not try it, having seen a busy leader's heartbeats wait 370 ms.
