# One open late list cost a backlog its clear faults

**Found by** the tester of the core.

**How it showed.** After an outage in a storm, with two collectors of another committee dead, 20 of 70 windows had none of the storm's alerts.

**Cause.** A collector may have only so many bytes at an aggregator, and room is made as windows become final. One open list kept the first window from that until the cutoff, which all the missed windows shared. The rest were then closed without the reports that had been kept out.

**Fix.** With its answer to a last call, a holder names the collectors whose allowance has lately been full. The leader repeats the call while such a report is missing. It stops a cutoff after its own state had room for the largest reports, so a liar or a lagging holder cannot keep it waiting. A list that ends without such a report, while a line is in doubt, is incomplete. A new JSON report also costs nothing by its size, since a storm's backlog met the rate limit at its 18th.

**Tests.** `TestABacklogThatOutgrowsItsAllowanceLosesNoFault`, `TestABacklogOfLargeJSONReportsMeetsNoRateLimit`.

**What failed on the way.** Two options were dropped on arithmetic. Room for the whole horizon would take gigabytes in a storm. A new cutoff for every batch, whether or not anyone is kept out, would let one dead collector add a minute to a long backlog.

**Cost.** Such a backlog ends later, and windows that close just after it can be deferred. [Liars could abuse that](core-liar-fakes-full-backlog.md) at first.
