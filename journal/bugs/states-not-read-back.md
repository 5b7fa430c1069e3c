# States were not read back from Kafka

**Found by** the tester of feeds, on real processes. A reviewer gave three more ways as leads.

**How it showed.** A collector that started 10 s after a link went down called it healthy. So did one that skipped the first state of all, or met a new topic. An old state from one partition could also follow a newer one from another.

**Cause.** Records were read back only once a state had been met, and no further than when the collector got its nodes. A state that only its label shows to come by gNMI was dropped as stale first.

**Fix.** All that is skipped is read, and so is the past of each partition. The test alone decides which sample is a state's newest. See [the decision](../states-and-dropped-samples.md).

**Test.** `TestACollectorReadsBackTheStatesOfLinesThatItIsGiven`, and its neighbours in `read_back_test.go`.

**Cost.** More bytes from the brokers at each start: docs/kafka.md lists them.
