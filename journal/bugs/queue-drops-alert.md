# Every download alerted on a queue's drops

**Found by** the third tester of the feeds, on real processes. No release has it.

**How it showed.** All 20 households alerted in their downloads, on OpenConfig's `queue/state/dropped-pkts`, Junos's RED drops or TR-181's `DiscardPacketsSent`.

**Cause.** [The first fix](household-drops-alert.md) spared only three spellings of a shaper's drops.

**Fix.** The profile also ignores those of queues, policers, filters and the outgoing side. A name with `dropped_packets` stays a failure, as 0.5.0 guessed. Errors in `pps` or `bps`, or as a mean or a fraction, are no longer taken for running totals.

**Test.** `TestWhatComesWithEveryDownloadIsNoFailure`, `TestAShareOrARateOfBadPacketsIsNoCounter`.

**Cost.** To test such drops, declare them in the config.
