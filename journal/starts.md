# Starting a large cluster

## The problem

A new collector dialled a random aggregator, which four times in five was not the one that takes its reports. So every aggregator built every assignment.
Each collector then dialled its spare links at once. Thousands queued at each aggregator, held memory there, and were turned away.

## The choice

- `init` writes each collector's first owner in its `cluster.json`, and a collector that has run before uses the one that it saved. A stale hint costs what a random one did.
  A redirect by the aggregator would also serve collectors that are enrolled later, but needs the second handshake that we wanted to save. It was not built.
- Spare links wait 1 ms for each of an aggregator's senders, and are spread over twice that: 2.4 to 7.2 s at full size. A collector that holds a ticket does not wait,
  so a mass reconnection is as it was. The price is that a failure in the first seconds of a cold start finds few spare links.

From starting the aggregators until every collector has a link and its assignment, on an idle 32-core virtual machine that also hosts the fleet. One run each, and
both changes together.

| lines, collectors, aggregators | before | after | of which before the fleet's first link | target |
| --- | --- | --- | --- | --- |
| 2,000,000, 12,000, 5 | 4.9 s | 2.2 s | 0.6 s | 3 s |
| 20,000,000, 12,000, 5 | 23 s | 15 s | 3.6 s | |
| 50,000,000, 12,000, 5 | | 43 s | 14 s | |
| 100,000,000, 12,000, 5 | | 73 s | 19 s | |
| 20,000,000, 120,000, 20 | | 109 s | 13 s | 20 s |

The last row says little. Its 60 processes used 26 of the 32 cores on average, and no window was scored in 225 s. That fleet needs its own machines.
It needs 20 aggregators at 20,000 open files each: 19 would average 18,950 of the 360,000 links, and owners' shares vary by about 3%.

## What gives way with more lines

Not the calm window. With 10% flooding and 2 cores each, over four windows:

| lines | close to reader | core-seconds | memory of each | peak |
| --- | --- | --- | --- | --- |
| 50,000,000 | 0.20 to 0.25 s | 6.6 | 2.4 to 2.9 GiB | 3.7 GiB |
| 100,000,000 | 1.04 s as the backlog ended, then 0.31 to 0.37 s | 22, with that backlog | 4.8 to 6.0 GiB | 11 GiB |

At 100,000,000 lines `init` takes 24 core-seconds and 6 GiB, and two things gave way.

**The first epoch, one command of 215 MB.** Nine leaders in a row proposed it, and lost the lead. A long copy cannot be interrupted, the garbage collector
waits for it on the other core, and so nothing sent heartbeats. The copies before the commit are now made in pieces, and off the log's goroutine.
On a loaded machine, founding took 14 and 2 leaders before, and 1 and 1 after.

**Windows in which every line is blind,** as before the fleet has linked. They are lists of 400 MB, copied several times. There were twelve more elections, six windows
were deferred, and the backlog ended 140 s after the start. This is not fixed: blind lines would have to be bitmaps from the ranking to the record.
