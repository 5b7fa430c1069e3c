# A storm's backlog lost faults where the two sides counted it differently

**Found by** the developer of the windows, from a lead, and at the same time by the tester of the core.

**How it showed.** Most voters were down for 200 s in a storm, with one collector of three dead. If the number of lines grew early in the outage, 89 of 130 windows lost all their clear faults. If it shrank, 26 did. So did a committee of 500 lines, with no change at all.

**Cause.** The leader waits for a collector's queued reports only if an aggregator sees that its allowance is full. The collector took the allowance of its oldest report's epoch, and the aggregator that of the newest.
The collector also counted each frame's header. Over hundreds of small reports, that made it stop before the aggregator called it full.

**Fix.** Both use one function. Each report counts as a share of the allowance of its own epoch, and the margins are shares too.

**Tests.** `TestAStormsBacklogAcrossAnEpochLosesNoFault`, `TestAStormsBacklogInASmallCommitteeLosesNoFault`.

**Cost.** A small committee is now sure of room for as few windows as a large one: 12, with windows of 10 s. A liar with a full allowance can slow its backlog's late lists to that many every 10 s.
Collectors of earlier builds count in the old way, so they keep the bug of a changed inventory until they are upgraded.
