# The last collector to find an aggregator lost its faults

Found by the second test of mergers, with real processes.

**How it showed.** Seven mergers were down for 9 s from a close. Collectors came back between 8.9 and 10.6 s, and with one hider in each committee, up to 9 of 12 clear faults were in no list. The same happened if most of a committee had found a voter, and the rest were still searching.

**Cause.** Seats counted as stranded only if their committee had no majority at the cutoff. Otherwise they were taken for liars.

**Fix.** Any seat is stranded that is absent while its committee's three mergers are down, or have just returned. Liars cannot bring that about.

**Test.** `TestAListWaitsForTheLastCollectorThatLostItsMergers`. The first fix left out a report that a merger had named just before it died, as the real case showed: `TestAListWaitsForAReportThatDiedWithItsMergers`.

**Cost.** During such a failure, and for about a minute after, a silent liar beside a line in doubt defers that window's late list.
