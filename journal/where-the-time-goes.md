# Where a window's time goes

## The question

On the standard network, how far is each kind of window from the least time that its hardware allows, and is the gap work, a tail, or waiting?

One machine cannot say. There the fleet competes with the aggregators for cores, and the network has no delay, no loss and no limit.

## The method

Five aggregators had a virtual machine of 2 AMD EPYC cores and 1 Gbit/s each. The 12,000 simulated collectors of 2,000,000 lines ran on twelve more of 4 cores, and 40 readers on two. Those were 30 ms away, with 0.1% loss. Every second, 25 addresses changed.
The flags were `--source p-values --attack mixed --storm-share 1 --storm-varied`. Every run passed its score, with every clear fault. [`lab/timeline`](../lab/timeline/README.md) made the tables, and explains them.

The network is a tunnel on the machines' own cores, which shows as "kernel and others". A network card would do most of that work. Speeds differ between machines by up to twofold. Storms ran with a profiler on.

## The limits

| | on the wire | on 2 cores | the limit | measured, at first |
| --- | --- | --- | --- | --- |
| Calm | 15 ms in, 14 for 1.7 MB, 15 out | A bare receiver of the same messages needs 0.09 core-seconds an owner: 45 ms. | 15 + 45 + 15, and about 5 for the views and the commit: 80 ms | 183 ms |
| A storm on every line | 15 ms in, 141 for 17.6 MB, 29 for the other owners' views, 16 for four copies of the set, 32 for eight readers' sets, 15 out | About 0.2 core-seconds, which can overlap with the wire | 250 ms | 562 ms |
| The same, with the leader killed | The same | | An election takes about 250 ms from the kill, and can overlap with the rush: 400 ms | 1,466 ms |

The calm limit leaves out that an owner gives any collector 80 ms, which makes it 100 ms.

## At first

This is f4179c72.

Calm: 18 windows. A typical read took 183 ms, and the slowest 1% 205 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 83 | 110 | 140 | 40% | 43% | 5% | 12% | 2% | 13% |
| Owners have merged | 120 | 146 | 146 | 29% | 18% | 4% | 49% | 8% | 1% |
| The leader has enough views | 152 | 152 | 152 | 23% | 8% | 16% | 53% | 25% | 2% |
| It has ranked them | 154 | 154 | 154 | 32% | 36% | 6% | 26% | 36% | 3% |
| Aggregators have the set | 160 | 168 | 168 | 33% | 32% | 2% | 33% | 29% | 7% |
| Readers have it | 183 | 185 | 187 | 37% | 29% | 3% | 31% | 20% | 4% |

Until it had merged, the last owner took 1.7 MB, 132 ms of Quorvet's, 118 of the kernel's and others', and 27 stolen. The others took 1.7 MB, 94 ms of Quorvet's, 92 of the kernel's and others', and 11 stolen. One machine was last 8 times.

Storm: 6 windows. A typical read took 562 ms, and the slowest 1% 736 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 177 | 219 | 389 | 36% | 48% | 10% | 6% | 1% | 61% |
| Owners have merged | 250 | 404 | 404 | 34% | 19% | 3% | 44% | 9% | 4% |
| The leader has enough views | 407 | 407 | 407 | 27% | 42% | 13% | 18% | 0% | 29% |
| It has ranked them | 439 | 439 | 439 | 52% | 12% | 14% | 22% | 8% | 25% |
| Aggregators have the set | 501 | 511 | 511 | 32% | 26% | 1% | 41% | 19% | 40% |
| Readers have it | 563 | 568 | 569 | 28% | 28% | 2% | 42% | 32% | 17% |

Until it had merged, the last owner took 20.1 MB, 365 ms of Quorvet's, 310 of the kernel's and others', and 68 stolen. The others took 17.6 MB, 209 ms of Quorvet's, 232 of the kernel's and others', and 49 stolen. One machine was last 4 times.

Storm, with a new leader: 3 windows. A typical read took 1466 ms, and the slowest 1% 1531 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 180 | 223 | 269 | 36% | 49% | 9% | 5% | 1% | 56% |
| Owners have merged | 284 | 424 | 424 | 32% | 25% | 5% | 38% | 4% | 10% |
| The leader has enough views | 1201 | 1201 | 1201 | 24% | 29% | 5% | 42% | 2% | 10% |
| It has ranked them | 1233 | 1233 | 1233 | 44% | 40% | 6% | 10% | 5% | 5% |
| Aggregators have the set | 1287 | 1383 | 1383 | 43% | 35% | 4% | 18% | 8% | 23% |
| Readers have it | 1470 | 1499 | 1511 | 49% | 37% | 9% | 5% | 4% | 20% |

