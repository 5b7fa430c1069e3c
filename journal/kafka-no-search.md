# Kafka's partitions are stated, and never searched for

**Problem.** A collector searched the topic for its records in five ways: hints from common hashes, looks at partitions that grew, a patrol, sweeps, and a dig for old states.
All had budgets, so each left a fault that read healthy meanwhile: a second key in a partition that got no busier took up to 250 polls. No budget can close that, since only the producer knows where it writes.

| option | result |
| --- | --- |
| Keep the search, and tune it | The two known issues stay, at another size. |
| By default, follow where any of the three hashes puts the node's name | Cheap, with no flag. But the manual allowed any suffix and any key, so a second subscription would be missed for good, in silence. That is worse than late. |
| Refuse to start without a stated hash | Safe, but it stops every collector of the release, also in a plant that is small enough to read whole. |
| Fall back to the whole topic when a record contradicts the flags | One stray record, or a producer that has not heard of new partitions, would send a herd of collectors through the whole topic. Not built. |
| **Read everything, unless the hash and the keys are stated** | Chosen. The default cannot miss a record. If it cannot keep up, lines are blind. |

The price is an upgrade step for large plants. To make it easy, a collector logs the flags that fit the keys it has seen. That sample decides nothing.

| bytes read, as a multiple of the collector's own (1,000 nodes, 256 partitions) | with the search | with a stated hash |
| --- | --- | --- |
| The first minute | 20 | 5.7 |
| From then on | 6.5 | 5.7 |
| The minute in which a node dies | 115 | 7.2 |

The package lost about 700 lines. A second key that used to read healthy for nine windows, and up to 45, now alerts in the first.

What remains: a state that was sent once, long before a collector got its line, is read back at 1 MiB/s after the first 8 MiB of each partition. Until then the line is judged by its other metrics.
To call such lines blind would blind every line that has no state at all, for as long as a week's records take to read, after each restart. So the manual asks for repeated states.

## Three answers that were taken for facts

Each had the same mistake: a broker's momentary answer was read as a fact about the log.

| answer | was taken for | is now |
| --- | --- | --- |
| No records and no error, as when remote storage is slow | The end of a stretch, so an old UP outlived a later DOWN | Asked again |
| A new leader's high watermark, below the offset | Lost records, so states were forgotten | Asked again. Only "offset out of range", or a diverging epoch, is a loss. |
| Fewer partitions under the same topic id | Lost partitions | An old list. Without topic ids, before Kafka 2.8, it is still a new topic. |

The three tests in `kafka_brokers_test.go` failed on the release. All use kfake: conda-forge has Kafka's clients, but no broker.
