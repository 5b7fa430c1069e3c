# A power cut lost samples that had been confirmed

**Found by** reading the manual, which admitted it.

**How it showed.** A link was down for part of a window, and the collector lost its unsynced files before the close. It reported no outlier.

**Cause.** A write was confirmed up to 50 ms before its samples were written, and they were never synced. A sync [had been left out](crash-loses-open-samples.md) for its cost. A start also deleted the last run's files before it had written their samples again.

**Fix.** A write waits until its samples are synced. All that come during one sync share the next. A disk that fails or takes over 0.5 s is not waited for: a 503 would stop a poller that keeps its writes in order, and so lose more.

**Test.** `TestAPowerCutLosesNoSamplesOfTheOpenWindow`, `TestAWriteIsConfirmedOnlyOnceItIsSynced`, `TestADiskThatHangsHoldsUpOneWriteOnly`. The known issue's test deleted the whole folder, which no sync could have survived. The first of these keeps just what was synced.

**Cost.** One sync for each write, so a poller that sends one sample at a time goes at the disk's pace. The earlier trial of a sync took the median write from 19 to 40 ms, and the disk's load from 5 to 28 MB a minute. This one was not timed.

**Open.** A collector that is back after over a minute reports no brief fault from those samples, since they would alert in a window that is minutes later: `TestKnownIssueACollectorThatIsDownForMinutesNeverReportsItsOpenWindow`. It would have to report on the past window. That was not tried, nor was logging probes and sums of deltas.
