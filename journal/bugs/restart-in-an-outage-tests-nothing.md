# A collector that restarts in an outage tests nothing

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A committee was restarted 45 s before the end of an outage, at 1 s windows. Its dead line had no alert in 42 windows.

**Cause.** A collector started to test only once an aggregator had given it its lines, and the time.

**Fix.** It saves its assignment, and how far its clock is from the cluster's. If a start gets no link within a second, it goes on from those: see [the decision](../start-without-a-cluster.md).

**Test.** `TestCollectorsThatRestartInAnOutageGoOnTesting`, `TestAFaultThatBeginsAfterAPowerCutIsRecorded`, `TestReportsAfterARestartInAnOutageAreDatedByTheClustersTime`, `TestARevokedCollectorForgetsItsAssignment`.

**Cost.** One more file, which is written whenever one of the collector's lines or addresses changes, at most every 2 s.
