# Four of seven aggregators failed, and a clear fault was lost (K46)

**Found by** the project's own audit and notes.

**How it showed.** Seed 630013. The last honest report was sent 6.4 s after the close, and never counted.

**Cause.** Its collector had no link to a live aggregator, and [took 5 s to notice](k36-no-other-aggregator-by-the-cutoff.md).

**Fix.** That bug's. A list also waits 2 s past its cutoff for a committee in doubt whose owners are all silent. The seed broke the rule just before this fix, and passed after it.

**Tests.** `TestAListWaitsForAReportWhoseOwnersAreAllSilent`.

**Cost.** Those 2 s, and [later 4 s](core-three-owners-cut.md).
