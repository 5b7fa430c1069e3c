# The third test of clients' records

Unchanged programs of 163f1d3f ran under [the outside load](../audit/outside/README.md), on a busy shared machine.
There were 16 whole runs: 7,212 windows and 604 faults. Two more ended early, when two faults of the rig met on one collector.

| runs | besides kills, pauses and cuts |
| --- | --- |
| 3 | Power cuts, old and empty disks, wrong clocks, limited modems and mergers. One had windows of 10 s. |
| 3 | Restores while committees were cut off, also from a backup that one survivor gave during an outage |
| 2 | A retention of 120 windows, with quarantines of honest collectors |
| 4 | Modems that keep getting new addresses |
| 2 | Full and frozen disks, also the collectors', and links that lose up to half of their packets |
| 1 | An upgrade from 0.5.0, with its collectors left running |
| 1 | Rotations |

The checker now owes a clear fault if its collector fails over 0.45 s after the close, and holds addenda to growing only.

## Finds

Each was shown by a script of its own, and passed with its trigger left out.

- [While most disks stalled, lines were blamed for their old addresses](bugs/disk-stall-blames-old-addresses.md), and strangers answered for dead ones.
- The same false alerts came if an outage had a break of 2 s, or if collectors restarted in one. The first fixes [left two gaps](bugs/late-address-leaves-a-false-alert.md).
- A line's real outage was erased by its later lease, if its collectors restarted or the cluster's outage passed the horizon.
- A voter that was cut off gave a shorter addendum, or open list, than another had given.

Narrowing the audit's excuses found one more: [a member that could not reach its lines](bugs/held-back-lines-get-a-stray-member.md).

## What held

Windows were decided once, in order and with true labels. No other clear fault was lost without an excuse, and none read healthy.
Edits, events, followers and pages kept their promises. A fleet that was cut off for 400 windows lost no fault, through edits and elections. Nor did a stall of all disks for 330.

One alarm was the checker's: it had not read addenda before they expired.

## Leads

The first two [have been traced](stall-fixes-tested.md).

- With windows of 1 s, and only probed lines that fail for 70 s at a time, 5.3% of alerts were false. All were on lines that had faults at other times, so they probably outlast repairs. With windows of 10 s it was at most 3.7%.
- A line that is really down in an outage, and returns at a new address, alerts for a window or two more once the cluster is back. Its fault stands until the new address has answered.
- If a committee's honest probers restart every minute or so, their dead lines are mostly blind.

## Not tried

Storms over the backlog's budget, delayed links, partial loss on limited modems, and committees of over seven.
