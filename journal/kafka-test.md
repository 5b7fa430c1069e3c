# Testing the Kafka source

Each run had a kfake process of three brokers, a real aggregator and three real collectors, with default flags and windows of 10 s.
Forty nodes streamed for 200 s. One fault ran from 80 to 100 s, and another from 110 to 160 s.

| run | result |
| --- | --- |
| Murmur2, FNV and manual partitions by franz-go, CRC-32 by `kcat`, each compression, two nodes in a record, new leaders every 20 s | Both faults alerted in their own windows. |
| The topic comes late, or is made again, or the brokers restart | Blind while there were no records, and for at most one window more. |
| More partitions, which the producer uses at once | Six of eight lines were blind for one window. In simulated time, a state that changed meanwhile was lost. The hints now look back over that time. |
| For 90 s, the collectors freeze, or the producer holds its records, or the collectors are off and their offsets expire | Blind meanwhile. Only the fault that was not over alerted. |
| Garbage, a million brackets, 15 MiB, and 60 MiB compressed | Each was counted, and no verdict changed. |
| TLS or SASL that the broker does not expect | Blind. The log said only "EOF" or "context deadline exceeded", and now names the flags. |
| Aborted transactions | **A healthy line alerted.** Now only committed records count. |

In simulated time, a sweep missed half of the nodes when records were dated 8 or 40 s before they were written, or not at all. A look ended by the clock, and now ends by the records' own times.
That raised the minute of a sweep from 93 to 112 times the needed bytes.

## Streams that begin later

| option | result |
| --- | --- |
| Wait for the patrol | Hours, in which a faulty line reads healthy. |
| Sweep more often | Each costs over an hour of the collector's own bytes. |
| Count each partition's records, and send the patrol to those that grew | The patrol is in debt after its start. It had not looked after five polls. |
| The same, with a budget of its own that is saved up | Chosen. Steady reading rose from 5.8 to 6.0 times the needed bytes. |

With 1,000 nodes in 256 partitions, a node gained a second partition, with a fault. These are the windows that passed with no alert, in ten seeds each:

| the other streams | median | most |
| --- | --- | --- |
| Each poll is up to 1 s late | 0 | 2 |
| Up to 5 s late | 1 | 5 |
| Up to 1 s late, with a fifth more records at random | 2.5 | 7 |

A new stream that does not show in the count still waits for the patrol. It may replace another, or be small beside its partition's swings. That is a known issue.
Each collector now asks for every partition's end once in a poll. What that costs a real broker was not measured.

## A pipeline that is steadily late

Taking every sample up to a minute late would page, after lag, for a fault that is over. But the ages in a backlog fall as it is read, and those of a slow pipeline do not.
So a line's delay is allowed for once it has held for 10 s. At 25 to 55 s late, the verdicts then equal those of direct writes.
`TestAStreamThatIsAlwaysLateNeverReadsHealthy` went from 40 to 75 s late, where a direct write is refused too.

## A state that is sent once, during a move

Under an unknown hash, a node is found about four polls after it has moved, and a look read only the last. So a link that was down read healthy for good.
Of the 12 cases of `TestAStateSentBeforeNewPartitionsAreNoticedIsNotLost`, 5 failed.

| option | result |
| --- | --- |
| Every sweep looks back to when the node was last heard | Not built. A dead node would cost four times as much, and most sweeps are for those. |
| A partition that is found is read from 15 minutes before | Chosen. It cannot find a key that carries only states, since no later record gives that away. |
| After a move, sweep from before it until growth is counted again | Chosen too, only for collectors that test states and have keys that no hash explains. By its length, it costs about seven sweeps. |

A producer may take up new partitions minutes late. If only a collector's keys of states then move, nothing tells it so but growth. That is part of the known issue below.

## A partition that gets no busier

One stream ends in a partition as another begins. Its count of records is the same, so only reading it can tell. Reading every partition in each poll is 250 times the needed bytes, and the aim is ten.

| option | result |
| --- | --- |
| The patrol gets half the own bytes, and what the looks at growth leave | Chosen. With 4 nodes of 128, three such streams were found after 11, 34 and 36 windows, where they took 102, 273 and 289. Steady reading rose from 6.0 to 7.5 times the needed bytes. |
| The same, with what was saved while nothing was heard | 12.4 times in the second minute. |
| The patrol gets 3, or 30, times the own bytes | The known issue's stream was found in its seventh window, or its first. With 30, the collector read 28 times the needed bytes. A larger topic brings the delay back, and neither found a deep state. |
| A floor of some kilobytes a second | Not built. It would pass the small test, and do nothing for a real plant. |
| The partition's own collectors tell the node's, through the cluster | Not built. It needs a new message, and a ration against liars. It is the one way that could end the issue. |

So it stays a known issue. The manual's round of 250 polls is scaled up from these.

## A state deep in another partition

gnmic ends each key with its subscription. So the dig notes the endings of other nodes' keys, and reads at 1 MiB/s the partitions to which the hash in use would send its own nodes under them.
`TestAnotherNodesKeyShowsWhereADeepStateIs` read healthy throughout before, and now alerts by its fourth window. Under an unknown hash, or if no other node has that ending, the known issue stays.

To call a line blind until the dig ends was rejected. A plant that sends no such states would be blind for as long as the whole topic takes.

## Real programs

Debian and conda-forge were asked again for Kafka, Telegraf, gnmic and the OpenTelemetry Collector, and had none. The sample configs have still not been run.
