# A fleet of real collectors

## The problem

Every run at full size had simulated collectors. With `--source metrics` they run the test, but in the fleet's own process, with no HTTP, no disk and baselines that are copied from a warm one. So no published figure had what users run.

## The design

| question | choice | why |
| --- | --- | --- |
| Who feeds them? | One feeder for each, in the fleet's process, through `/lines` and `/write` | It knows the collector only as a poller does, so it follows edits and moves with no further code. |
| How do they warm up? | 200 healthy polls, in real time | Copying a warm `data/` would be quicker, but the start is a part of what is to be tested. |
| Who stays simulated? | Liars, hung collectors and bad uplinks | A real collector cannot be made to lie without code that nobody should ship. |
| `--lose`, `--stragglers` | Refused | They work through the simulated collectors' dialer. Real ones are lost by killing them or their machines. |

Two first guesses were wrong:

- **Lagging collectors stayed simulated.** They run the test on one metric a line, and real ones get two or three. The anchors then told the simulated one that it lacked series, and it was blind for good, rightly. They are now real, and do not lag.
- **A feeder that fell behind sent every poll.** On a starved machine it was soon four minutes late, and never caught up. It now skips, as pollers do.

## First runs

Both were on a shared machine, before any work on the collector's cost, with committees of 21, windows of 10 s and a poll each second. Each ran once.

| | 38 real collectors on two cores | 112 on one core |
| --- | --- | --- |
| Lines; windows | 7,000; 30 | 21,000; 12 |
| Clear faults found | All 1,027 | 12% |
| False alerts | 1 of 1,127 | 6 of 47 |
| Blind lines a window | 0 | 15,207 |
| Close to set, p99 | 1.4 s | 5.6 s |
| A collector's share of a core | 1.19% | 0.80% |
| Its threads' wait for a core, each window | 2.0 s | 7.9 s |