Until it had merged, the last owner took 21.4 MB, 487 ms of Quorvet's, 417 of the kernel's and others', and 103 stolen. The others took 19.2 MB, 262 ms of Quorvet's, 298 of the kernel's and others', and 62 stolen. One machine was last 1 times.

Under `linger`, a typical read took 349 ms, and the slowest 1% 384 ms. That is the slowest owner's rush, times the 2.25 of its stopping rule. With a new leader, a calm window took 419 and 636 ms.

## What that says

- **A calm window is work.** In the rush, owners are 88% busy, with next to no bytes. Each message and system call counts.
- **A storm is a tail.** The bytes are in after about 160 ms, at the link's rate. The typical owner has merged at 250 ms, and the last at 404. That one had done 150 ms more work. In four profiles of four, it was collecting garbage.
- **A storm with a lost leader is waiting.** For 0.8 s the new leader was 42% idle. It had a view of every committee for the last half second of that.

## The last call

If an owner has failed, a set waits for a last call whenever absent reports could change what it says of one of that owner's lines. Two things made that slow.

| finding | change |
| --- | --- |
| In a varied storm, half of all views have a line that lacks one strong report to be a clear fault. Each counted as unsure, though all those lines alerted anyway. The call then had every aggregator fetch the reports of 230 committees again. | A view is unsure only if such a line does not alert by its own committee's evidence. |
| The call was timed from when most views had come, plus the time of a storm's turns, plus a quarter. But a new leader gets its views after the turns. | It is made as soon as each committee has a view, and those have four fifths of all seats. |

Together they took four such storms from 1.17 to 1.56 s to 0.73 to 1.05 s, for the slowest reader, on the same machines and seed. They were not timed apart. In the simulated test of the second, a set takes 1.01 s without it.

A set also made that call if 1% of the committees lacked a punctual seat, which fickle liars bring about in most windows. That was ten times as strict as an owner that has not failed. Both now go on without 0.5% of the punctual seats.

## Garbage

A storm allocates only about 50 MB until its set. But garbage from earlier windows could leave less room than that, so some owner nearly always began a collection in its rush.
An aggregator now collects ahead of the close if the room is short.

**A wrong guess** was that this would end the tail. No collection fell into a rush afterwards, but storms took 0.51 to 0.62 s, against 0.54 to 0.67 s.
Keeping that much room in calm too took the collections of a calm window from about 120 to 310 ms, in noisy profiles. So an aggregator now makes room only for a window like the last, and the first window of a storm gains little.
Traces show two further causes of the tail. The leader is an owner too, and takes in the others' views during its own rush. And an owner that is short of processor time misses its heartbeats, so another stands in for it, and has up to 45% more to merge.

## The large size

The question: at 20 million lines on three sites, which phase holds a storm, a lost site and the return from an outage? One machine cannot hold that fleet beside 42 aggregators with cores and links of their own.

Nine voters and 33 mergers had 2 cores each, on sites 30, 50 and 80 ms apart. Forty machines had the 120,000 collectors, and four the readers. Every second, 250 addresses changed. Every fourth window was a storm on every line, so nearly all lines had active faults throughout. In every twelfth, the leader's site was killed for 25 s.
Both runs passed their scores, with every clear fault. The check of all replicas' copies was cut short.

The limit for a storm is about 1.3 s. An owner takes 32 MB in 260 ms, the leader 46 MB of views in 370, eight followers 5 MB each in 320, and their readers 22 MB in 180. The round trips add 160 ms.

| slowest reader | 6519ff27 | with the two changes below |
| --- | --- | --- |
| Calm, beside no failure: typical | 0.9 s | 0.69 s |
| Storms | 2.1, 2.7, 3.0 and 6.0 s | 2.5, 2.8 and 3.4 s |
| Storms with the site lost | 5.3, 6.6 and 8.0 s | 4.8, 5.6 and 7.3 s |
| The window after those | 2.5, 2.7 and 4.0 s | 1.4, 1.6 and 5.5 s |

