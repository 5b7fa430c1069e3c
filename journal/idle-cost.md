# What a calm window costs

## The problem

With each report going to one owner, five aggregators still used 2.8 core-seconds a window at 2,000,000 lines with 10% flooding. The target is 0.9.
A cluster with 30 collectors used 1.9, so most of it was not the reports. Each aggregator was scheduled about 7,000 times a window.

## Waking less

`demo --lines 2000 --collectors 30 --window 10s --source p-values --readers 40 --aggregator-cores 2 --attack none`, read from `/proc/PID/task/*/schedstat`
over three windows. The builds of each table ran at the same time, on a shared virtual machine with a load over 100. One run each.

| step | core-seconds, all five | times scheduled, each |
| --- | --- | --- |
| Before | 1.86 | 6,940 |
| All chores, and readers' checks for a majority, tick together; a follower's alarm comes after the heartbeat | 1.35 | 4,320 |
| Health calls are wholly JSON, so gob compiles nothing | 1.22 | 4,000 |
| Long polls share one check; this build also has everything in the next section | 1.07 | 3,970 |

| tried, and not kept | core-seconds | times scheduled | why not |
| --- | --- | --- | --- |
| As it is | 0.99 | 3,810 | |
| The log's heartbeats every 300 ms, not 100 | 0.76 | 2,790 | Between windows a failover would take 1 s, and late alerts would wait for it. |
| One core, where Go wakes no second thread | 0.88 | 3,120 | Switching between windows would halve the cores for handshakes and large reads. |

We had guessed that heartbeats were most of the rest. They are about a third. Go's monitor thread makes 60% of the switches: it polls every 20 µs after each wake-up.
A timer slack of 1 ms slows it. At full size that took 2.87 core-seconds to 2.45, and 4,550 switches to 2,760, with a p50 of 158 ms against 180.
An unprivileged process cannot set it for a thread that is already running, so the systemd unit did, until [the program did](wake-ups.md). No other figure here includes it.

## Working less

CPU profiles of all five, in core-seconds a window, on the same loaded machine. One run each. The second and third rows overlap.

| what | 2,000,000 lines | 20,000,000 lines |
| --- | --- | --- |
| A committee's faults are found in a bitmap that fits the cache, not in the 120-byte words | 0.08 to 0.02 | 1.27 to 0.17 |
| Suspects are reviewed 64 lines at a time, by bitmaps and bit-sliced counts | 0.16 to 0.07 | 1.35 to 0.44 |
| A report's values are copied at once | 0.06 to 0.02 | 0.38 to 0.14 |
| Garbage collection, with [fewer pointers](aggregator-memory.md) and less headroom | 0.43 to 0.30 | 0.52 to about 0.4 |
| One goroutine sends a batch of Statuses | 0.40 to 0.35 | 0.52 to 0.38 |

The new review gave the same findings as the old in 60,000 random windows of 400 committees.
Members now ask only voters for the time, so twenty aggregators make 110 such calls a second and not 380. That is by count, and was not timed.

Together, on an idle 32-core virtual machine: 2.81 to 1.89 core-seconds at 2,000,000 lines, and 7.1 to 5.5 at 20,000,000. The p99 stayed at 0.10 s and 0.16 s.
Those are single runs. Four runs of a later build, with other changes too, gave 2.12 to 2.16 at 2,000,000 lines. We did not find the cause of the difference.

## The roofline, and what is left

In the profile a frame costs about 18 µs to read and 22 µs to answer, mostly in the kernel and in cache misses on a cold connection.
A window has 12,000 reports and about 4,800 pings of spare links, so this protocol needs about 0.7 core-seconds here before any idling. **The target of 0.9 is missed.**

Two more savings were weighed, and not built, since both slow a failover:

- A Status for every third report would save about 0.2. A collector would go on sending to a dead link for three windows.
- Pinging spare links every five minutes would save about 0.15. Firewalls drop idle connections sooner, and nobody would know until the link was needed.
