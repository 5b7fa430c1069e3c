# Forgetting is not knowing

Five cases from one tester had two causes. A state that is sent only on change was trusted after its record had been broken. And a sample that was dropped left its line to be judged by its other metrics.

## The two rules

1. A state is held or unknown. Whatever may lose a change either reads it back or makes the state unknown.
2. A sample that cannot be tested marks its line, until its stream is tested again or has missed two polls. That replaced the special mark for too many metrics.

## Options

| problem | option | result |
| --- | --- | --- |
| A crash | Doubt every state | Not built. Each healthy line would be blind until its link next changed. |
| | Save the baselines at each change | Not built. It holds the lock that reports need. |
| | A log of changes, synced before the write is confirmed | Chosen. A full disk empties the log, which stands for a loss, so the feeds go on. |
| Kafka's past | Read each partition from its start | Not built. Lines would be blind for as long as days of records take, even in a plant with no such states. |
| | Read back from the newest, in growing stretches | Chosen. Each stretch's states are final, so nothing waits for the rest. |
| A late metric | Test all that is under a minute old, as for direct writes | Not built. A pipeline that catches up slowly would page for faults that are over. |
| | A usual delay for each series | Chosen. |
| A held partition | Always behind | Not built. A producer that commits every few seconds would blind its lines most of the time. |
| | Excuse what the last two holds both lasted | Chosen, up to 20 s. |

## What failed on the way

- A link that was read back as down was only blind, as an unused port is. Superseded samples now count for whether it has ever worked. The random test showed that stale polls must too.
- With its own allowance, a poll of exactly one interval's age was tested or not by chance, and an older test failed in 6 runs of 16. Such a poll is now stale, since the next is due.
- The random test at first asked for verdicts on lines that flap, and on a link whose only "up" had expired. Both are rightly blind.

## Results

`TestNoMishapOfAFeedHidesAFaultOrBlindsALineForLong` puts eight feeds through crashes, stops, new seats, expiry, new topics, stalls and transactions, with mixed lags. All 16 stories failed before, and none does now.

`lab/kafka -seconds 20` was timed alternately on an idle machine, three times each. The later build had other fixes too.

| feed | ns a sample, before | after | MiB resident, before | after |
| --- | --- | --- | --- | --- |
| HTTP | 657 to 771 | 743 to 800 | 60 | 61 to 62 |
| Kafka | 2,629 to 6,571 | 2,600 to 5,486 | 69 to 70 | 75 to 78 |

## Still open

- A state that lies deep in a partition which is not followed is found late. That needs the same message between collectors as [a partition that gets no busier](kafka-test.md#a-partition-that-gets-no-busier).
- A malformed point marks nothing, since its series are not known. Doubting all of a partition's states would let one odd field blind them for good.
- How far the past has been read is not saved. A plant with unused ports and no heartbeats reads it again after each restart, at 1 MiB/s.
