# Two waits after a restart were of the wrong length

**Found by** the tester of feeds, and a reviewer of loosened tests.

**How it showed.** A link that was repaired during a stop stayed blind for 60 polls of its error counter. And a line with an unexplained fault read healthy after three polls of a series that had stopped, where a test had asked for four.

**Cause.** Errors were put on trial like lost probes, though a total misses nothing between polls. Nothing waited for the stopped series at all: the 61 windows were the probe's trial.

**Fix.** A counter of the collector's own that is not blamed needs four calm polls. A stopped series is awaited until four polls are overdue, for up to an hour.

**Test.** `TestALinkThatWasRepairedDuringAStopIsSoonHealthyBesideItsErrors`, and `TestAMetricThatHadStoppedAtTheLastSaveIsAwaited` with its first bounds.
