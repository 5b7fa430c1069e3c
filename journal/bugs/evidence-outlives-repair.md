# A fault's evidence outlived its repair

**Found by** the project's own replay, and a user of copper lines.

**How it showed.** In the window after a repair, 33 of 8,880 lines had p under 1e-3, and 10 under 1e-5. That is how `TestEndToEnd` could fail. After a fault of bursts of errors, 30 lines alerted in 690 more windows. Cached errors alerted for up to 35.

**Cause.** A level's evidence was dropped only if it had alerted, had no gaps, and was back within half its bound. The test of spans held its alert for three clean minutes, whatever the fault's own pauses.

**Fix.** A level that comes back most of the way starts afresh, and is blind for that window if it had been flapping. The test of spans alerts only while a pause is within four of the fault's usual ones, and is blind after that. The figures are now 1, 1, 14 and at most 12. The one line left had a level that really stayed off its baseline.

**Test.** `TestTheWindowAfterARepairHasValidPValues`, `TestCachedErrorsThatFailBeforeTheirBeatIsKnownAreRepaired`.

**Cost.** 2.6% of repaired lines are blind for a window. An alert for loss or bursts still lasts for up to four of its pauses: until then a repair and a pause give the same samples.
