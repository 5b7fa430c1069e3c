# Slow disks, failover, and what the log's shortcuts gain

All figures have five voters and 30 ms of round trip. The benchmarks ran on a shared machine with two to three times more work than cores, so their tails are rough.

## A slow disk held up its replica's readers

Raft applied an entry only once the replica's own disk had synced it. Readers spread over all replicas, so the slowest disk set the p99.
Handing over sooner would help only the leader, and would make elections of a noisy disk. So entries that only extend the log now join it when the store has buffered them.
The log and the state share one write-ahead log, so a crash cannot keep the result and lose the entry. Acknowledgements, votes and the recovery polls still wait for the sync.

| `BenchmarkWindow`, 40 sets, one disk with 150 ms syncs | before: median, p90, p99 | after |
| --- | --- | --- |
| The leader's | 34, 152, 157 ms | 34, 36, 40 ms |
| A follower's | 35, 169, 174 ms | 35, 38, 41 ms |

The same change dropped Pebble's `ApplyNoSyncWait`. A batch is committed without a sync, and an empty record is synced behind it. With sound disks the median was 34 ms before and after.
Sets of 4 MiB caused no election in 40, before or after.

## The shortcuts

| `BenchmarkWindow/1KB`, 300 sets | median | with 1% loss: p90, p99 |
| --- | --- | --- |
| As shipped | 34 ms | 37, 43 ms |
| Without receipts | 50 ms | 53, 65 ms |
| Without the spare copy of small entries | 34 ms | 39, 91 ms |

Receipts save one of a window's five trips, so they stay. The spare copy stays too: it halves the p99 under loss, and the worst read was 86 ms against 251.

`survey.go` is not about speed. It decides when a damaged disk may be given up. With two of five voters down and a corrupt block on a third, 10 of 10 commands
committed. When the disk was given up at once, none did. It stays.

## Failover

| next commit after the leader fails amid a command, `BenchmarkBusyFailover`, median of 30 | kill | freeze |
| --- | --- | --- |
| 500 ms of silence | 162 ms | 637 ms |
| 350 ms | 156 ms | 496 ms |

That includes the command's own round trip. In simulated time, a new leader served 435 ms after a freeze. The price is that a leader which stalls for 250 to 350 ms is replaced, where it took 400 to 500.
Stalls of 370 ms were once seen at ten times the full size ([false-elections.md](false-elections.md)). We did not run that again. A timeout that learns from recent gaps was not built: one lost heartbeat would slow the next failover.

A voter that deferred to a better candidate waited 150 to 300 ms, even if that one then failed. With 50 to 100 ms, the worst of 200 kills fell from 304 to 123 ms. The worst of 200 freezes rose from 452 to 479 ms.

On separate machines at full size, a killed leader's connections took 0.4 s to close, since the kernel first closed 7,200 others. So every failure went by the timeout, and readers waited 0.53 to 0.56 s.
A shorter timeout all the time would triple the heartbeats. So the leader hurries only around a close.

| simulated, the leader frozen at the close, until a reader has the set; 60 each | median | worst |
| --- | --- | --- |
| 350 ms of silence | 446 ms | 495 ms |
| 200 ms while the leader is busy | 336 ms | 349 ms |
| ... and the winner may propose before its empty entry commits | 336 ms | 348 ms |
| ... and voters send their views with their votes | 301 ms | 314 ms |

We expected a round trip from the third row alone. But holders sent their views only on hearing from the new leader, which took just as long. Raft also holds back a new leader's
entries until each peer has answered the first, so those are now sent regardless. A busy leader that stalls for 170 ms is now replaced; simulated time cannot show how often that happens.

## Idling

Five idle voters take 22 ms of processor time a second. We guessed that followers' timers and the echo were a good part of it, and had followers wake only for heartbeats.
That gave 22 ms against 21, so we took it out. The cost seems to be in the messages, and fewer heartbeats would slow the failover.
