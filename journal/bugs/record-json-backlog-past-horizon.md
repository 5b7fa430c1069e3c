# JSON reports beyond the horizon held up those within it

**Found by** the tester of the record.

**How it showed.** After an outage of 420 s with windows of 1 s, reporters that took 0.15 s for each window lost every clear fault of the backlog, and of the next 26 windows.

**Cause.** They sent their oldest reports first, as the manual says. The first 120 got 409, one by one, and the other windows reached their cutoff meanwhile. Only a 202 had `decided`, so they could not skip ahead.

**Fix.** A 409 has `decided` too, and the manual says to drop every report up to it. A program must read it there to gain from this.

**Test.** `TestAReportThatIsTooLateSaysWhichOthersAre`. The tester's script, changed to read `decided` from a 409, lost none of 1,635 clear faults.

**Not built.** Refused reports could count as gaining, which needs no change to a program. But one committee that returns from a day's partition would then hold up every window while it worked through its old reports.

**Cost.** None.
