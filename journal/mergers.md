# Mergers

## The problem

The large size has 20,000,000 lines and 120,000 collectors, and so 360,000 links. At 20,000 open files a process, those need over twenty aggregators.
Each aggregator was a whole replica. At that size a replica takes about 1 GiB before its first link, gets every set, and causes an election when it starts.
All pairs of aggregators also exchanged heartbeats, and asked each other for stray reports in every window.

## What a merger holds

Only the last design was built. The sizes of the others are estimates.

| design | state at the large size | against it |
| --- | --- | --- |
| A replica in memory, which applies every command | 1 GiB | It gets every set, and hashes it. |
| A small cluster's whole state, cut to its own committees | 150 MiB | A collector may report to any aggregator. Each stray would wait while its committee was loaded, and an epoch would change while it was in use. |
| Every committee's seats and line ids, and no names | 140 MiB, measured | Whatever has names costs a call to a voter. The ids take 4 bytes for each line of the cluster. |

With the last, a binary report from any collector needs no call, and `window`, `reports` and `suspects` run as they are. The anchors stay with the voters, which have their disk.
A merger relays the polls and their answers. The whole of the anchors' plain test suite passed with mergers forced into every cluster.

A voter passes a barrier before it feeds a merger, so a change of voter never takes the merger back. It refuses an assignment unless both have the same duty.
Otherwise a frame for one committee could be shared with another's members.

## Nothing between all pairs

- **Heartbeats** go between a merger and the voters. The voters' notes name the silent mergers, and a merger believes most of those that it hears.
  Sending only to the leader would be cheaper, but a new leader would then find every merger silent.
- **Stray reports.** Each aggregator tells the leader which seats it holds, and asks it who has the rest. Asking only a committee's owners would let a liar report elsewhere, unseen.
- **Walks of the whole fleet.** A profile of a start found each merger walking all 120,000 collectors at every step of a pull: 17% of its time. Holders likewise walked all committees. Both now visit only their own.

A window's commit still passes over a bitmap of all lines, 64 at a time. That takes about 3.5 ms for each 2,000,000.
Skipping the blocks in which all is well gained nothing: 3.2 to 4.4 ms before, and 2.9 to 3.8 ms after. With 2% of modems off, no block is all well.

## Who owns committees

If voters gave up their links at the first merger, that one would get them all. If they never did, a rush of handshakes would compete with the log.
So they share until the mergers are over twice as many. That step raises each merger's load by under a half.

Aggregators with a log and no vote still work. A voter must pass through that state, so to refuse them would have deleted no code.

## Wrong guesses

- **That only the voters can have an outage.** With all of a committee's mergers down, the voters go on deciding, and the window's list ended at its cutoff. It now stays open, as a missed window's does.
  The set has been ranked by then, so only clear faults come late.
- **That a merger which has just started always means such an outage.** At a cold start, the windows before any collector ran were then pulled from the whole fleet for a minute.
- **That spares could share the first committee's owners.** A hundred regions leave about 12,000 collectors with no lines to report on, and spares' links overfilled three mergers.

## The large size on one machine

The first run that finished had the machine nearly to itself. It came before [the links were made cheaper](wake-ups.md), and [Past runs](past-runs.md#the-large-size) has a run after that.

    quorvet demo --lines 20000000 --collectors 120000 --regions 100 --sites 3 --voters 9 --window 10s \
      --source p-values --aggregator-cores 2 --address-changes 250 --windows 10

| | |
| --- | --- |
| Clear faults found | All 207,466 |
| Mean FDP | 0.12% |
| From a close to its readers: median, and worst | 0.86 s, 1.07 s |
| Core-seconds a window: the mergers, and the voters | 50, 22 |
| Most memory of a merger, and of a voter | 580 MiB, 2.5 GiB |
| Until all collectors were linked, started 12,000 at a time | 168 s |

A later run with `--attack flood --address-changes 250` had not ended its seven windows after 320 s. Its virtual cores waited a quarter of the time for their host, and its output was lost.

Eight starts before the first, beside other work and with 7 to 20 cores, did not finish.

| what stopped them | change |
| --- | --- |
| All 120,000 collectors dialled at once. Acknowledgements came late, so collectors dialled more. After three minutes about half had a link. | `demo` starts 12,000 at a time. That avoids the collapse, and does not cure it. |
| Each process of the fleet took 1.4 GiB, for 3,000 lists of names. | A committee's members share a process, which then takes 0.7 GiB. |
| Starved voters held an election every few seconds. Without a leader, mergers send their collectors away. | `demo` runs mergers and the fleet at a lower priority. Elections went on in starved runs, so its gain is not shown. |
| Mergers spent 27% of a rush collecting garbage, under a tight limit of memory. | They get 64 MiB of headroom and no limit. |

What is left:

- **A merger takes 580 MiB, and the target is 450.** It has about 190 before its first link, and its live heap with 15,500 links is about 440. Holding only its own committees' line ids would save 70 at most. The rest must come from the links.
- **Processor time is far over the target of 10 core-seconds.** System calls are 41% of a merger's. A voter spends 13% on feeding mergers while addresses change.
- **Windows with millions of undecided lines are dear.** Every voter hashes their names twice, and such a window costs a lone voter 1.8 core-seconds. A start has several, and even the quiet run had seven elections during them.
- **A voter's memory rose from 1.5 to 2.2 GiB over the ten windows.** That may only be garbage filling its headroom. No longer run has shown it.
- Storms, the loss of a site, and adding a merger were not run at this size.
