# A test's outage lay at the edge of a long one

CI failed `TestRealAlertmanagersThroughFailoversAndAnOutage` in three of four runs on a loaded machine.

**How it showed.** After most voters had restarted, the pager was told "firing QuorvetFault critical 1 2". That was first read as incidents 1 and 2, and so as a voter that sent from an old state. It is the second page of incident 1.

**Cause.** The test was wrong. An outage of 18 missed windows ends acknowledgements, which is 3 minutes at the usual windows and 4.5 s at the test's. Windows are missed once they are 15 s old. The test waits 17 to 19 s for the watchdog's page, and then restarts the voters. So a second's delay made the outage a long one. With ten copies on three cores it missed 18 to 30 windows, and the build of b84e5594 paged again just the same.

**Fix.** The test reads from the log how many windows were missed in a row. Under 18 it expects what it did. From 18 it expects exactly one second page, acknowledges it, and expects its end. Another helper checked the change. At first it counted only from the kill, and so left out a window that had closed undecided just before: that failed 1 of 140 runs. Longer windows would only have moved the edge.

**An older sighting.** The build of b84e5594 also sent the first page's end again in 2 of those 5 runs, which rang the second page twice. Since 0b5c5615 a new leader adopts the ends that were sent, and no run of a later build has shown it.

The loop also found [a real bug](frozen-leader-rings-an-ended-page.md).
