# A calm window, by cause

**The target was half of 0.6.0's cost while addresses change. It is missed: the median is 0.94 of it.** [A later attempt](fewer-frames-and-wake-ups.md) got further.

## The problem

A calm window cost six times what receiving its messages does. And since that release, [the word on addresses](complete-addresses.md) had added a write to every link in use, in every window.

## How it was measured

Five aggregators with `GOMAXPROCS=2`, 40 readers and the simulated fleet shared four cores of a 32-core virtual machine, whose load from other work was 25 to 150.
The same build's cost drifted by half within minutes. So builds ran **at the same time**, and only ratios count. Costs are from `/proc`, and causes from `perf`.

- Single changes: one cluster at full size with 25 new addresses a second, whose followers ran different builds. Ten periods of 30 s.
- Against the release: two clusters at **half** of the full size, with 13 addresses a second and closes 5 s apart. Two at full size starved each other at their start.

## What each change gained

| change | gain by itself |
| --- | --- |
| A committee's new addresses are measured once, and not by each link. Addresses and questions are sent from one goroutine. | 7% (from -2% to 15%) |
| Peers' sockets and the log's pipe use raw system calls, and the links' poller waits in Go's own | 5% more, and a quarter fewer wake-ups |
| A link drops its parsed certificate | Three tenths of the heap's objects, and 2.7 KB a link. Its time was lost in the noise. |
| Small reads are charged in bulk, parking allocates nothing, and the review spares a map and a comparison | Each was about 1% of a profile. None was timed alone. |
| Neighbouring lines' anchors are read with one seek | Look-ups were 2.4% of a profile in the first pass. Not timed alone. |

Half of all wake-ups were the runtime's monitor thread. Every ordinary system call wakes it, and a call that blocks, as the poller's did, keeps it polling for 10 ms.
Handing the links' epoll set to Go directly would wake a thread for each packet of a rush. So a second set holds the first, and is armed only during a wait.

The seek was [tried before](wake-ups.md#not-kept), and dropped because tests timed out. The tests' disk sorted all its keys for each scan. Lines that are not neighbours still get a look-up each.

## Against the release

| core-seconds a window, in periods of 30 s after the fourth minute | | | | | |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 3.15 | 3.15 | 2.58 | 3.03 | 3.74 |
| Now | 2.71 | 3.11 | 2.42 | 2.53 | 3.91 |
| Ratio | 0.86 | 0.99 | 0.94 | 0.83 | 1.05 |

The last period was also being profiled. In minutes two to four the new build took 3.1 to 3.6, beside the release's 3.2 to 3.6.
In its first minute it took 6.2 and 4.5, since it pulled the windows from before its fleet had linked, again and again.

| cause, in that last period | 0.6.0 | now |
| --- | --- | --- |
| Writing to links, with finding the new addresses | 0.65 | 0.81, of which 0.23 is the word on addresses |
| Reading links, with the poller | 0.56 | 0.61 |
| The scheduler and the monitor | 0.85 | 0.76 |
| The log and the store | 0.59 | 0.69 |
| All | 3.76 | 4.06 |

With 5% of lines off, decoding, applying and reviewing them added about 3% to a profile.

## Mergers

Four cores held three voters and seven mergers at the full size, which is 5,100 links each. The large size was not run. This is one profile of 20 s in the fifth minute, during the first pass over the anchors.

| cause | the mergers, of 5.3 core-seconds | the voters, of 1.8 |
| --- | --- | --- |
| Writing to links: Statuses, the word on addresses, and addresses | 13%, 8% and 5% | |
| Reading links, with the poller | 25% | |
| The scheduler and the monitor | 22% | 25% |
| Collecting garbage | 7% | 5% |
| The review for suspects | 5% | |
| Anchors, with the feeds that carry them | 3% | 18% |
| The log and the store | | 17% |
| Heartbeats and views | 3% | 9% |
| Merging | 3% | 2% |

So a merger is its links. What mergers add falls on the voters: each answer about anchors is relayed by itself, and each feed's bulletins take 6% of the voters' time.

## What did not pay

| option | outcome |
| --- | --- |
| One thread | Switched every 20 s on two followers in turn: the one with one thread cost 9% to 18% more than the other, in four of four periods. A voter also needs [more threads](pauses-and-elections.md) for its heartbeats. |
| Huge pages | Two followers' heaps were collapsed from outside, and then cost 5% to 16% less than two others in four periods of five. Not built: Go has no way to ask, each growth of the heap loses the advice, and memory that is given back returns. |
| The log beats every 400 ms between windows | A trial saved a tenth, and a frozen leader was then replaced after 1.25 s. The table of failures says 350 ms, and edits need a leader within their 5 s. |
| Collectors ask for the word on addresses only when a line has fallen silent | By estimate half of all committees have such a line in a window, and a question costs as much as the answer. Not built. |

## The simulator's clocks

Simulated collectors' connections hid their sockets, so they could not allow for a Status's delay. With 30 ms of round trip and 126 collectors, three runs each in turn:

| median ms after the close | before | now |
| --- | --- | --- |
| Nine tenths of the reports are in | 38, 35, 38 | 20, 21, 19 |
| The leader can serve the set | 149, 136, 139 | 145, 139, 135 |

So reports come 17 ms sooner, which is only a better measurement. It gained the set nothing while owners waited at least 80 ms. None of the cost above is due to it.

## The limit that was reached

A collector costs about four writes and two reads a window, and two thirds of a write is the kernel's. Links are a third of the cost at half size, and nearer half at full size.
The log, the scheduler and heartbeats are another third, and are spread over dozens of timers. So half of the release's cost needs fewer frames and fewer beats, and each of those is what notices a failure:

| frame | share of writes | without it |
| --- | --- | --- |
| The word on addresses, on the second link | An eighth | It goes there only in every other window, by accident of the pings. It could go only while some aggregator is silent. |
| New addresses, on the second link | A tenth | A stalled first owner would delay them by up to a window. |
| The second link's ping every 20 s | An eighth | A report could lack its copy for a minute. |
