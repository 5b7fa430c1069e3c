# Collectors that restart in an outage with fast clocks lose its samples

**Found by** the fourth test of clients' records. 0.5.0 loses these faults too, since it tests nothing until it has a link.

**How it showed.** Three fed collectors restarted in an outage, with clocks that had jumped 200 s ahead. A line was then down for 18 windows, and alerted in none.

**Cause.** They [guess the time](../start-without-a-cluster.md), and refuse a true poller's samples as over a minute late.

**Fix.** None. Two were weighed, and neither built. Taking late samples as present ones would misdate the backlog that a poller sends after just such a power cut. Answering 503 would hold up that poller's fresh samples, even where all clocks are right.

**Test.** `TestKnownIssueAFaultInAnOutageIsLostIfOnlyItsCollectorsClocksAreAhead`.
