# New collectors that only probed took their seats

Found by the tester of the collector, as what was left of [an earlier bug](edge-successor-without-poller-ends-fault.md).

**How it showed.** On real processes, two of three collectors were replaced by ones that probed, but had no poller. The change finished. A line then fell from 20 dB to 8, and read healthy.

**Cause.** A new collector knew only the metrics of which it had samples, so its probes made it ready.

**Fix.** A line's [reserve](k6-fault-learnt-in-warm-up.md) names its metrics. The collector reports the line as unfed until it has samples of each, and logs the one that it lacks.
Metrics that have stopped, that it ignores, or that are polled over 90 windows apart are not waited for.

**Test.** `TestSuccessorsThatOnlyProbeWaitForTheirPollers`. On real processes the change waited, the line alerted, and the change finished once the pollers ran.

**Cost.** To drop a metric in a change, the operator must `ignore` it, stop it at the old collectors too, or force the change.
