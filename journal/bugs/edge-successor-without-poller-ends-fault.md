# Successors with no poller ended a fault

Found by the tester of the collector.

**How it showed.** Two of three collectors were replaced by ones that probed, but had no poller yet. A line at 2 dB read healthy.

**Cause.** The probes' verdicts used up the trial of a baseline that never had a sample.

**Fix.** See [the rule for heirs](edge-move-clears-stopped-metric.md). The line is blind until the pollers run, and then alerts.

**Test.** `TestAnHeirCallsNoLineHealthyWithoutTheMetricOfItsFault`.

**Cost.** None. Such successors now [wait for their pollers](successors-seated-without-pollers.md) too.
The tester's script waits for the end of the change, and so now times out. A copy that expects the wait passed: the line alerted throughout, and the change finished once the pollers ran.
