# Elections with nothing failing

## The problem

At 20,000,000 lines on 20 aggregators of 2 cores, three samples had a p99 of 0.93, 2.16 and 4.15 s, and the slow windows had elections. On slower machines the same build never settled: 74 terms in
seven minutes, windows of 3 to 7 s, and an incident tracker that never caught up.

## What we measured

A build with a probe logged how late a timer fired and how long a byte took through a pipe, and saved CPU profiles and a runtime trace at each stall.

| guess | finding |
| --- | --- |
| The leader falls silent. | Sometimes. A trace shows its heartbeats' writer waiting 370 ms behind 1,327 runnable goroutines, and another its Raft loop drafted for 334 ms of garbage collection. |
| Its timers starve. | No. In a close's rush they fire within tens of milliseconds, while the pipe takes 200 to 500 ms, and up to 1.7 s. So replicas went **deaf**: followers stood, and leaders stepped down, with the other side's messages unread in their sockets. |
| The collectors' readers are the runnable crowd. | Only in part: they wait in the kernel's list of ready sockets, not in Go's queues. A new leader had up to 1,280 questions for evidence out at once, each to all 20 aggregators, and each that timed out cost a handshake. |
| The incident tracker replays blind windows. | Yes: 7 to 14 s of a core. That outlasted a window, so the next close deposed the leader, and its successor began again. This loop made the trouble permanent. |
| (Not guessed.) | The store had allocated 5 GB in three minutes. Reads of small records loaded blocks too large for the cache; the 47 MB epoch was stored next to them. |
| (Not guessed.) | Each census, and each look at one, walked all 120,000 collectors: 0.3 core-seconds a window, on the leader, at the close. |
| (Not guessed.) | The rush made acknowledgements half a second late, so collectors pinged all their owners at 1.5 s: about 4,000 more packets to each aggregator, in every window. |

The rush itself is 18,000 packets in and as many out, and fills both cores for 0.5 to 0.6 s. The aggregator gets about a quarter of that time. The machines' tunnel and their host take the rest.

## The options

| option | verdict |
| --- | --- |
| A longer election timeout | Not tried. Stalls reached 1.7 s, and every real freeze would pay. |
| Voters own no committees | Not built. The other 15 would need 24,000 connections each, and these machines allow 20,000 files. It would also do nothing for five aggregators. |
| Our own poller for collectors' links, or a bound on their readers | Not built. A bound does not reorder the kernel's list. A second poller would, but only on Linux. |
| Count silence only while the process keeps up with its sockets | Chosen. It costs a failover time only while the survivors are overloaded. |
| Send the second and third copies of a report later | Not built. It would cut the rush to a third, but copies that come after the decision are refused, so evidence and suspects would rest on one owner. |

With it went the causes of the load. Each stream has tables of its own. The tracker is far cheaper, and pauses while a window is gathered. Evidence is asked of five owners first, and its index is a third of the size.
Attendance is taken twice a second, and a large cluster's pings wait a second longer, without changing when a silent owner is given up.

## The result

| build | elections, from the start | latency |
| --- | --- | --- |
| Before | 74 terms in 7 minutes | 1.3 to 7.5 s, in 14 windows |
| Deafness, the store, evidence and the tracker's pause | 0 in 6 minutes | 1.0 to 1.9 s, in 20 windows |
| All of it | 0 in 12 minutes | p50 1.10 s and p99 1.63 s, in 60 windows |

We changed several things at once, so we cannot say whether the first alone would have been enough. [performance.md](../docs/performance.md) has the current figures.
