# A counter alerts when it stops restarting

**Found by** the project's own tests. It is **open**.

**How it showed.** A counter with no stated `kind` restarted at each of 100 polls, and then ran on. It alerted in 96 of the next 100 windows.

**Cause.** It was taken for a gauge, which then rose.

**What failed.** No verdict was given on a gauge that rises by its own usual level in each poll. All 96 false alerts went. So did all 96 true ones of a backlog that had been cleared at each poll until its consumer stopped, since that gives the same samples.

**Test.** `TestKnownIssueARestartingCounterThatWasTakenForAGaugeAlerts`.
