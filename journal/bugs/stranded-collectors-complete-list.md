# A late list was complete although its collectors were cut off with a minority

**Found by** the audit, with a fault that had been taken out of it.

**How it showed.** Most aggregators were cut off from the rest, and from all collectors. From the second window on every line was blind and every clear fault lost, yet the lists said `complete: true`.

**Cause.** The leader knew that the long-silent aggregators took no reports. It concluded that none was lost, but collectors had sent theirs in time, to those that refused them.

**Fix.** While any aggregator is long silent, a list is incomplete if a committee in doubt has no majority of known reports. Liars are too few to bring that about.

**Test.** `TestAListIsIncompleteIfACommitteeMayBeStrandedWithASilentAggregator`.

**Cost.** A dead site and a dead aggregator together make lists incomplete. The leader cannot tell that from a split.
The audit had wanted those lists to be complete (seed 770305). It now allows for that one case.
