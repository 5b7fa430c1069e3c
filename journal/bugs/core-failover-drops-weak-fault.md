# A new leader ranked before a distant voter had named its reports

**Found by** a new tester of the core, on real processes. 0.7.0 has it too. An earlier record check had lost one such fault.

**How it showed.** One honest member reached only a voter 20 ms away, and the leader stalled at the close. A weak fault read healthy in 5 of 6 windows, with a complete list.

**Cause.** The nearest holders' views come with their votes. The new leader had a view of every committee before the distant holder knew who led.

**Fix.** For its first 0.2 s, a leader with a view that more reports could change waits for each live aggregator that has told it nothing.

**Test.** `TestANewLeaderLosesNoWeakFaultWhoseLastReportIsAtADistantAggregator`, which failed before.

**Cost.** Up to 0.2 s more for the set of a failover, if some live aggregator holds no report of it. In a large fleet all hold some, so the wait is the slowest one's round trip.
