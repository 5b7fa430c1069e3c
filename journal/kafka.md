# Reading a shared Kafka topic

A carrier streams each device once. Each of 12,000 collectors needs about four of 1,000 nodes, and only the producers know which partitions hold them.
The aims were at most ten times the needed bytes, at most twice the cost of a direct write, and no wrong answer from lag. [The manual](../lab/kafka/README.md) has the figures.

## Finding the partitions

| option | result |
| --- | --- |
| Read the whole topic | 250 times the needed bytes. |
| Compute the partition | Java, Sarama and librdkafka use three hashes. gnmic's key also has the subscription, and OpenTelemetry's is a hash of the resource. |
| Sweep whenever a node is missing | A dead node is missing for ever. A sweep costs about 85 minutes of the collector's own bytes. |
| Hints, a rationed sweep, and a patrol on a budget | Chosen. |

A node that dies and one that moves look the same in their old partition. Both get a sweep, so the aim of ten times is missed in that minute. Skipping it would leave a moved node blind for about an hour.
Collectors could share what they find through the cluster, but a liar could then send the others to the wrong partitions.

Wrong guesses:

- The patrol first topped the reading up to seven times the needed bytes, tick by tick. Polls come in bursts, so it reached 10.3 with a dead node. It now gets a plain share.
- With gnmic's keys, one node that was found by luck gave hints for the rest, and no sweep followed. A second subscription would have gone unseen. Such keys now always get one whole sweep.
- A sweep first shared the looks that were open for hints. Those read only keys, so a node under an opaque key in such a partition was never found.

## Lag

| option | result |
| --- | --- |
| Take samples up to a minute late, as from a direct write | After 90 s of lag, a fault that ended 30 s ago would page. |
| Measure lag by the records' times alone | Telegraf stamps a record with its metric's time, and an idle partition has none. |
| Read in order, and drop what is old | The present waits for the backlog. |
| Jump, and drop what is old | A state that is sent on change is lost, and a dead link reads healthy until its next change. |
| Jump, drop what is old, and read the backlog for states alone | Chosen. |

Freshness was first kept for each line in each partition. With no keys, a line seldom returns to one partition, and stayed blind for over 17 windows after a jump. It is now kept for the line.

A counter's total includes the errors of the time that was jumped over. They fall in one poll, which the test forgives: `TestErrorsThatWereCountedWhileTheStreamWasBehindDoNotPage`.

A plain limit of 20 s left the lines of a slower pipeline blind. [A later test](kafka-test.md) added each line's usual delay.

## The client

franz-go makes the connections and requests, and decompresses. Its consumer is not used. That does not say when a partition has been read to its end, which is what tells lag from silence. It also makes a record of every other node's point.

A sample first cost 1.7 to 2.7 times a direct one. Some 40% of the time was garbage collection: each answer is a new buffer, and a collector collects at 5% growth. With Kafka it now collects at 40%.

A collector that does not use Kafka allocates 13 KB more at its start, by `GODEBUG=inittrace=1`. When idle, its private memory was 6.8 MiB against 7.3 before.
The program grew by 6.6 MB, of which 3.4 MiB more were resident. Those pages are clean, and shared by the collectors of one machine.

## Run by hand

Neither Debian nor conda-forge has a broker, Telegraf, gnmic or the OpenTelemetry Collector. So a second stand-in was used, the mock cluster of librdkafka 2.0.2.
franz-go cannot read that mock's answer to a recent ApiVersions request, so this run used a build held to Kafka 2.3's protocol.

`kcat` produced for six nodes, with a compression drawn for each poll. A real aggregator and six collectors ran with windows of 1 s.
A fault alerted with no line blind. So it did after all collectors were restarted, and after they were frozen for 90 s. A fault that came and went meanwhile opened no incident.
