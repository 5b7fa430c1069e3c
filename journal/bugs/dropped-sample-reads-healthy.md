# A line read healthy while the samples of its fault were dropped

**Found by** the tester of feeds, on real processes.

**How it showed.** A margin came a steady 30 s late, beside a prompt metric. It was never tested, and a fall of 16 dB read healthy. So did direct writes that were late, early or absurd.

**Cause.** Kafka's allowance for delay was the line's, which its newest sample set. A dropped sample left no trace but a count.

**Fix.** Each series has its own allowance. Any dropped sample marks its line. A refused change of state makes the state unknown. See [the decision](../states-and-dropped-samples.md).

**Test.** `TestOnlyADroppedSampleThatCouldShowAFaultBlindsItsLine`, `TestASlowPollThatWasSkippedIsMissedBesideAQuickOne`, `TestNoMishapOfAFeedHidesAFaultOrBlindsALineForLong`.

**Cost.** About 6 MiB for a collector of 17,500 series from Kafka.
