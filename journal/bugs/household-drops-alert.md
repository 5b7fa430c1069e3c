# Counters that follow a download were taken for failures

Found by the tester of the detector's fixes. No release has it.

**How it showed.** All 30 households alerted in their downloads, on `jnxCosQstatTailDropPkts`, `etherStatsOversizePkts` or `tcp_retransmitted_bytes`.

**Cause.** The new profile `errors` declared them. But a shaper's drops, retransmissions and well-formed large frames all come with a full line.

**Fix.** A shaper's drops are ignored, as `ifOutDiscards` is. The others are guessed again.

**Test.** `TestWhatComesWithEveryDownloadIsNoFailure`.

**Cost.** To test them as failures, say so in the config.
