# An alert outlasts its repair until the next probe

**Found by** [the third test of clients' records](../record-third-test.md). It is **open**.

**How it showed.** With windows of 1 s, and only probed lines that fail for 70 s at a time, 5.3% of alerts were false.
Two like runs, with and without faults of the cluster, had 2.7% each. All their 425 false alerts came 1 to 8 s after a repair, about 3.5 for each repair.

**Cause.** A verdict stands in the windows between two probes, and a majority must see the repair. So short faults and short windows raise the share.

**Fix.** None. A window with no probe is the same for a dead line and a repaired one, so only blind is right for both. That would blind dead lines in most windows, and collectors that take turns would seldom agree on an alert. It was not built.

**Test.** `TestKnownIssueAnAlertOutlastsItsRepairUntilTheNextProbe`.
