# From the close to the reader in five hops

This replaces [gathering.md](gathering.md). [when-to-stop.md](when-to-stop.md) has the rule for when to stop, and [storms.md](storms.md) the storms.

## The problem

On the standard network a calm window took 0.36 s. The leader pulled: a census, an order and a view, then two commits before a reader saw anything.
Every report went to three owners. We recorded 341c992 first, on the simulator whose collectors disagree (12 windows a row, 40 readers):

| case | p50 | p99 |
| --- | --- | --- |
| prompt, a tenth flooding | 0.36 s | 0.58 s |
| late liars | 10.3 s | 10.5 s |
| 1% of reports late, 1% hung | 10.4 s | 10.5 s |
| 30% lost | 10.4 s | 10.4 s |
| the leader frozen | 0.66 s | 0.78 s |
| a 100% storm | 5.5 s | 9.4 s |

The floor is five hops of 15 ms (report, view, append, acknowledgement, reader), a sixth for a reader on a follower, and the time to receive 2,400 reports.
On these virtual machines, whose network is a tunnel on their own two cores, the first report comes at about 30 ms and nine tenths by 70 to 80 ms. That makes a floor of 0.14 to 0.15 s.

All figures below are from short runs on such machines (8 to 16 windows), and one set of machines differs from the next by 20 ms or more.

## Push against pull

The release is the pull design, so the race is against it. Both rows are prompt collectors with a tenth flooding.

| | hops | p50 | the leader has ranked |
| --- | --- | --- | --- |
| pull, three copies, set served after its label (341c992) | 9 to 12 | 364 ms | not logged |
| push, one copy, the labelled record | 7 or 8 | 222 ms | 102 to 166 ms |
| push, one copy, the set | 5 or 6 | 174 ms | the same |

So serving the set from its first commit gains 48 ms by itself. The other 142 ms are the push, the single copy and the collectors' allowance for the network's delay, which we did not take apart.
Pull survives as the leader's request, for whatever was not pushed.

## One owner against three

`lab/owners/three-at-once.patch`, in commit bc73247d, makes a collector send on all its links. Aggregators need no change, since any holder of a majority delivers a view. That is also how the release's collectors
and JSON reporters are served. Both ran side by side for 16 windows, with the leader frozen for 4 s in every second window, half of the time with a follower.

| | between failures, p50 | the leader frozen, p50 (worst) | core-seconds a window, all five |
| --- | --- | --- | --- |
| one owner first | 167 ms | 381 ms (441) | 5.7 |
| three at once | 376 ms | 428 ms (482) | 17.2 |

We expected three copies to buy a quicker failover, and they did not. A standby notices a silent owner after 0.13 s and has the reports 30 ms later, which is well inside the election.
The three-copy row is worse than its steady state would be: a frozen aggregator then fails to acknowledge on all of its 7,200 links and not on 2,400, and they all reconnect.

What one owner costs: evidence and suspects' scores are on one aggregator, and go with it. And a report's second copy is the collector's own.

## Who notices a failure

The first sketch had the leader ask for a silent owner's committees. With a frozen leader that comes after the election, and adds 60 ms, or 160 with a second failure. So every aggregator sends
heartbeats to all others while a window is undecided, and a standby acts by itself. They also help with lost packets: a later heartbeat makes TCP resend a lost view within a round trip.

## Failover, step by step

| change | a frozen leader, to the reader |
| --- | --- |
| the new path, with the log's 500 ms timeout (late liars) | 0.73 to 0.96 s |
| a timeout of 350 ms (a killed or cut-off leader, mixed liars) | 0.46 to 0.53 s to the leader's own apply |
| 200 ms while a window is undecided, proposing behind the no-op, views sent with the vote (flooding liars) | 0.35 to 0.44 s |

We had thought that a killed leader is noticed at once, by its closed connections. At full size they close after 0.4 s, since the kernel first closes 7,200 collectors' sockets. So a kill costs what a freeze does.

## What failed

- After an aggregator came back, its committees were split between it and the standby, and views of 14 seats were ranked. With four flooders among them every line is undecided: 52,539 lines in one window.
  The set now waits briefly for a split committee if most of its lines would be undecided. A minority cannot arrange that alone.
- The first report of a new epoch went to the old duty's owner. The cluster simulator found it.
- We first stopped taking a window's reports once it was final. A collector that was 0.2 s late then looked silent to the suspects.
- A new leader kept the counted seats from before a quarantine that it had not yet applied. A port of the old head-start test found it.

## What it does not stop

Liars who fill an aggregator's link. `--attack repeat` sends each aggregator 20 MB at the close, which is 0.16 s of 1 Gbit/s, and honest reports queue behind it before any code of ours runs.
The JSON attacks send hundreds of megabytes. Those liars also share their simulated machines with honest collectors, so the figures in docs/performance.md overstate the cost somewhat.
