# Collectors that woke in an outage misdated every fault

**Found by** the fourth test of clients' records, in looking for more ways to misdate a report. 0.5.0 has it too.

**How it showed.** Three probing collectors were suspended for 40 s while the cluster was down. A line that died afterwards alerted 40 s before it died, and not while it was dead. No machine was really suspended: the processes were paused, and their monotonic clocks set back by as much.

**Cause.** A collector tells the cluster's time by its monotonic clock, which stands still in a suspension. Only aggregators allowed for that.

**Fix.** When its two clocks part, a collector asks the kernel how long it has slept, and adds that. A suspension then costs the same as a pause. A virtual machine whose kernel is not told of the pause still learns the time only from its next link.

**Test.** `TestACollectorThatWakesInAnOutageKnowsTheTime` and `TestOnlySuspensionsCountAsSleep`.

**Cost.** Two more readings of the clock whenever a collector asks the time, which is once for each batch of samples.
