# The present window goes first

## The problem

At 20 million lines, windows were [still deferred over a minute](where-the-time-goes.md#the-outage-at-the-large-size-again) after all voters had returned from an outage of 40 s.
There was no one cause. Each of these made the next set late, and a late set made more of them.

| cause | how it showed | change |
| --- | --- | --- |
| Go shares cores evenly, and half a dozen goroutines had seconds of work on each missed window. | In a leader's first 20 s at 10 million lines: 3.4 s on readers' lists, 3.4 on missed windows, 1.0 on incidents, 0.8 on seals and 0.4 on live sets. | [One rule](../internal/aggregator/window/way.go) says when such work waits. It gets a quarter of the time once a set is slow, so it is never starved. |
| Each deferred window lists every line twice, as blind and as undecided. | The same profile. | Those lists share one rendering, except in gzip. |
| A storm's late alerts were looked up one by one. | 1.8 s of the 3.4 for missed windows. | One pass over the committees' lines. |
| If another list ended while a large one was hashed, every replica hashed that again, and applied no set meanwhile. | By reading. Any window with an undecided line ends a list. | A large list is proposed only with a seal that holds. Hashing stops as soon as it is in vain. |
| A set from too few reports leaves millions of lines undecided. Its list was stepped beside the live sets, and each new leader began it again. | On separate machines, two leaders in a row took 45 and 34 s to see the end of a commit. Each held such a list. | Past its deadline, such a list becomes a missed window. No leader is blamed for one. |
| A collector sent both live reports on each link that reopened. Mergers also stood in for all that the starting voters had yet to hear. | A merger had 550 to 760 reports where 287 were its share. | One report and one copy. A starting voter calls no merger absent that it has never heard. |
| A collector with under two links searches for a second aggregator, and all began at the first seed. That one is likely to lead. | On separate machines the new leader accepted 5,970 connections in 5 s, and the next voter 58. It built whole assignments for them too. | Parked connections count as links, and each collector begins at another seed. |
| Each merger had about 6,000 handshakes waiting, from collectors whose own owners were about to call them back. | Mergers were 60% busy in the outage and 100% after it, and fell from 13,000 links to 7,000. | Collectors are called back by preference, in three turns. New handshakes wait for that, and a collector that is called back hangs up on the others. |
| A collector dropped a parked connection after 5 s of silence. | By reading. | It pings, and stays for up to 30 s while the machine acknowledges that. |
| A storm's reports are dropped before the cutoff, when the turnout is counted. So a holder expected next to none, and merged again for each that came. | Holders stopped waiting after 85 ms, with no report. | The count includes those that it saw. |

Two smaller ones: a holder no longer merges a window that is about to be deferred, and the leader does not ask every owner while reports are still coming in.

## Measurements

20,000,000 lines in committees of 7, 2,400 simulated collectors and 14 readers, over loopback on one AMD EPYC. Three voters had one core each. Seven mergers shared five cores with the fleet and the readers.
Far aggregators were dialled as seldom as with 3,600 collectors each. Every third window was a storm on every line. All voters were killed for 39 s, and the first window to close after their start was a storm.

| from the election | to that storm's set | the window before it |
| --- | --- | --- |
| Before | 10.2, 6.0 and 7.1 s | Deferred in all three |
| With the rule, the seals, and one report and one copy | 3.7 s | Published |
| With a head start for the first owner, and no standing in | 3.2, 3.1 and 3.5 s | Published |
| With everything | 1.4 and 2.4 s | Published |

Builds ran in turn. Tests shared the cores during the last two runs of the first row, and the last of the third. The changes were not timed singly.
Starting a voter and electing a leader took a further 3.5 s.
Only the last run, which had half the readers, went on to its score. It lost no clear fault, and a missed storm's list was complete 26 s after the election.

On separate machines, the build of the second row still deferred windows for 95 s. This rig could not show why: the search and the waiting handshakes grow with the fleet, and it had a fiftieth of that. With the rest, [none was deferred](where-the-time-goes.md#the-outage-at-the-large-size-a-third-time).
**My wrong guess** was that the voters' own work was the whole cause. The count of connections on each machine showed more than any profile.

Not built: threads of a lower priority for the other work. They would also yield to other programs, and incidents are such work.

## Restarts of all

After a power cut of five voters with 12,000 real collectors on separate machines, a leader took 10 s. The voters' dials to each other timed out behind the collectors' [early handshakes](first-set-after-an-outage.md).
Those now wait until a voter has heard all the others, and a peer's handshake that has timed out gets 4 s the next time.

Five voters with one core each, 1,000,000 lines and 6,000 simulated collectors on three cores were stopped just after a set, and started at once. No window was deferred.

| | three restarts before that change | two after it |
| --- | --- | --- |
| The first set | 1.6, 2.2 and 2.1 s | 0.9 and 0.8 s |
| Its reports, of the usual | 100% | 100% and 98% |
| The second set's | 96%, 92% and 93% | 100% |

## Edits of every committee

Assignments are built one at a time, and a link's reader waited for its own. After 5 s the collector dropped the link, and had another owner build the same.
A slow fetch is now answered beside the link's other frames, with a Status every 2 s. Only a test with a slow voter has checked that, and no large edit.

## What is left

- In an outage each collector still keeps two dials waiting, and repeats them every 8 s. That is what finds a cluster whose owners stay cut off.
- A missed storm takes the leader seconds, in steps of up to a second that a set cannot interrupt. So does a storm's first step of incidents, which took 8 to 11 s on one busy core.
- The index of names takes 2 to 3 core-seconds at each start, and gives way to nothing.
- With one of five voters down, two others were once seen not to recover from a restart on a loaded machine. That did not recur in 160 tries, 40 at a time on eight cores. Both need both other voters as witnesses, so one witness without a record of their last runs would explain it. No log was kept.