The two had different machines, and the second had other changes too. The last figure of its last two rows is the leader's, from just after the score. The tables are of the second.

Calm: 15 windows. A typical read took 685 ms, and the slowest 1% 1583 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 212 | 271 | 523 | 28% | 43% | 15% | 15% | 0% | 7% |
| Owners have merged | 315 | 461 | 534 | 24% | 25% | 5% | 46% | 0% | 1% |
| The leader has enough views | 591 | 591 | 591 | 36% | 40% | 12% | 12% | 2% | 2% |
| It has ranked them | 639 | 639 | 639 | 42% | 34% | 17% | 7% | 7% | 2% |
| Aggregators have the set | 685 | 780 | 807 | 16% | 24% | 3% | 58% | 1% | 1% |
| Readers have it | 683 | 689 | 724 | 8% | 28% | 2% | 62% | 2% | 0% |

Until it had merged, the last owner took 4.0 MB, 445 ms of Quorvet's, 592 of the kernel's and others', and 256 stolen. The others took 3.7 MB, 246 ms of Quorvet's, 323 of the kernel's and others', and 127 stolen. One machine was last 5 times.

Storm: 3 windows. A typical read took 2617 ms, and the slowest 1% 3512 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 358 | 472 | 2005 | 28% | 45% | 13% | 14% | 0% | 41% |
| Owners have merged | 767 | 998 | 2013 | 24% | 23% | 4% | 49% | 0% | 3% |
| The leader has enough views | 1543 | 1543 | 1543 | 39% | 40% | 11% | 10% | 3% | 28% |
| It has ranked them | 1902 | 1902 | 1902 | 46% | 39% | 13% | 2% | 2% | 16% |
| Aggregators have the set | 2241 | 2381 | 2662 | 13% | 17% | 2% | 68% | 6% | 8% |
| Readers have it | 2617 | 2715 | 2777 | 16% | 20% | 4% | 61% | 6% | 7% |

Until it had merged, the last owner took 18.4 MB, 728 ms of Quorvet's, 895 of the kernel's and others', and 315 stolen. The others took 31.6 MB, 493 ms of Quorvet's, 603 of the kernel's and others', and 184 stolen. One machine was last 2 times.

**The leader was the bottleneck,** 95% busy while 41 others waited. In calm windows it used a whole core.

| finding | change | gain, by the leader's profile of calm windows |
| --- | --- | --- |
| After a storm, a window has hundreds of commits of anchors. Each made a new version of the active faults, and every committee's notice was made afresh for the mergers. | Versions share the notices of the committees in which no line has changed. | From 35% of a core to under 3% |
| Each view and each commit woke the leader, and each step visits all 4,304 committees. | It rests for twice as long as a step took, and 15 ms at most. | From 8% to 6% |

### What stands in the way

- **Views take 2.3 bytes a line,** and all pass through one link and one tunnel. Owners could send grades in place of levels for the lines that alert anyway, at 0.3 bytes. But a tenth or more of a varied storm needs its exact level, so a view would need two lists. It was not built.
- **The slowest machines.** With a site lost, a third of the mergers took two to three times as long as the rest for as many reports. Their acknowledgements were then overdue, so collectors sent again, and the leader's last call asked every owner once more. The slowest three had 7,300 to 9,100 reports, where 5,800 was their share.
- **The label** hashes 20 million names after the set, and the next set waits for it. That takes 0.6 core-seconds, but once took 8 s beside a new leader's other work. The digest begins with the label, so it cannot start sooner.

## The return from an outage, with mergers

At the large size, all voters were down for 45 s, and one for 10 s more. **Four windows after their return were deferred too,** and four leaders in a row gave up the lead. Each merger had accepted about 200,000 connections.

The question: what becomes of the connections that mergers keep through an outage? A third of the size answers that, with as many links on each merger: three voters, twelve mergers, 43,200 collectors and 7,200,000 lines. All voters were killed for 45 s.

The connections stayed. But a collector with no link tried ever more aggregators, every few seconds. That kept the mergers' machines 85% busy, and filled the returning voters' queues, so their dials to each other timed out.
A collector whose three owners all keep its connections now tries the next two at once, and any other seldom.

| one run each, on the same machines | before | again only after 30 to 60 s | one further dial in 12 to 24 s |
| --- | --- | --- | --- |
| Dials of 3,086 collectors | 115,000 | 42,000 | 15,700 |
| From the voters' start to a leader | 9.0 s | Not noted | 1.3 s |
| To the first published set | 18.9 s | 10 s | 8.6 s |