The second needs about half as much again as its core has, and shares that core with its aggregators and feeders. Its collectors logged that they need more processor time, and none blamed its disk.
Four of them blamed their feed for two values at one time. [A later run](sample-log-and-intake-tested.md#a-starved-fleet) looked into that, and into the false alerts.

## The full size

The question: with 12,000 real collectors on small machines of their own, are the four promises kept through a storm, a lost leader, a power cut of all voters and the loss of a tenth of those machines? How long do a set and a page take, and how much of that is collectors waiting for a core?
And how does that compare with 0.6.0 and the first build, on the same machines?

One machine holds about 1,000 such collectors. The whole fleet needs about 150 cores and 340 GiB, so 240 machines of one core are about the least that can answer it.

### One core for 50 collectors is too little

The five aggregators had 2 cores each, and were 30 ms from the fleet and its 40 readers, with 0.1% loss. A line had four or five series. All machines' network is a tunnel on their own cores. With the host's own agents, that took about 15% of a core on each of the fleet's.

| try, on 240 machines of one core | what happened |
| --- | --- |
| 25 regions, and polls of 1 s | A sixth of such a fleet are spares, and `--part` put them all on the last 40 machines. Two thirds of the others had no idle time, and 30% of all lines stayed blind. |
| The seats spread evenly, and polls of 2 s | Committees differ between regions by over twofold. A third of the machines that were read had no idle time, and a tenth of the lines were blind. |
| No regions, so that all collectors have about as many lines | About a tenth of the collectors were blind, and 0.5% to 3% of the lines. A set took 3.1 to 4.3 s. |

**Overload fed itself.** A collector that kept pace took 0.8% to 1.2% of a core. One whose samples came late took 2% to 2.5%, so a machine that had once fallen behind stayed there. The feeder did not catch up either, since it sent every poll of a window that had closed. It now skips those.

The third try was scored for 36 windows, as a test of a starved fleet. This was 459e9b1a.

| | |
| --- | --- |
| Mean FDP | 0.2% |
| Clear faults that neither alerted nor were blind | 19 of 1,985,203 |
| A storm on every line | 6.5 s. It found 98.2%, and the rest were blind. |
| A power cut of all voters, for 20 s | Three windows deferred. From the voters' start to a leader took 10 s, as the collectors' dials crowded out their own. |
| A voter's most memory | 620 MiB |

The run also found a wrong answer. A line whose state only ever said `dying-gasp` read healthy, unless some other line had said `online`.

With a thousandth of all lines faulty, some twenty ports are down at a time. The tracker rightly makes one incident of that, so no port has its own page to time. Later runs that time pages have fewer faults.

### On 120 machines of 3 cores

The same questions, with 30 real collectors a core and not 45.

This was 9d08866f, so it lacks a few later fixes. Each collector had one thread. The flags were `--real --polls 5 --seed 90733 --attack mixed --faults 150 --households 0.03 --degraded 0.0002 --storm-share 1`, with one storm. A real Alertmanager had the shipped route. [The manual](../docs/performance.md#the-real-fleet) has the times.

| at window | what was done |
| --- | --- |
| 45 and 165 | The leader was killed 50 ms after the close, for 12 s. |
| 75 to 99 | Twelve machines, with 1,200 collectors, lost their power, and then came back with their disks. |
| 135 | All voters lost their power, and were started about 20 s later. They had a leader 5 s after the last had opened its store. |
| 185 | Every line failed for one window. |

| promise | what the run shows |
| --- | --- |
| One set for every read | No conflict among 40 readers. `verify` found no difference between the five replicas in 242 windows. The scorers' own comparison of copies was stopped at about half. |
| Durable, and in order | The chain was whole after the power cut. |
| A mean FDP of at most 5% | 0.31% |
| Published within 15 s, or deferred | Two were deferred, and could be read only once the voters were back. The slowest published one took 12.7 s. |

Without the storm there were 16,842 clear faults, so the 177 in deferred windows are 1.05% of those. All came as late alerts.

Calm: 195 windows, which include the two after the outage.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 1804 | 2158 | 2422 | 14% | 35% | 6% | 44% |
| Owners have merged | 2367 | 2462 | 2462 | 32% | 37% | 11% | 20% |
| The leader has enough views | 2287 | 2287 | 2287 | 34% | 43% | 19% | 4% |
| It has ranked them | 2309 | 2309 | 2309 | 42% | 40% | 12% | 6% |
| Aggregators have the set | 2351 | 2425 | 2425 | 26% | 33% | 9% | 32% |
| Readers have it | 2348 | 2352 | 2358 | 42% | 41% | 9% | 8% |

**The time is the collectors'.** Two of their machines were read. They had no idle time for the first second, and used 4.9 and 5.8 core-seconds until the set: 55 to 65 ms a collector. The cluster alone takes 0.2 s. The other 2.1 s, or nine tenths, is by subtraction the wait for a core. A collector's threads waited 1.7 s a window in all.

What went wrong:

- **86 false alerts came in the window after the storm,** which was 62% of that window's. They were not traced.
- **Two ports paged as blind,** 35 s after the lost machines had come back. Each had 20 blind lines, for three to five minutes. That was not traced either.
- **The first faults paged once as "across the network".** They began all at once, on a cluster that had seen none.
- One more election came two windows after the second kill.
- 1,472 times a collector logged that it skipped windows for want of processor time.

### Beside earlier builds

The first baseline is a158f8e, and "now" is 9ae7f0a3. Each build ran its own `init`, aggregators and collectors, from empty folders, for 33 windows. The last seven were scored.

Neither earlier build has `--real`, so today's fleet and scorer were patched to start their programs, and to speak their older forms for the simulated liars. The first baseline has no tolerances and no compact sets, so its config lacks those, and its time is to the labelled JSON record. The first two rounds shared their machines, and the third had others.

| rounds 1, 2 and 3 | a158f8e | 0.6.0 | now |
| --- | --- | --- | --- |
| Calm median, ms | 741, 741, 762 | 1,397, 1,432, 1,521 | 1,555, 1,566, 1,583 |
| Storm, slowest read of the set | | 5,121, 7,191, 5,434 | 3,708, 3,371, 3,487 |
| Storm, the labelled record | 9,848, 13,932, unfinished | 6,906, 8,724, 7,113 | 5,362, 4,618, 5,117 |
| Mean FDP | 0.01%, 0, 0 | 0.12%, 0.13%, 0.10% | 0, 0, 0 |
| Weak faults found | 3%, 4%, 3% | 22%, 22%, 27% | 12%, 26%, 27% |
| The fleet's machines were idle for | 66%, 66%, 68% | 58%, 57%, 57% | 69%, 71%, 71% |

Each run had other windows, and so other weak faults. The unfinished storm had not been scored when its run ended, 14 s after the close.

**A collector costs two fifths less than 0.6.0's, but its calm report comes later.** My guess had been that the cheaper one would also be quicker. The likely cause is that more of its work now falls at the close, which only shows when collectors share a core. A `--lag` moves that work before the close, and was not tried here.
