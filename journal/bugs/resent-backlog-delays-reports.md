# A backlog that was sent again delayed new reports

**Found by** the developer of the windows, while testing that honest collectors meet no limit.

**How it showed.** In a storm, with 15 windows undecided and links that broke once a window, a collector's newest report came over a second late. That grew with the backlog.

**Cause.** A collector sends all its undecided reports on each new link. Those that the aggregator already held counted against its rate, so the link was read slowly.

**Fix.** A held report is free once on each link, in the order of the windows. New links are limited, and the bytes are still charged to the processor's budget.

**Tests.** `TestABacklogThatIsSentAgainOnEachLinkDelaysNoNewReport`. Two more found no other limit in the way of honest collectors:
`TestHonestCollectorsAreNeverOverBudget` puts the budget under a fleet of 12,000 with flooding liars, and `TestHonestCollectorsAreNotRefusedInAStormABacklogOrAMove` runs a small cluster.

**Cost.** None.
