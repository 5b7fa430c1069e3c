# A storm's way to its pages

**Problem.** From a set with 8,000 new incidents until Alertmanager has them all should take 5 s. With [the queue of errands](incident-storms.md) it got there, but had not been timed.
And 50,000 pages from one rule took a leader past its memory.

## The set-up

2 million lines in cabinets of 96, five voters of 2 cores, and Alertmanager 0.25 with the manual's route and 4 cores. A relay of packets put 30 ms of round trip between all of them.
171 JSON reporters gave the verdicts. They give no reasons, so no incident was explained afterwards. Three lines failed in each of 8,000 random cabinets.
The builds took turns on a machine that ran nothing else, three times each. Times are seconds from when the set could be read.

| phase | ffb12e4d | now | limit |
| --- | --- | --- | --- |
| The tracker's step | 0.15 to 0.41 | 0.13 to 0.17 | 0.02 |
| All incidents are committed | 2.0 to 2.5 | 1.7 to 1.8 | 0.7: two round trips, and 0.6 s to apply them |
| The first are in the outbox, and posted | 2.4 to 2.8 | 0.87 to 0.95 | 0.25: four round trips, and 4 MB to four followers |
| Alertmanager has half | 3.8 to 4.2 | 1.7 to 1.8 | |
| It has 90% | 4.8 to 5.4 | 2.1 to 2.3 | |
| **It has all** | **5.2 to 5.5** | **2.2 to 2.5** | 1.9 |
| One silence of everything, until it has all 8,000 ends | 7.3 to 7.4 | 2.4 to 2.7 | 1.9 |

The limit is the first post, and then Alertmanager's own time. Fed on loopback by four posts at once, it took 1.7 s for 8,000 alerts, on another and busier machine.
Before, the leader computed for 2.2 to 2.9 of its 11 core-seconds, and otherwise waited: for 34 commits in a row, then for each of 32 posts and the check of its lead before each. No two phases overlapped.
Now it computes for 1.8 to 2.1 s, and Alertmanager for 2.6 to 3.5. The last alerts are last because Alertmanager takes them in turn.

## The changes

| change | its own gain |
| --- | --- |
| Four parts are stored in each round trip. | About 0.4 s, which is the second row's gain. |
| The notifier offers what it has committed, though more changes are coming. | About 1.2 s, which is the rest of the third row's. |
| Four batches are posted at once, after one check of the lead. | From the first post to the last: 2.8 to 3.0 s before, and 1.3 to 1.6 now. |
| A round posts only news, and lists only some lots. | Among 3,000 alerts, one acknowledgement cost 12,507 posted and listed ones, and now under 1,500. |

These are read off the phases, and were not timed as separate builds.

**Lots.** An end must follow a fresh list, since Alertmanager drops the end of an alert that it suppresses. But a list of 100,000 alerts is 56 MiB and takes 8 s.

| option | outcome |
| --- | --- |
| List by the incidents' numbers | Not built. A URL holds about 600, and each list costs Alertmanager a pass over all alerts. It would never find a stray. |
| List only what is suppressed | Not built. It took 1.3 s among 100,000. But a storm is just when somebody silences everything in Alertmanager, so it would need the lots as well. |
| A hundred lots, by the number's last two digits | Chosen. One lot or eight take about 2 s among 100,000, and 0.1 s among 8,000. With up to 256 alerts, each round takes all lots, as it always did. |

Four posts at once could all time out where one would not, so a round after a failure sends one at a time.

## The tracker

`BenchmarkStorm` and `BenchmarkManyIncidents`, in the same runs. The latter's sums of all changes are equal in both builds. Times are in ms.

| step | ffb12e4d | now | why |
| --- | --- | --- | --- |
| A storm on every line | 223 to 246 | 67 to 85 | Lines are counted by place, and each place is looked up once. |
| The same, with lines in no order | 557 to 602 | 74 to 85 | The same |
| Its next window | 13.6 to 15.3 | 8.3 to 9.1 | Alerts are marked a word at a time. |
| 8,000 tickets, if the inventory has labels | 1,336 to 1,367 | 180 to 225 | The search for neighbours ends once it has seen the whole place. |
| A storm on every line over those | 654 to 751 | 157 to 177 | Their lines join it in one move. |
| 50,000 pages open | 802 to 991 | 393 to 499 | Changes are not copied as they grow. |
| Each window while they stand | 282 to 385 | 124 to 206 | Only places with incidents count lent lines. |

At 20 million lines, in one run of `BenchmarkCost` each on a busy machine, a storm's first window fell from 2.1 to 1.1 s, and a takeover in it from 2.3 to 1.7 s. The step still does not stop for a set.
A new leader also made a bitmap of all lines for each incident that it read back, and no longer does.

## 50,000 pages

They are 99,138 alerts. Each row is one run, with all processes on five cores of a busy machine, where Alertmanager alone needs 15 s for them.

| build | the leader's cores | first post | all | a later cut's page | the leader's MiB, of 628 | elections |
| --- | --- | --- | --- | --- | --- | --- |
| ffb12e4d | 1 | 10 s | 93 s | 9.4 s | 683 | 0 |
| With the changes above | 1 | 4.7 s | 65 s | 3.4 s | 664 | 0 |
| And the lower limit on memory | 1 | 5.7 s | 89 s | 6.9 s | 593 | 0 |
| With the changes above | 2 | 4.7 s | 59 s | 3.7 s | 667 | 0 |
| And the lower limit on memory | 2 | 5.6 s | 71 s | 3.2 s | 591 | 0 |

The wrong guess was that a smaller notifier would bring the leader within its memory. Garbage fills whatever the runtime's limit leaves, and [that limit was wrong](bugs/labels-earn-the-memory-of-addresses.md).
The election of the earlier run did not show in any of these, so no fix of it is proven.

## What stands in the way

- The parts of 50,000 changes are applied one a round trip, in 18 to 28 s on those cores, and the next window is tracked only afterwards. To send several at once, the leader would have to hear each one's outcome.
- Among 100,000 alerts, 8,000 acknowledgements that came within 47 s took 159 s to end, and a silence of everything about 2 minutes. They touch every lot, and Alertmanager was starved: its 100,000 groups keep a core busy by themselves. A silence had ended only 79,000 in 152 s before.
- The leader holds about 200 MiB for them, and so collects garbage often.
- A slow receiver is beyond Quorvet's reach. With a webhook that took about 300 tickets a second and served the pager too, Alertmanager kept timing out and trying again. A later page was in Alertmanager within a second, and reached that webhook after 17 and 21 s, against 29 s with ffb12e4d.
