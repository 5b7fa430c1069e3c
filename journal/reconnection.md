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

TLS session resumption would make a reconnection cheaper, but an aggregator that restarts loses its tickets unless the key is shared and rotated.
Two owners would cut the connections by a third, and give up riding out two failures at no cost.

Skipping sparse committees was itself wrong at first: one silent seat in a depleted committee then held every window to the cutoff. It now applies only to committees that are dark anyway.

A fifth attempt had all 20 aggregators and started the fleet over a minute. It connected, and its figures are in [docs/performance.md](../docs/performance.md). That
changed two things besides the code, so it does not show that a start all at once now works. On one machine it does not.

## Left open

On real machines a killed leader costs two to three times what a frozen one does, probably because its 7,200 collectors shake hands with their
next choice while the new leader gathers. We wrote a pause of 1.5 to 3 s before a broken link is replaced, and took it out again unmeasured: the collector
promises to replace a failed aggregator at once, and a test holds it to that. Having the aggregator hold new handshakes back while it gathers would keep that promise.
