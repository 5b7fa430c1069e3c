# At the slowest polls, a relapse over ports of uneven size can page again

**Found by** the tester of the fixes. [An earlier fix](bug-revived-storm-swallows-port.md) caused it.

**How it shows.** Three nodes, with ports of 1 to 48 lines, relapse at polls 30 windows apart. In the tester's 100 draws 6 paged again, where none had. Two of them, on real processes, gave 1 and 9 more pages. At 15 windows none did.

**Cause.** By reading: each window of the return is tested for its spread, and one chance failure gives its lines new incidents. Pearson's statistic has a heavy tail where ports are tiny.

**Open.** The earlier fix is kept, since the bug before it was a missed page. Left to try: leave ports that are too small to page out of the statistic.

**Test.** `TestKnownIssueARelapseOverUnevenPortsOnTheSlowestPollsCanPageAgain`.
