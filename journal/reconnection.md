# Twenty million lines, and a cluster that did nothing but refuse

## The problem

Full size worked at the first try, and we guessed that ten times the fleet on four times the aggregators would be slower and no more.
On 19 real 2-core aggregators with 120,000 collectors, no window was decided in over two minutes. It did not recover by itself.

## What we found, in order

| attempt | what we saw | cause | change |
| --- | --- | --- | --- |
| Full size, all reconnect | Windows took 8 s. One aggregator had refused 507,000 handshakes. | The queue held 2,048, and a refusal only brings the collector back. Handshakes that were half done queued behind new ones. | A queue of 6,000, and a separate turn for finishing. The same case then took 2.8 to 6.2 s. |
| 1 | 16,000 of 120,000 collectors heard, and elections every few seconds. | A collector that was refused dialled all 20 aggregators, each every 1 to 2 s. | It tries five at a time, and widens only while it has no link at all. |
| 2 | Links rose, then fell away. Ten million listen-queue overflows on one node. | The retries alone filled the network. The queue served clients that had already given up. | Back-off grows with the square of the cluster's size. A handshake that has waited 8 s is dropped. |
| 3 | 105,000 heard, but no leader lasted. Leaders held 5.6 GB. | For 17 overdue windows at once, the leader sorted 20 million blind lines, had committees merged that were too sparse for any verdict, and borrowed the same reports again and again. | A bitmap, no merge under a majority of reports, one loan at a time from each shard, and five windows at once. |
| 4 | The backlog of 46 windows cleared, and then most aggregators became unreachable. | They had reached their limit of 20,000 open files, and could not reach each other. | The door keeps 600 files from collectors. |

Each of these could have happened at full size, in a long enough outage or with a low enough limit.

## What we did not do

Two owners would cut the connections by a third, and give up riding out two failures at no cost.

Skipping sparse committees was itself wrong at first: one silent seat in a depleted committee then held every window to the cutoff. It now applies only to committees that are dark anyway.

A fifth attempt had all 20 aggregators and started the fleet over a minute. It connected, and its figures are in [docs/performance.md](../docs/performance.md). That
changed two things besides the code, so it does not show that a start all at once now works. On one machine it did not.

## One link first

On real machines a killed leader cost two to three times what a frozen one did. A profile showed why: in the two seconds after the close, 41% of the
survivors' CPU went on handshakes with the dead one's collectors, although they already held those collectors' reports. And the back-off of attempt 2
could outlast the cutoff. Both treat every link as equally urgent, when only a collector's first one is.

So a collector dials for a first link at once, alone, and in its order of preference. Any other link is a *spare*: the collector says so in its hello, and leaves it until the
window has had 3 s to be decided. The door serves spares last, sheds them first, and holds them through those 3 s too, for a failure that comes just before a close.
We had thought of having the door guess, from how many collectors it has. It cannot know which of them have no other link, so it would delay the wrong ones.

Everything below ran on a 32-core virtual machine whose load average was between 50 and 350, so the times are rough. Each row is one run.

| `demo` at full size, `--attack flood` | before | after |
| --- | --- | --- |
| `--kill leader --kill-every 2`: the four windows with a kill | 1.7 to 3.1 s | 0.4 to 1.0 s |
| ... handshakes' share of the CPU in the 2 s after those closes | 41% | 3% |
| `--reconnect-every 2`: core-seconds a window, with [cheaper handshakes](handshakes.md) | 39 | 17.5 to 19.8 |
| ... the slowest window | 10.8 s | 2.2 s, 2.7 s, and at a load of 280, 19 s: one was deferred |

## Waiting is cheaper than refusing

`lab/crowd` gives three aggregators the 18,000 connections each that they have at ten times full size, starts the fleet at once, and later restarts them all.
With first links first and nothing more, and a quarter of a core for each aggregator, it still collapsed: 3,343 links after 46 s. After the restart three quarters of the CPU
went on accepting and refusing, and the aggregators took over 45 s to recover each other. A refusal costs about a third of a handshake, and brings the collector back.

