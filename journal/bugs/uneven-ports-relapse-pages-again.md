# At the slowest polls, a relapse over ports of uneven size can page again

**Found by** the tester of the fixes. [An earlier fix](revived-storm-swallows-port.md) caused it.

**How it shows.** Three nodes, with ports of 1 to 48 lines, relapse at polls 30 windows apart. In the tester's 100 draws 6 paged again, where none had. Two of them, on real processes, gave 1 and 9 more pages. At 15 windows none did.

**Cause.** By reading: each window of the return is tested for its spread, and one chance failure gives its lines new incidents. Pearson's statistic has a heavy tail where ports are tiny.

**Partly fixed.** While a storm is coming back, the test allows for the variance that tiny places add. Of 200 draws, 21 paged again, and now 4 do. It was not run on real processes.

**What failed on the way.** By itself, that hid a dead port of 16 lines in 5 of 200 draws. With [the second look at a stalled return](dead-port-in-stalled-return.md) it hides none.
A fault in 16 lines of a port of 48 was missed in 5 of 200 draws, with the allowance and without.

**Still open.** Chance can bring several lines of a small port back at once, just as its death would. A missed page is the worse fault, so the test was loosened no further.

**Tests.** `TestTinyPortsSeldomMakeARelapsePageAgain`, and `TestKnownIssueARelapseOverUnevenPortsOnTheSlowestPollsCanPageAgain`.
