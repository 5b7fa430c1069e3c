# A fault's evidence outlived its repair

**Found by** the project's own replay, and a user of copper lines.

**How it showed.** In the window after a repair, 33 of 8,880 lines had p under 1e-3, and 10 under 1e-5. That is how `TestEndToEnd` could fail. After a fault of bursts of errors, 30 lines alerted in 690 more windows. Cached errors alerted for up to 35.

**Cause.** A level's evidence was dropped only if it had alerted, had no gaps, and was back within half its bound. The test of spans held its alert for three clean minutes, whatever the fault's own pauses.

**Fix.** A level that comes back most of the way starts afresh, and is blind for that window if it had been flapping. The test of spans alerts only while a pause is within four of the fault's usual ones, and is blind after that. The figures are now 1, 1, 14 and at most 12. The one line left had a level that really stayed off its baseline.

**Test.** `TestTheWindowAfterARepairHasValidPValues`, `TestCachedErrorsThatFailBeforeTheirBeatIsKnownAreRepaired`.

**Cost.** 2.6% of repaired lines are blind for a window. An alert for loss or bursts still lasts for up to four of its pauses: until then a repair and a pause give the same samples.

**What failed.** The alert was ended after one usual pause, wherever the line would then be blind and not healthy.
`TestKnownIssueAnAlertForPartialLossOutlastsItsRepair` then had 3 alerts after the repair, where it has 15. But each false alert that went cost over three true ones, and SmokePing's 10% loss no longer held its alert.
These are the 36 quiet drills of loss and errors, with seed 88417:

| | four pauses | one |
| --- | --- | --- |
| Windows that alarm after a repair | 3,732 | 993 |
| Windows of a fault that hold its alert, of 83,570 | 79,462 | 69,662 |
| Drills that fail to hold their alerts | 2 | 13 |