Now a starting aggregator leaves collectors in its queue, a handshake whose client has gone is not computed, and a spare that is turned away stays away for 4.5 s or more. A
new collector waits 20 s for its assignment, since each aggregator is then building every committee's. The simulator was changed too: its collectors had all shared one source address, and now each has its own.

| build, and the cores that the three got | 54,000 links at the start | after the restart |
| --- | --- | --- |
| now, 3.0 | a first link for all in 10 s; all links in 23 s | all in 23 s, and no line blind |
| now, 1.5 to 2.0 | 14,455 in 41 s | 45,839 in 39 s |
| before, 1.0 to 1.9 | 8,746 in 45 s | 16,838 in 43 s |
| before, 1.2 to 1.8 | 16,402 in 40 s | 9,840 in 40 s |

The design gives them 6 cores. With a quarter of that, links still only grow, but a start is no quicker than it was. We think that the cause is the queue: it
outlasts its 8 s, so each collector is accepted again and again. With 20 aggregators and 12,000 collectors, all had a link in 6 s and all three in 12 s. After that cluster's restart the
machine's load tripled, leaders did not last, and the first decision took about 40 s, though no line was blind. An earlier run, at a load over 200, decided nothing in the minute after its restart.

## Acknowledgements

Status frames were 23% of the aggregators' CPU between failures, nearly all of it the write. Owners now take turns to send one, which made it 12%; side by side, a window
took 4.3 core-seconds against 5.1. The price is that an owner which goes silent is noticed only at its turn, up to three windows later. The other two hold the reports meanwhile, and
if the one asked is late, all are asked.

## Memory

We blamed the 3.4 GiB at ten times full size on connections. Heap profiles say otherwise. 18,000 of them hold about 260 MB, most of it inside `crypto/tls`. Twenty million lines
hold 530 MB, and the store 100 to 140 MB. The blind windows before a fleet has connected give the leader a 305 MB history of every line, for a while. Garbage collection
adds half to all that. With no collector at all, a leader of that size reached 1.9 GiB and a follower 1.2 to 1.5 GiB.

We did not cut it. A lower `GOGC` would save about a fifth, and collect more often during windows. A quick start avoids some blind windows, but its queue costs memory:
`lab/crowd` peaks at 820 MiB, where the earlier build, which never got all its links, reached 640.

## A mistake

Letting collectors wait at a starting aggregator meant asking it whether it was gathering, which divided by the window's length, which an empty disk does not know. The audit's wiped disks found
the crash. No unit test had an aggregator without a schedule.

## A start at ten times the size

On 20 real aggregators, everything started at once took 90 to 170 s to be heard. We had blamed the handshakes. The counters said otherwise: an aggregator that needed 24,000 connections had turned away
140,000 to 220,000, and the network's share of its cores was larger than its own. A collector with no link widened its search every 5 s, though every seed was alive and had it queued. One with a link
dialled its fourth and fifth choices as soon as an owner was busy, and moved back later.

From ten aggregators up, a collector without an assignment now waits at one seed at a time. It has no report to lose. One with a link lets an owner turn it away three times, and backs off further each time.

| 20 aggregators, 120,000 collectors | before | after |
| --- | --- | --- |
| Connections that one aggregator turned away | 140,000 to 220,000 | under 10,000; 3,700 on average in the last start |
| From the start to the close of the first window with every report | 139, 171 s | 79, 86, 83, 80 s |

Another start killed its leader. Its queue had filled the door's share of the files, its peers were slow, and its questions for evidence dialled hundreds of connections that nobody counted. The store
could not open a table, and stopped. Dials now count against the same limit, and at most 128 questions are out at once.

Each aggregator still builds all 4,800 assignments, for 10 to 15 core-seconds, since seeds are chosen at random. A seed could name the owners first and build none; that needs a new frame, and we left it.
[false-elections.md](false-elections.md) has what went wrong after the start.
