# A second restart in an outage misdates faults

**Found by** a tester of the [start without a cluster](../start-without-a-cluster.md), which caused it.

**How it showed.** Collectors restarted twice in an outage, and a line was dead for 8 windows in between. If the second restart reset their clocks, the alerts were recorded 23 windows late, when the line was well. If it put them a minute ahead, the alerts were lost.

**Cause.** Every report with a guessed time was moved by the last run's error, whichever run had made it.

**Fix.** A clock that shows less than the last saved time has been reset. If it proves to be behind, the reports from before the reset stay in their windows.

**Open.** A jump forwards, or a small one back, looks on the disk just like a clock that was wrong by as much in both runs. That is the likelier, so those reports are still moved. The kernel's time since boot could tell the two apart if the machine stayed up. That was not tried.

**Test.** `TestAClockThatIsResetMovesNoReportOfAnEarlierRun`, `TestKnownIssueAClockThatJumpsBetweenTwoRestartsInAnOutageMisdatesReports`.

**Cost.** One bit in a saved report.
