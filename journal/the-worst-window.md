# The worst window at the large size

## The question

At 20 million lines on three sites, which phase holds a storm with a lost site, and which the return from an outage? How far is each from its limit, and do the changes that follow bring them closer?

One machine cannot say. It cannot hold 120,000 collectors' connections beside 42 aggregators with cores and links of their own, and earlier causes showed only with that many.
The smallest set-up that has them is the one of [the earlier runs](large-size-on-machines.md#the-set-up), with 221 cores.

The last runs ask two more questions that need separate machines. How do the large and the full size compare with 0.7.0 and the first baseline, in turn on the standard network? And how long does a calm set take with 12,000 real collectors, which need 360 cores?

## The method

Nine voters and 33 mergers had 2 cores and 1 Gbit/s each, on sites 30, 50 and 80 ms apart. Forty machines had the 120,000 simulated collectors. Four had the 40 readers in the first run, and ten after it. Every second, 250 addresses changed.
The flags were `--source p-values --attack mixed --storm-every 4 --storm-share 1 --storm-varied`, with a new seed each time. The leader's site was killed 50 ms after one storm's close, for 25 s. Later all voters were killed for 40 s, and started 2 s before another storm's close.

Times are in ms from the close. The network is a tunnel on the machines' own cores, which shows as "kernel". Each borrowed set of machines has its own speed: calm windows took 0.5 to 0.7 s on the first two, and 0.9 s on the third.
Runs that compare one change with the next had a profiler on, and ran once each.

## The limits

| | how it is counted | the limit |
| --- | --- | --- |
| A storm | An owner takes 16 MB of reports in 130 ms. The leader takes 25 MB of views in 200, eight followers 3.75 MB each in 240, and a voter's readers 17 MB in 135. Round trips add 160. | 0.9 s |
| With a site lost | Owners take half as much again, and the copies with it, in 390 ms. The election fits into that. Five followers take 150 ms, and a majority now needs the far site. Each voter has seven readers, for 200 ms. | 1.2 s |
| The return | The log's guard and an election take 1.2 s from the start. That is over by the close, so the rest is a storm. | 0.9 s |

## Before

This is ffb12e4d, on the first machines.

A storm with the site lost:

| phase | half | 90% | last | Quorvet | kernel | stolen | idle | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 439 | 938 | 3490 | 23% | 45% | 17% | 15% | 37% |
| Owners have merged | 1307 | 2794 | 3543 | 30% | 29% | 12% | 29% | 7% |
| The leader has enough views | | | 2684 | | | | | |
| It has ranked them | | | 2793 | | | | | |
| Aggregators have the set | 3351 | 3563 | 3958 | 29% | 32% | 13% | 26% | 12% |
| Readers have it | 3681 | 3779 | 3879 | 29% | 38% | 17% | 16% | 6% |

**That was a tail.** The last owners were slow machines, which got 8% to 18% of their cores for the program in the first second. About a fifth more bytes came at 1.7 s, when acknowledgements were overdue. The last took 80 MB, and the others 60.

The return:

| phase | half | 90% | last | what the machines did |
| --- | --- | --- | --- | --- |
| Voters have loaded | | | 3200 | They computed. The guard waited for the slowest. |
| A leader | | | 4330 | |
| Owners have merged | about 7400 | about 10500 | about 12700 | They had no idle time. About half was the kernel's. |
| The leader has enough views | | | 12256 | It was a third to a half idle. |
| The set is committed | | | 12927 | |
| Readers have it | 13338 | | 14069 | |

**That was work, and nearly all of it needless.** Each merger reopened 11,000 links at about ten packets each. By count it also held about 7,000 dials of collectors that were looking for another aggregator, which took 29% of its profile. Those dials kept it 30% to 100% busy all through the outage. The leader's requests then went to all three owners of each late committee.

## The changes

| change | why |
| --- | --- |
| **Deposits.** A collector with no link sends its report on a connection that an owner keeps. The owner names what it holds when it calls back. | The set needs reports, and not links. A report that rests on probes is not deposited, since an address that is put after the outage may change it. |
| An aggregator that is out asks the others, and tells its collectors which are out too. Those are then dialled once a minute or two. | A dial can find a cluster whose owners alone are cut off. So only an aggregator that has just answered is vouched for. |
| A first link whose reports are all deposited is called back one turn later. | The first turn goes to merging. |
| A storm's reports go in one wave, and their copies in a second. | The last copy leaves when it did before. A report reaches one aggregator sooner, and two up to 130 ms later than it did. |
| A large report is repeated after up to 2.5 s, and not 1.7. The last call no longer waits for the copies' time. | The longest wait was 2.5 s already, for larger fleets. |
| [A voter's start](a-voters-start.md), and [a storm through one leader](a-storm-through-one-leader.md) | |
| One [strain](../internal/aggregator/strain.go) replaces three tests for a storm. | It gains no time. The leader's test by views' bytes and the fixed lull remain, and the waits do not come from one schedule. |

| the slowest read, s | storms | a site lost | the first live set | the next | from the start to a leader |
| --- | --- | --- | --- | --- | --- |
| ffb12e4d, with ten readers a machine | 3.8, 3.3, 2.6, 2.5 | 3.9 | 14.1 | 5.1 | 6.3 |
| Deposits, the word on others, waves and later repeats | 2.4, 2.2, 2.0, 2.0 | 3.4 | 7.5 | 1.0 | 5.7 |
| And smaller views, a quicker load, and no call back while a set is due | 2.1, 1.7, 2.2, 1.9 | 3.3 | 6.0 | 2.4 | 4.9 |
| And the guard beside the load, and no spare dials before the call back | 2.2, 1.8, 2.0, 1.5 | 3.2 | 3.7 | 1.8 | 2.3 |

The first row is of other machines, and its storms are mostly slower for its crowded readers: their commits took 1.6 to 2.0 s, and the second row's 1.5 to 1.9. So **the waves alone gained no time that shows**, beyond about 50 ms at the owners. The changes within a row were not timed apart.

The last row's storm with the site lost:

| phase | half | 90% | last | Quorvet | kernel | stolen | idle | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 307 | 743 | 1878 | 23% | 47% | 17% | 14% | 46% |
| Owners have merged | 997 | 1478 | 1912 | 31% | 33% | 11% | 25% | 4% |
| The leader has enough views | | | 1806 | 28% | 25% | 5% | 42% | 11% |
| It has ranked them | | | 1873 | 42% | 29% | 7% | 23% | 16% |
| Aggregators have the set | 2628 | 2721 | 2784 | 19% | 23% | 5% | 53% | 7% |
| Readers have it | 3060 | 3140 | 3189 | 48% | 30% | 11% | 11% | 19% |

Its other storms:

| phase | half | 90% | last | Quorvet | kernel | stolen | idle | link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reports reach their owners | 274 | 376 | 557 | 28% | 45% | 14% | 13% | 50% |
| Owners have merged | 440 | 523 | 588 | 28% | 18% | 5% | 48% | 4% |
| The leader has enough views | | | 894 | 44% | 33% | 13% | 9% | 31% |
| It has ranked them | | | 943 | 55% | 39% | 2% | 5% | 22% |
| Aggregators have the set | 1345 | 1374 | 1452 | 17% | 24% | 6% | 53% | 6% |
| Readers have it | 1627 | 1682 | 1766 | 14% | 15% | 5% | 66% | 12% |

In its return, owners had the reports at 0.5 s, the leader was elected at 0.3 s and had all views at 1.9, and the set was committed at 3.2. Three deferrals and the set before it went first.

## What failed

- **No call back while a set is due** gave the quickest return, and [kept reports from sets](bugs/outage-links-wait-for-the-set.md) after a second failure. Without it, the leader's steps from its election to the commit take 3.4 to 4.6 s, and not 2.9. Those were slower machines.
- **My wrong guess** was that the word on other aggregators could lapse once the cluster was back. Collectors then dialled spare links while their owners were calling them, and the next window took 2.4 s.
- Not built: copies that wait until the report is acknowledged. They would halve the bytes of a rush, but a collector and its owner could then fail together, and lose the report.
- Not built: mergers that keep their links through an outage of all. They cannot tell that from a cut between themselves and the voters.

## Pushed further

One run of 26f87411 had a storm in every window, on the second machines. No clear fault was lost in it, and no readers disagreed.

| with | the slowest read, s |
| --- | --- |
| Storms back to back, and edits | 1.6 to 2.3 |
| One site 300 ms away, with 1% loss | 1.9 to 2.1 |
| All voters down for 40 s, and a site killed 3.5 s after their start | 8.7, 6.8 and 3.9, and then 2.1 to 2.7. The window before those was deferred. |

More lines were not tried.

## Beside the release

This is 48c6ff8b, in turn with 162cce8b and the first baseline, on the third machines. Each had three runs, with its own fleet and readers. Later commits change none of this path.

| the slowest read at the large size, s | 162cce8b | now | target |
| --- | --- | --- | --- |
| Calm: the median window | 0.92, 0.89, 0.87 | 0.88, 0.86, 0.89 | 0.45 |
| The first storm | 2.4, 2.8, 2.9 | 2.3, 2.5, 2.6 | 2 |
| With the site lost | 4.5, 4.9, 4.0 | 3.9, 4.3, 3.6 | 3 |
| The storm 15 s after that site's return | 3.8, 3.7, 3.9 | 3.7, 3.2, 2.7 | |
| The first live set after the outage | Deferred in all three | 5.4, 5.2, 4.9 | 5 |
| The next | 6.9, deferred, 6.9 | 0.9, 1.3, 0.7 | |
| The storm 40 s later | 6.9, 6.9, 6.8 | 2.4, 1.9, 1.8 | |
| A voter's most memory, GiB | 2.3, 2.8, 2.5 | 2.3, 2.3, 2.3 | |

The full size had five voters and the same timetable, with the leader killed for 6 s in place of a site. The first baseline has no regions, edits or varied storms, and its readers take JSON.

| the slowest read at the full size, s | a158f8e | 162cce8b | now |
| --- | --- | --- | --- |
| Calm: the median window | 0.76, 0.77, 0.75 | 0.28, 0.22 | 0.25, 0.24 |
| A storm | 5.9, 3.4, 4.4 | 0.73, 0.61, (0.87) | 0.67, 0.90, (0.59) |
| With the leader killed | 9.6, 8.8, 8.5 | 1.2, 0.87, (1.7) | 1.0, 0.90, (1.2) |
| The first live set after the outage | Deferred in all three | 12.6, 5.8, (6.5) | 8.4, 8.2, (9.0) |
| A voter's most memory, MiB | 1,330 | 607 | 557 |

In the third round two scorers began before their clusters, and gave up. The figures in brackets are those leaders' commits.
**At the full size nothing has gained, and the return was slower in two rounds of three.** Its sets waited for 8,900 to 9,300 reports, and the release's for 8,600 to 9,000. Which change since the release did that is not known.

In its five scored runs, no published window of the new build lacked a clear fault. Only one of them printed a whole score before it was stopped: a mean FDP of 0.10%, and no clear fault lost in the deferred windows either. The five earlier runs lost none either.

With 12,000 real collectors, 30 to a core, one run of 20 calm windows passed its score. Its median was 1.61 s, and its p99 1.80. Half of an owner's reports were in at 0.69 s, nine tenths at 1.15, and the last at 1.54. An earlier build had 2.3 s on other machines, and 1.56 s with younger collectors, so no gain is proven.

## What stands in the way

- **All five voters of the full size:** nobody keeps a connection, so the fleet shakes hands again. One voter accepted 12,300 connections in its first 3 s, for 2,400 first links, and none had idle time for 6 s. A collector tries its next owner after 0.5 s, and the spare links follow at once. Pacing those by the fleet's size is the next step, and must keep the 2 s in which every collector tries again.
- **A lost site:** owners are 86% busy for a second, and over half of that is the tunnel. The commit then takes 0.8 to 1.1 s, against 0.4 with every site. It needs five of the six voters that are left. Why it takes that much longer was not traced.
- **The return at the large size:** the leader defers three windows and publishes the older one first, while links reopen.
- **Calm:** the slowest of 33 owners, whose machines are 83% busy with 7,200 messages each.
- **Real collectors:** each needs [25 ms after its last poll](testing-at-the-last-poll.md), so 30 to a core cannot meet 0.5 s.
