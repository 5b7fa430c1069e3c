# One delayed packet misdated all the faults of an outage

**Found by** the fourth test of clients' records, in tracing a lost alert through the code.

**How it showed.** Collectors with right clocks restarted in an outage. At its end, their links lost packets for 6 s just after the handshake. A line then alerted in two windows in which it was well, and not in the two in which it was down. With windows of 10 s, 12 s of loss did the same.

**Cause.** Such a collector [guesses the time](../start-without-a-cluster.md), and moves its reports if the first Status disagrees. It believed that Status however long it had been under way.

**Fix.** A link's first Status is no older than the link. If that age leaves in doubt by how many windows reports must move, the collector links again. The third link is believed, but moves nothing if its delay can explain the difference.
Keeping every guess that the delay can explain needs no new link. But it would miss a wrong clock whenever an aggregator is slow to answer.

**Test.** `TestALateStatusMovesNoReportToAWrongWindow`.

**Cost.** Up to two more rounds of handshakes for such a collector. If its clock is wrong, and all three answers take over half a window, its reports can still be misdated by that delay: `TestKnownIssueAWrongClockAndAPathThatStaysSlowMisdateReports`.
