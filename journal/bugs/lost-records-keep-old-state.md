# A state from before lost Kafka records was still trusted

**Found by** the tester of feeds, on real processes. It gave the cut log as a lead, and the developer of feeds found the bad batch and compaction.

**How it showed.** Records expired, or the topic was made again, while the collectors were off. A dead link then read healthy.

**Cause.** The consumer went on at the present, and told nobody. It could not even see a log that was cut back and had grown again, or the holes that compaction leaves.

**Fix.** Every loss goes through `loseRecords`, which makes that partition's states unknown. What is left is then read back. Fetches carry the last batch's leader epoch.

**Test.** `TestNoMishapOfAFeedHidesAFaultOrBlindsALineForLong`, `TestABatchThatCannotBeReadLeavesItsPartitionsStatesUnknown`, `TestStatesAreKnownAfterCompactionOnlyIfTheirRecordsAreLeft`, and `TestALogThatIsCutBackAndGrowsAgainLeavesItsStatesUnknown`. The fake brokers cannot cut a log, so the last one forges the answer that Kafka's source gives.

**Cost.** Those lines are blind until their states come again.