The last of those always dialled the same aggregator, so it could miss the one that worked. A test showed that. Each now has its own pause, which grows with its place in the order, and with the fleet's size.
That form was changed once more, [below](#the-outage-at-the-large-size-again). Its price: if a committee's three owners are cut off, and the next two as well, a large fleet takes a minute or more to find a sixth, and not 5 s. Its faults then come in addenda.

**What is left.** The leader asks every aggregator for what it lacks after 2 s, so each merger took 9,000 reports and not 3,000. Mergers keep connections for only 2 minutes. Collectors of 0.6.0 dial as before.

## Against the release

The question: on the standard network, and in turn on the same machines, how do the full size's windows now compare with 0.6.0's?

The set-up was as at first, with 12 windows a run, a storm in every third, and the leader killed for 6 s just after every other storm's close. The seeds were new. "Now" is fe43e604. Every run passed its score, with every clear fault. The check of all replicas' copies was cut short.

| ms | 0.6.0, three runs | now, in turn with those |
| --- | --- | --- |
| Calm: typical | 292, 292, 282 | 233, 219, 191 |
| Calm: slowest 1% | 318, 360, 330 | 361, 287, 285 |
| Storms: the slowest reader | 2,340, 1,446; 1,574, 1,325; 1,208, 1,361 | 711, 559; 496, 497; 649, 596 |
| With the leader killed | 2,522, 2,436; 2,328, 2,578; 2,930, 2,138 | 1,094, 727; 952, 860; 735, 966 |
| Weak faults found, of those that the cutoff would | 99.2%, 99.0%, 99.2% | 98.6%, 98.7%, 98.5% |

Half of those calm windows came within 20 s of a kill. So the shorter waits cost 0.3% to 0.8% of the weak faults here. These are the three new runs together:

Calm: 24 windows. A typical read took 218 ms, and the slowest 1% 360 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 89 | 108 | 150 | 38% | 45% | 1% | 16% | 0% | 12% |
| Owners have merged | 124 | 169 | 169 | 24% | 19% | 2% | 55% | 6% | 1% |
| The leader has enough views | 176 | 176 | 176 | 19% | 23% | 6% | 53% | 10% | 1% |
| It has ranked them | 187 | 187 | 187 | 58% | 28% | 3% | 11% | 15% | 1% |
| Aggregators have the set | 192 | 194 | 194 | 30% | 35% | 3% | 32% | 26% | 6% |
| Readers have it | 214 | 216 | 218 | 36% | 32% | 2% | 30% | 23% | 3% |

Until it had merged, the last owner took 1.7 MB, 139 ms of Quorvet's, 134 of the kernel's and others', and 8 stolen. The others took 1.7 MB, 103 ms of Quorvet's, 107 of the kernel's and others', and 3 stolen. One machine was last 11 times.

Storm: 6 windows. A typical read took 491 ms, and the slowest 1% 630 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 184 | 221 | 288 | 35% | 50% | 7% | 7% | 0% | 63% |
| Owners have merged | 280 | 305 | 305 | 35% | 18% | 6% | 41% | 6% | 5% |
| The leader has enough views | 312 | 312 | 312 | 28% | 38% | 4% | 30% | 0% | 18% |
| It has ranked them | 326 | 326 | 326 | 53% | 17% | 4% | 26% | 8% | 41% |
| Aggregators have the set | 358 | 406 | 406 | 35% | 26% | 2% | 36% | 13% | 27% |
| Readers have it | 486 | 514 | 559 | 29% | 26% | 2% | 43% | 16% | 16% |

Until it had merged, the last owner took 17.7 MB, 253 ms of Quorvet's, 271 of the kernel's and others', and 55 stolen. The others took 17.5 MB, 212 ms of Quorvet's, 239 of the kernel's and others', and 41 stolen. One machine was last 3 times.

Storm, with a new leader: 6 windows. A typical read took 827 ms, and the slowest 1% 1091 ms.

| phase | half | 90% | last | Quorvet | kernel and others | stolen | idle | disk | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 181 | 219 | 406 | 35% | 50% | 8% | 8% | 0% | 60% |
| Owners have merged | 282 | 483 | 483 | 34% | 34% | 8% | 24% | 2% | 15% |
| The leader has enough views | 656 | 656 | 656 | 47% | 34% | 6% | 12% | 12% | 20% |
| It has ranked them | 682 | 682 | 682 | 55% | 21% | 13% | 11% | 2% | 5% |
| Aggregators have the set | 716 | 717 | 717 | 31% | 26% | 4% | 39% | 8% | 36% |
| Readers have it | 807 | 840 | 860 | 47% | 38% | 5% | 11% | 11% | 25% |

Until it had merged, the last owner took 22.0 MB, 399 ms of Quorvet's, 425 of the kernel's and others', and 107 stolen. The others took 18.6 MB, 226 ms of Quorvet's, 280 of the kernel's and others', and 49 stolen. One machine was last 3 times.

A storm now takes twice its limit, and so does one with a lost leader. Its tail is gone. In the rush the machines are 92% busy, and over half of that is the tunnel. The readers' 110 to 150 ms is three times what their bytes need, and is not explained.

## The outage at the large size again

The question: with the final pacing of dials, does the large size still defer windows after its voters have returned?

**It does, and no less.** This was b34bf7eb, with all voters killed for 40 s. They had a leader 4 s after their start, and a merger accepted 55,000 to 76,000 connections in the whole run, and not 200,000. But 80 s later, windows were still being deferred, and ten leaders had given up the lead. The run was stopped there, with no score.

My wrong guess was that the dials were the whole cause, as they were at a third of the size. What the logs show besides:

- The first leader's machine was 95% busy or stolen, and applied its own first commit 7 s after a merger had it. In the earlier run's profiles, voters were serving the scorers' lists of 20 million blind lines, indexing names and recalling incidents. The first two take about a core-second each.
- One merger, on a machine that lost a third of its time to its host, had 600 reports of its 3,300 for two windows, while another had 8,000 to 11,500. It seems to have lost the connections that it kept.
- Each leader was blamed for the age of one old late list, and gave up within seconds. That was [fixed](large-edits-tested.md) after this build.

Before the outage, its two storms took 2.1 and 2.4 s, and calm windows 0.59 to 0.72 s.

A tester then showed that the pause broke a promise: if the cluster returned while three owners stayed cut off, their collectors took 11 to 25 s to try again, and not 2. So the two nearest aggregators are now tried as before, and only those beyond wait. Voters are among those, where mergers carry the links. That last form has not run on separate machines.

## The outage at the large size, a third time

The question: now that long lists, missed windows and incidents wait while a set is due, and again once collectors no longer all dial the first voter, how soon after its voters' return does the large size publish again? One machine showed the gain with far fewer links. Only separate machines have 120,000 collectors' dials beside voters of 2 cores.

The set-up and the flags were as before, with a new seed for each run. In each, one site was killed for 25 s just after a storm's close. Later all voters were killed for 40 s, with a storm in the outage and another 22 s after it. Each build ran once, on different machines.

| | long lists and missed windows give way | 9d08866f, with [the rest](the-present-goes-first.md) |
| --- | --- | --- |
| From the voters' start to a leader | 6 s | 7 s |
| Deferred windows that closed after their start | 6 | None |
| The sets after that start | Deferred, 12.5 s, 14.3 s, then five deferred | 14.3 s, 5.4 s, 3.6 s for the storm, 0.85 s |
| Storms, for one machine's slowest reader | 2.7, 3.1, 2.7 and 2.7 s | 2.1, 2.3, 3.1, 2.3 and 2.3 s |
| The storm with a site lost | 6.5 s | 6.2 s |
| Calm windows, but for the three after that loss | 0.60 to 0.99 s | 0.58 to 1.2 s |
| A voter's most memory | 2.6 GiB | 2.35 GiB |

In the first, the leader's machine had no idle time for 75 s. A thousand collectors a second dialled it, since every collector's search for a second aggregator began at the first seed. That was the main cause, and one machine's runs could not show it.

The first live set still takes 14 s, where the aim is 5. Its window closed 2 s after the voters' start. They took 3 to 6 s to open their stores and 1 s to elect, and the leader had most views 2 s later. It then waited 7 s more, for the last of the returning collectors.

The scorer was stopped before it had printed its result, so there is no table of phases. Its rows show no clear fault lacking from a published window. Whether the deferred windows' addenda got all of theirs was not checked.
