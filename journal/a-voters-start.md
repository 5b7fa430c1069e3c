# A voter's start

## The problem

At 20 million lines on separate machines, voters that all came back after an outage had a leader 6.3 s after their start. Most had opened their stores after 2.5 to 3.5 s, and one after 5.2.
After an outage the log's guard needs an answer from every voter, and listens for 1 s. A voter did neither until it had loaded its state. So all waited for the slowest.

That cluster had few addresses. With an address on each line, a start took three times as long.

## The limit

The guard's second, 0.15 s before the first campaign, and a few round trips: about 1.2 s on one machine.
A load must unpack the names, the first epoch and the table of facts. In a profile that took 1.3 core-seconds, which fits into that time on two cores.

## The phases

Nine voters on one AMD EPYC with nothing else to do. Eight had two threads each, and the ninth one. They had 20,000,000 lines with uneven ports and an address each, and 120,000 collectors that did not run.
All were killed, and started at once. Builds ran in turn, three times each. The times are from the start, in seconds.

| | ffb12e4d | a quicker load | and the guard beside it | and names that give way |
| --- | --- | --- | --- | --- |
| Half answer their peers | 7.0, 7.7, 8.1 | 3.4, 3.1, 3.2 | 0.47, 0.53, 0.48 | 0.45, 0.52, 0.46 |
| Half have loaded | 7.0, 7.7, 8.1 | 3.4, 3.1, 3.2 | 3.4, 3.3, 3.3 | 3.4, 3.5, 3.4 |
| The last has loaded | 8.0, 8.3, 9.0 | 4.4, 5.1, 4.2 | 5.4, 4.5, 4.1 | 5.1, 5.5, 4.9 |
| A leader | 8.4, 9.0, 9.4 | 4.9, 5.6, 4.7 | 3.5, 3.4, 3.4 | 3.6, 3.6, 3.6 |
| The last serves | 8.4, 9.0, 9.4 | 4.9, 5.6, 4.7 | 6.1, 6.3, 6.6 | 5.8, 7.0, 6.7 |

Until it has loaded, a voter is computing. The last was the one with one thread. The fourth column gains nothing here, since no set was due.
With 17,750 addresses, three voters on a busy machine had a leader after 2.0 s. Their load alone had taken 2.3 s before.

## The changes

The parts of the quicker load were not timed singly. Their figures are from profiles on a busy machine.

| finding | change |
| --- | --- |
| The first epoch has the addresses that came with the lines. Each start decoded and checked them, and then dropped them for the stored table: 1.7 s. | They are skipped: 0.3 s. |
| The index of addresses was built before the voter listened: 2 s. | It is built in the background. Only a command that changes a fact waits for it. |
| Facts and active faults were read after the epochs: 0.9 s. | They are read beside them. |
| Places and committees were read a number at a time, copied, and gone through line by line. | They are read in bulk into their pages, and gone through by runs. |
| The index of names hashed each name twice, and had only four bits to tell names apart by. | One hash, and all the bits that an id leaves. On separate machines it fell from 2.15 to 1.17 core-seconds. |
| That index gave way to nothing, and would now be built just as the first set is gathered. | It is built in steps, which wait for a set. So does an edit that needs it. Any other lookup takes over the rest at once. |

**The guard runs beside the load.** It needs only the log, and the revocations to know whom to hear. A voter answers polls and does its rounds at once, and its guard lifts only when it has loaded.
To the others that is a slow replica, which the proof allows for. `TestSimulationKeepsThePromisesThroughSlowLoads` checks it.

| option | why not |
| --- | --- |
| A loading voter votes and acknowledges too. | A leader would need only the quickest load. But a store whose load then fails is set aside, with what it has just acknowledged. |
| It only answers polls, and begins its own rounds once it has loaded. | Each slow voter's fence would depose the new leader, just as it gathers the first set. |
| It always fences at once. | One that cannot load would cause an election at each try. So beside a cluster that runs, it still fences only after its load. |
| Huge pages for the two indexes | Built. They took 1.8 to 2.4 s, against 2.2 to 2.4: too little for code that only Linux needs. |

**The cost:** a restart that is killed during its load has already polled its peers. So the next has no witnesses, and causes one election.
A state that cannot be loaded now ends the process just after `aggregator started`, and not before.

## From the election to the set

On separate machines, the new leader's first step took 0.6 s, and its deferral of three windows 0.7 s. These are `BenchmarkFirstOwners` and `BenchmarkDefer`, twice in turn on two cores of a busy machine.

| ms | before | after | change |
| --- | --- | --- | --- |
| The owners of 4,304 committees, among 42 aggregators | 157, 176 | 53, 42 | One pass spreads them over the sites. |
| Deferring 3 windows | 187, 156 | 115, 102 | Each window copied 40 MB of active faults into fresh pages. Those of one command now share them. |
| Deferring 30 | 1,508, 1,752 | 778, 720 | The same |

## The full size

2,000,000 lines, of which 15% were off, with degraded ports and five heavy readers. 12,000 simulated collectors had 22 threads, and five voters shared ten, over loopback.
Every second window was a storm on 30% of the lines. Voters were down for 37 s, and came back 3 s before a storm's close. Each row ran once.
The later build also has collectors that leave their reports with the voters that stay up, which explains most of its gain with three killed.

| seconds from their start | a leader | the first set | that storm's set, from its close |
| --- | --- | --- | --- |
| Three killed, ffb12e4d | 0.81 | 3.0 | 0.61 |
| Three killed, 10522c90 | 0.40 | 0.68 | 0.54 |
| All five killed, 10522c90 | 1.57 | 2.9 | 0.17 |

With all five killed, the limit is the guard's 1.2 s. The voters had loaded after 0.5 s, and then shook hands with the fleet, whose processors were the bottleneck. The older window's reports were in after 2.3 to 2.7 s.
No window that could still be published was deferred. These runs were stopped before their scores.

## Voters that wake

While a voter is paused, the fleet's dials fill its machine's queue of new connections, which then drops its peers' too. TCP asks again only after a second.
A woken leader was heard at once, over its old connections. But the answers need new ones, and its first commit took 1.5 s.
A dial to a peer that has no answer after 0.2 s is now raced by another, and so on.

At the full size, as above, three voters were paused for 31 s, and woke 1 s after a close. The window before that was a storm. Each build ran once, with two pauses.

| seconds from their waking | ca449efc | with the raced dials |
| --- | --- | --- |
| The storm's set | 3.9, 2.8 | 1.5, 2.5 |
| The next window's | 4.3, 3.1 | 1.9, 3.0 |

That is too few runs to size the gain, and the target of 2 s is met in only one. The two voters that stayed up had nine tenths of the reports within 0.35 s each time. The leader then waits for the rest, which need new handshakes with the woken ones.
At half the size on a machine with three times as much work as cores, the sets took 5 to 11 s before, and 5 to 6 s in one run after. With less load one run after took 0.55 and 0.83 s.

## What stands in the way

- With an address on each of 20 million lines, the load is three times the limit, and both cores are busy. The epoch takes 2 core-seconds, the facts 0.9, and the two indexes 3. To do much better, the store would have to keep those in the form in which they are used.
- A first deferred window changes every block of the active faults, and stores it: 0.1 s at 20 million lines.
- The leader takes in a missed storm's views without giving way, for up to a core-second. No run showed that to delay a set, so it was left.
