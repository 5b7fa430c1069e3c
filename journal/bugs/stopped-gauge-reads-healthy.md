# A line whose only gauge stops reads healthy

**Found by** the second tester of the feeds, on real processes. 0.5.0 has it too.

**How it showed.** A line's light was no longer sent, and its count of errors went on. It read healthy, though the manual says that a line is blind when a series stops.

**Cause.** A lone series was missed only if it was alerting, or was a probe, link or delay. That was [on purpose](report-probe-stops-reads-healthy.md), since a renamed metric would blind the fleet.

**Fix, in part.** It is also missed while other lines still have its metric, unless a probe, link or delay shows that the line is up.
A signal, or a profile's gauge, is missed even then, after three of the metric's slowest polls. That needs some line to have repeated a value from one poll to the next, which a sender that leaves out unchanged values never does.

**Open.** A gauge that stops on all lines looks like a renamed one. An unknown one that stops beside a working link may be sent only at times, as the quality of a call is. Counts of errors, and a metric whose several series all stop, are not missed either.

**Test.** `TestALinkThatIsUpDoesNotStandInForASignalThatHasStopped`, `TestASignalWhoseUnchangedValuesAreLeftOutBlindsNoLineThatIsUp`, `TestALineIsBlindOnceItsOnlySeriesOfAGaugeStops`, `TestAGaugeThatIsRenamedOnEveryLineBlindsNone`, and `TestKnownIssueAGaugeThatStopsMayLeaveItsLineHealthy`.

**Cost.** A metric that is dropped or renamed node by node can blind lines until about 5 minutes after the last node. `ignore` it first.

**What failed.** Each open case was made blind, which passed its test. Missing a signal that stops on all lines left a renamed one's line blind in 50 of 50 windows. Missing any gauge beside a working link left a line blind in 48 of the 50 windows after a call. Neither had been blind at all.
