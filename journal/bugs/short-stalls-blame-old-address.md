# A series of short stalls blames an old address

**Found by** the tester of [another fix](slow-disks-hold-all-probed-reports.md), which brought it back. It ran on real processes.

**How it showed.** All voters' disks stalled four times for 9 s, with breaks of 1.5 s. A healthy line moved at the start, and its address was put at the end. It alerted in 3 windows of 10 s, and before that fix in none. With three stalls of 12 s and windows of 1 s, it alerted in 30, against 31 in 0.5.0.

**Cause.** Each commit frees the reports with older silences, though no break has the 5 s that an operator is allowed.

**Open.** The fix stays, since without it slow disks blind every probed line. No other was tried.

**Test.** `TestKnownIssueAMoveAlertsInASeriesOfShortStalls`.
