# A slow guess at the time lost changes of state from Kafka

**Found by** a tester, on real processes. The start without a cluster caused it.

**How it showed.** Collectors restarted in an outage, with a time that was over five minutes behind. A link that died then stayed blind, and so did one that was repaired.

**Cause.** The change was refused as early. A poller is told to send it again, but the consumer went on.

**Fix.** While the time is guessed, a line with a sample that is far ahead also keeps its states. The test gets them again once the time is known.
At first they were only kept. A repaired link then went on alerting through the outage.
The copies [came back in a wrong order](kept-kafka-states-come-back-by-date.md), so the consumer now keeps only states that it reads late. The collector holds the others.

**Test.** `TestAChangeInAStreamThatIsFarAheadOfTheGuessedTimeIsKept`.

**Cost.** Such a line is blind until an aggregator answers, unless it alerts.
