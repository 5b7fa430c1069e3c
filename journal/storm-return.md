# Coming back from an outage in a storm

## The problem

[Missed windows](missed-windows.md) left two targets unmet. At full size, the first live window took 4.0 to 6.3 s and not 3, and an aggregator reached 684 MiB and not 629.
A steady storm had also become dearer than in 0.4.0.

## The method

There were 2,000,000 lines, all faulty, and 12,000 simulated collectors. A tenth lied, and 2% never reported. The leader and two more of five voters were killed.
The aggregators had two threads each, on seven cores that nothing else used. The fleet shared the other cores of the virtual machine with much other work. Memory is the kernel's high-water mark.
Each row is one run, and the outage ends at a different moment of the window in each. So trust the allocations more than the times.

## What the profiles showed

In the 20 s after the return, the garbage collector had 44% of the leader's processor time, and handshakes under a quarter. The live heap was so near the limit that it ran without a pause.

| cause | change | what it gained, by the profile of that code |
| --- | --- | --- |
| Each newly split committee made a request that named all of them, and holders sent all those reports again. | A request between repeats names only what is new. | 308 reports sent in place of 1,246, in a test of 140, with the next change. Alone, nothing at full size: the repeats still brought 590 MB. |
| The leader fetched a storm's reports from every holder, and a fetch stood for good. | It fetches 100,000 lines at a time, and calls a fetch off. | Its fetched reports and views fell from 78 MB of live heap to 8 to 33. |
| TLS keeps a buffer of twice a link's largest record. | Collectors write records of 960 bytes, still in one write. | 75 to 84 MB became 35 to 49. Collectors of 0.4.0 gain nothing. |
| Late lists, notices of faults, and the suspects' open faults were grown from nothing each time. Each commit of anchors made a bitmap of all lines. | They reuse their memory, and a mark visits only its blocks. | Of the leader's 7.4 GB in a backlog, notices had been 0.47 GB and late lists 0.96. See also the steady storm. |
| The whole fleet waited for its first link at the two aggregators that had stayed up. The other three served spare links, in no order, so reports were scattered. | A dial to an earlier owner takes over as the first. | In one run, two returning aggregators stopped at 2,301 and 2,256 links, which is their own share. No gain in time could be told from the noise. |
| Spare links brought the reports of final windows again, and evidence was kept until the next close. | Final windows count against the evidence's budget at once. | By arithmetic, 33 MB at each close. Not measured alone. |
| The backlog was pulled while the fleet was linking. | It waits while a live set has reports, for 10 s at most. | Not measured alone. |

## Full size

| build | down | load | first window after most had linked | backlog gone | most memory | the leader until then |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 120 s | 100 | 2.3 s | 38 s | 691 MiB | 46 core-s, 8.3 GB |
| Small records, less garbage, short requests | 120 s | 120 | 8.1 s, with the fleet itself 5.4 s late | 30 s | 685 MiB | 42 core-s, 6.7 GB |
| With rationed fetches, and more room for garbage | 85 s | 100 | 1.4 s | 20 s | 624 MiB | 25 core-s, 4.5 GB |
| The same | 90 s | 190 | 7.6 s, the fleet 4.2 s late | 31 s | 706 MiB | 37 core-s, 5.3 GB |
| With first links at first owners, and a limit 20 MiB lower | 70 s | 510 | 11 s, the fleet 11 s late | 32 s | 713 MiB | It was deposed. |
| With fewer copies of late alerts. The fleet also used the aggregators' cores. Two runs. | 70 s | 95 | 2.1 and 9.8 s | 36 and 38 s | 621 and 702 MiB | It was deposed in both. |
| The same, on separate cores | 200 s | 120 | 0.9 s | 41 s | 625 MiB | Not noted |
| Final windows always count against the budget, and the limit is 15 MiB lower again. On six cores, beside a smaller fleet. | 74 s | 65 | 0.9 s | 23 s | 599 MiB | 21 core-s, 3.8 GB |

None of these runs lost a clear fault. A window that closes while collectors are still linking waits for them, so it can take 10 s.

After the run of 200 s, all five were stopped and started twice, still in the storm. No window was deferred, and the worst sets took 1.9 and 10.8 s. Memory reached 618 and 654 MiB,
and 675 on the one that then served the lines of every storm window in turn. With the last build, two such restarts deferred none either. The worst sets took 6.2 and 1.2 s, and memory reached 621 and 602 MiB, or 627 with those reads.

One more run had no cores of its own, and each aggregator got about 0.4 of one. A minute after the return, sets took 5 to 8 s, and no list of the backlog had ended. It was stopped there.

## A steady storm

This is 700,000 lines, with all five aggregators on one core. The five builds ran side by side, each on a core of its own, at a load of 500 on the others. The figures are the means of six windows, for all five aggregators.

| build | core-seconds a window | MB allocated | collections | most memory of one, MiB |
| --- | --- | --- | --- | --- |
| 0.4.0 | 3.33 | 500 | 14 | 335 |
| Before | 3.93 | 621 | 20 | 321 |
| Only with less garbage | 3.37 | 444 | 13 | 332 |
| Only with more room for garbage in a storm | 2.75 | 435 | 6 | 334 |
| Both, and the changes to fetches and records | 3.00 | 379 | 6 | 333 |

The rise came from anchors, which made about a third of a storm's garbage. Between closes, every 20 MB of that cost a whole collection. The last two rows differ by less than their own windows do.

## Wrong guesses

- That handshakes were the cost. Much of what the profile put under them was help for the garbage collector.
- That the leader's 450 MB of notes were views. They were reports.
- That no backlog should be pulled in the first 10 s. Two tests, in which no live window has a report, then waited for nothing.
- That any dial to an earlier owner may take over. When all three links are cut at once, that wasted a handshake in 2 runs of 20. The first dial now has its head start.

## What is left

Memory has little margin. It passes 629 MiB when the aggregators or the fleet are starved. The last build was not tried so, nor with an outage of 200 s. Starved leaders were also deposed. Thousands of handshakes wait in each aggregator's queue, with a goroutine each.
The leader holds a storm's alerts as 8 bytes a line in up to four places at once. The store allocated 0.8 GB to compact twelve windows of backlog.
