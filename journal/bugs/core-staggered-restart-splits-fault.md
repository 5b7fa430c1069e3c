# A confirmed fault was lost after a short stop of its collectors

Cases: `core-staggered-restart-splits-fault` and `feed-restart-drops-confirmed-late-samples`. Two testers found them during this round, and 0.7.0 has both.

**How it showed.** Three members confirmed a dead link, stopped, and returned 10 s apart. Each reported it in another window, so it never alerted.
A single collector that was down for 40 s dropped its own saved samples as too old, since its feed had been 30 s behind.

**Cause.** After a stop of under a minute, saved samples counted in the next run's first window, and took the test of their age again.

**Fix.** [Every window that closed during the stop](../one-window-for-a-late-fault.md) gets a report of its own. It now has weak outliers too.
Reading the code showed four more ways to lose such samples, which went with it:

- They were deleted before their report was in the spool. That now waits for the spool's next pass, if the report has a strong alert.
- A late sample that came between a close and its report was logged under the closed window, and deleted with it.
- The first window could close while the last run's samples were still being read.
- The owed reports' readings were forgotten at once, so a new epoch or address could not correct them.

**Tests.** `TestAConfirmedFaultAlertsInOneWindowWheneverEachMemberReturns`, `TestASealedWindowKeepsItsSamplesUntilItIsDroppedAndTakesNoMore` and `TestAfterSpoolWaitsForAStrongReportsFile`.
`TestSamplesThatWaitAtACleanStopAreTested` now also checks the window. The race with the first close has no test.

**Cost.** Such a fault is a late alert or in an addendum, and no longer in a set. If the spool's write fails, the samples still go, to make room for its next try.
