# Fewer frames and wake-ups in a calm window

**The target was half of 0.6.0's cost while addresses change. It is missed: the median is 0.70 of it, or 0.68 with mergers.**

## The problem

[Small trims](calm-window-by-cause.md) had left the cost at 0.94. So this time the frames, system calls and messages of a window were counted by cause, to find whole classes that could go.

| in one window at full size, before | count | ms of 3,310 in a profile |
| --- | --- | --- |
| Statuses: 12,000 on first links, 6,000 on second ones, and 2,400 on third | 20,000 | 510 |
| The word on addresses, a second before the close | 15,000 to 18,000 | 390 |
| New addresses, on two links each | 10,000 | 250 |
| Questions why a line alerted, where 1,344 would do | up to 3,500 | 90, with their answers |
| Reading links, with the poller | 33,000 | 470 |
| The log's messages, of which an edit caused about a hundred | 2,300 | 280 |
| Calls between aggregators, as HTTP requests | about 320 | 190 |
| The scheduler and the monitor | 22,000 times scheduled | 315 |

`/proc` counted another 500 ms that no profile shows, which is about 20 µs each time that a thread is scheduled.
A message between aggregators costs five to ten times a frame to a collector, because it wakes a process whose caches are cold.

## How it was measured

Two clusters ran at once, with closes 5 s apart: five aggregators each with `GOMAXPROCS=2`, 40 readers, `--attack mixed`, and one edit of 25 addresses a second.
The aggregators shared three cores of a virtual machine, and the fleets two more. Its load from other work was 70 to 180, and one build's cost varied by half, so only ratios count.
The fleets' two cores stretched each rush to about 0.8 s, which adds heartbeats and steps to both builds.

Profiles were taken by processor, with `perf record -C`. Taken by process, they added three fifths to the cost that they measured.

## What each change gained

Times are of the change's own part of a profile. The parts that no change touched differed by up to a quarter between profiles, so the counts are the surer figures. No change was timed alone against the whole.

| change | gain by itself |
| --- | --- |
| The aggregator judges a report's doubts about addresses | All 390 ms, and over a quarter of the writes |
| The second link is pinged only if a copy may not have arrived | 3,600 writes by count, or about 90 ms |
| Outside a close, a commit sends no receipts and no spare copies. An edit passes two barriers, and not seven. | From 280 ms to between 150 and 205 |
| Calls go on lasting streams of gob | From 190 ms to between 80 and 115 |
| A kept reason is asked through one owner. With five aggregators, the first to be asked had not always been an owner. | Writing the questions went from between 54 and 90 ms to 28 |
| Awaited answers are taken at once, with no goroutine and no turn | 33 to 80 ms. Their decoding, about half of that, remains. |
| The review skips the past of a seat that has no dispute | 28 ms |
| A spare link names a revision of facts from before the last close | Not timed. With mergers, fetches had cost the voters 60 to 170 ms. |
| The poller's pause grows with the time since the close; a heartbeat stands in for the log's echo; a copy is decoded only when it is used; mergers pass on answers together | Not timed apart |

## Doubts in place of a word

A collector had to hear, a second before every close, that its addresses were current. Otherwise it gave no verdict on a young silence ([why](complete-addresses.md)).
But the aggregator that takes the report knows the same thing. So the report now goes whole, behind a list of the lines that it doubts and the revision that the collector had.
The aggregator retracts those lines unless its own word from before the close clears them. If the addresses do fall behind, the word is pushed as before.

The collector must also know afterwards, or it would take every new address for a late one. So it assumes a lag from each close, and the old word precedes the next Status or address and clears that.

A copy is judged in the same way. So, by the code, a first owner that hangs no longer blinds young silences, which it did in every other window.
Simulated collectors have no silences, and so send no doubts. A real one that has any adds a few bytes to the same write.

| option | why not |
| --- | --- |
| Send both forms of the report | It would double a storm's bytes. |
| Give each doubt its time | About a byte a line in a storm. Pushing a word that has fallen behind gives the same verdicts. |
| Have the collector ask | A question costs as much as the answer, and half of all committees would ask. |

## Against the release

| core-seconds a window, in periods of 30 s from the fifth minute | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 5.84 | 5.69 | 8.12 | 6.95 | 6.75 | 6.77 |
| Now | 4.09 | 4.36 | 5.09 | 5.78 | 4.80 | 4.44 |
| Ratio | 0.70 | 0.77 | 0.63 | 0.83 | 0.71 | 0.66 |
| Three voters and seven mergers at half size: 0.6.0 | 4.96 | 4.42 | 5.17 | 5.36 | 5.17 | |
| Now | 3.46 | 3.22 | 3.17 | 3.38 | 3.53 | |
| Ratio | 0.70 | 0.73 | 0.61 | 0.63 | 0.68 | |

The same machine had taken 2.9 for the release on a quieter day. The large size was not run.

Real collectors ran only at a small size, where the cost is nearly all the log, heartbeats and timers: `demo --real --lines 7000 --collectors 42 --window 10s --address-changes 2`.
The release has no such mode, so the other build was the one from just before these changes. After the warm-up that took 1.52 and 1.72, and this one 1.40 and 1.50. So a small cluster gains about a tenth.

In minutes two to four the new build took 3.8 to 4.7, which is no more than later. That start was quick, with all links up in 17 s.
After slow starts it took 4.8 to 7.2 in the second minute: windows that closed before the fleet had linked are pulled from every collector, and once more on all three links a minute later.

## What did not pay

| option | outcome |
| --- | --- |
| Huge pages | Built: stretches that were wholly resident were collapsed every 30 s, which covered 85% of the heap and took no more memory. Followers with and without cost the same, to 1%, over ten periods, of which four were starved. Making the pages took about 2 core-seconds. Removed; commit 94658aad has it. This machine's host may use small pages anyway. |
| One thread | A follower with `GOMAXPROCS=1` cost 7% to 18% less than two others, in six periods. The [last trial](calm-window-by-cause.md#what-did-not-pay) found the opposite. Not built: one long copy would then [stop a voter's heartbeats](pauses-and-elections.md). It may suit mergers between closes. |
| A Status with each new address, in place of the second link's ping | By arithmetic it saves only a fifth of those pings. |
| Asking two thirds of a committee for a reason | By arithmetic 1%, for a worse median. |

The first guess was that dropping two fifths of the writes would save as much time. It saved a sixth.

## The limit that was reached

| in the last profile, of 3,930 ms | ms | without it |
| --- | --- | --- |
| Reading reports and copies, with the poller | 720 | Half is the copies. Left unread, they could not be named to the leader, or be reviewed. |
| The scheduler and the monitor | 565 | See "one thread". |
| Statuses | 430 | A collector would not notice a dead first owner within 1.5 s. |
| Garbage | 370 | A follower makes about 25 MB a window, and no one source has an eighth of that. |
| New addresses | 340 | Half is on the second link. Without those, a first owner that hangs would delay an address past its 2 s. |
| The log, its store and applying | 430 | A frozen leader would be replaced later. |
| Holders, the leader and their notes | 460 | Most follows the length of the rush. |

Three quarters of a write is the kernel's, and on loopback about half of that is the collector's side of it.
