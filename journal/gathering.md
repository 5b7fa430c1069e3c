# Who merges, and how reports travel

## The problem

A window is 42 million p-values, held three times over. The first sketch had every owner merge every committee that it holds, push
its candidates to the leader, and pass missing reports to the other owners. In a 100% storm that is three merges of everything, and six
million candidates into one 2-core machine.

## The leader pulls

Owners keep reports as bytes and tell the leader only which seats they hold. The leader asks one holder for each committee's view. Split
reports go to the leader rather than between owners, since the leader is the one node known to reach every shard that matters.

We did not build the push design, so this choice rests on arithmetic and not on a race: pulling costs one more round trip, and does a third
of the merging and of the shipping. The round trip is 30 ms of a 1 s budget.

What went wrong with it, all found by the audit or by review:

- We treated "the cutoff has passed" as "we know what came by the cutoff". A slow shard, or a leader that woke from a freeze, turned timely
  reports into blind lines. The leader now waits for a census asked after the cutoff.
- Each election gave an overdue window a fresh cutoff, and a restarting follower causes an election. One crash loop could hold a
  window for ever. The cutoff now counts from the end of the outage.
- We collected split reports only when a clear fault was in doubt, so a split could still blind a line for nothing.

## Transport and owners

`go run ./lab/transport` puts one real 2-core aggregator under a fifth of the full fleet's connections, a tenth of them flooding. The current table is in
[docs/performance.md](../docs/performance.md). The first run, on a machine at load 30 to 60:

| transport | owners | close to commit, median | core-seconds a window | memory |
| --- | --- | --- | --- | --- |
| frames | 1 | 73 ms | 0.24 | 155 MiB |
| frames | 2 | 122 ms | 0.39 | 268 MiB |
| frames | 3 | 146 ms | 0.53 | 390 MiB |
| frames | 5 | 261 ms | 0.99 | 622 MiB |
| JSON, HTTP/1.1 | 3 | 5,638 ms | 12.2 | 852 MiB |
| JSON, HTTP/2 | 3 | 7,394 ms | 14.6 | 971 MiB |

Frames are the collector's transport. We did not try gRPC. Three owners is the fewest with which any two aggregators can fail and no report
need be sent again; each owner beyond that costs about 0.2 core-seconds and 115 MiB an aggregator, and buys nothing that is promised.

We had thought of JSON as a convenience that costs only its users, but liars choose their own transport. We blamed the 12 core-seconds on parsing floods
with `encoding/json` and a map, and rewrote the parser to read tokens. Measured again, it cost 12.5: no gain that we could see. The cost was in working out each
collector's size limit, a walk through 3,500 names on every request, however small. Skipping that for short reports brought it to 2.1.

## Acknowledgements

An acknowledgement for each report would put 7,200 writes on each aggregator just as it gathers. A status one second later acknowledges the report,
carries the time, and usually says that the window is decided. It is still the largest single cost in a profile, at about an eighth of the CPU.

## Where the second went on real machines

With 12,000 collector processes on 68 machines the set took 1.12 s, against 0.5 s on one machine, and we suspected the network. The leader now logs a timeline
for each window, and 63 collector processes on one local core gave the same second with no network at all. Collectors did their learning before they reported, and the
grace was waited out in every window. [collector-close.md](collector-close.md) and [stopping-rule.md](stopping-rule.md) have the cures.

A collection of garbage took about 0.25 core-seconds and came every third or fourth window, sometimes during the gathering. An aggregator now runs it in mid-window when
one is near. That costs more collections, one in two windows before we stopped the suspects' tables from being garbage. We did not isolate its effect on the p99.

## When to ask a second holder

At 30 ms of round trip and 0.1% loss, about one window in twenty took 0.6 s rather than 0.3, because an order or its answer waited for TCP to send it again. A fixed 300 ms
is too long for that, and too short for a storm, in which every merge is slow. So we tried a wait that follows the slowest answer in the window. The builds ran in turn on the same machines:

| | fixed 300 ms | adaptive |
| --- | --- | --- |
| Worst of 29 windows, twice each | 585, 624 ms | 636, 486 ms |
| A 100% storm ranked, median (range) | 1,100 ms (736 to 1,662) of 12 | 935 ms (655 to 1,516) of 8 |
| The same, on other machines: the medians of three runs each, of 6 to 12 storms | 1,450, 1,240, 1,083 ms | 1,309, 1,472, 1,028 ms |

We expected the slow windows to vanish, and they did not. We kept the adaptive wait for a while, in the belief that it spared a storm some merges. The last row ended that: the
aggregators' CPU did not differ beyond the noise either, and the wait is a fixed 300 ms again.

## Reports that an outage destroys

The audit twice found clear faults named blind although their reports had been in time.

All five aggregators were killed 3 s after a close, and led again at 5.5 s. The cutoff stayed at 11 s, since that left collectors their 5 s link timeout. But they need the timeout and then a dial, and
the set was ranked with 9 reports of 28. We had kept the short cutoff so that such a window could still be `published`. The label is worth less than the fault, so an outage now always gives a whole cutoff from its end.

In a backlog, the two holders of a committee were cut from the leader for 2.8 s, across the cutoff, and the leader forgot what they had told it. It now remembers, and waits 3 s more. A longer wait would defer
the windows that close after the outage, and so would any wait in a window that no outage has made late. So a limit remains, and [guarantees.md](../docs/guarantees.md#the-promises) states it.
