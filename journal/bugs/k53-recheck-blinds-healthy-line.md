# After a restart, a healthy line was blind for 60 polls (K53)

Found by the project's own drills, one of which failed now and then.

**How it showed.** A line had alerted once by chance. After a clean stop of its committee it had no verdict from any of five collectors.

**Cause.** The alert made an active fault. The recheck after a start wanted 60 calm polls of any metric, though one shows that a gauge is at its baseline.

**Fix.** Only probes, limits and counts of errors need a run of calm polls. A level or a link needs one, and is judged in the window of that poll.

**Test.** `TestALevelAtItsBaselineIsHealthyAtOnceAfterARestart`.

**Cost.** For the few faulty lines after a start, learning is done at the close and not after it.

## The same mistake in a move

A line that alerted once while its heirs were still cold had a trial of 32 windows, which could outlast the warm-up. The line was then blind.
The aggregator's answer now says that the line is well again, and the heir skips the trial. `TestABriefAlertEarlyInAMoveBlindsNothing` shows it.
