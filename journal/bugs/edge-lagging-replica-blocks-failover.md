# A poller that fell behind before it died kept its replica from taking over its counters

The tester of the collector found it. After the failover no counter was tested, so a rise in errors read as healthy.

**Cause.** The replica's value was compared with the last one heard, whatever their times. A counter over four polls ahead seemed to be another measurement, and was barred from taking over.

**Fix.** A series that has not fallen for eight polls is allowed its usual step for each poll between the two samples, up to a minute.

**Test.** `TestAReplicaTakesOverACounterFromAPollerThatFellBehind` ended blind before the fix.

**Cost.** A different counter that is that close can pass for a replica. Each series keeps a few more bytes. Speed was not measured. A contest that is already saved is not cleared.
