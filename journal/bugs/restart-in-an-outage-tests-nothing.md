# A collector that restarts in an outage tests nothing

**Found by** a tester of the fixes after 0.5.0.

**How it showed.** A committee was restarted 45 s before the end of an outage, at 1 s windows. Its dead line had no alert in 42 windows.

**Cause.** A collector starts to test only once an aggregator has given it its lines.

**Fix.** None yet, and none tried. It would have to save its assignment, and do without the cluster's time.

**Test.** `TestKnownIssueCollectorsThatRestartInAnOutageTestNothingUntilItEnds`.
