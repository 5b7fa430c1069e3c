# A stolen aggregator could mislead collectors in other ways

**Found by** the author of the [signed removals](stolen-aggregator-misleads-callers.md), by reading. Each is shown by a test, and not on separate processes.

**How it showed.** One aggregator's refusal ended a join. Its list of addresses, in an assignment, a join or a renewal, replaced the collector's own.
Its assignment, with a high revision, kept out the true ones, and with them the proof of its own removal. Its renewal could hand out a spent certificate, or pin nothing.
A false length of windows made the collector exit at every start.

**Cause.** A collector took one aggregator's word for each of these.

**Fix.** It takes two aggregators, told apart by their certificates, to leave a collector worse off.

- A join ends once two have refused it, or the only one that its token names. An answer names the other replicas, so a token that knows only one of them is still refused.
- An address is forgotten once two have left it out.
- A collector whose key was rejected renews at two. It exits for another length of windows only if two give one, and a join token now holds the true length.
- While all its links lead to one aggregator, a collector tries the addresses that it knows, one at a time.
- It fetches the assignment of an aggregator that stays behind for a minute, and takes only the proven removals from it.

A chain of signed lists of members was the first idea. It would be a new protocol, and would not stop the high revision.
Keeping the dropped addresses at the end of the list was the second. A thief who lists three addresses of its own defeats that.

**Tests.** `TestOneAggregatorsRefusalEndsNoJoinThatAnotherGrants`, `TestOneAggregatorEndsNoJoinThatReachesNoOther`, `TestOneAggregatorsAnswerStrandsNoCollector`,
`TestACollectorThatOnlyAThiefHasCertifiedGetsItsPin`, `TestItTakesTwoAggregatorsToChangeACollectorsWindow`, `TestNoListOfAddressesKeepsACollectorToOneAggregator`, `TestAMisledCollectorComesBackOnceTheThiefIsRemoved`.

**Cost.** A bad token that was made before its cluster shrank to one aggregator waits, and logs the refusal, where it used to exit.
A collector with one aggregator linked dials once more every 30 s, which slows to every 10 minutes.

**Open.** Until it is removed, the thief's false assignment holds: `TestKnownIssueAStolenAggregatorsAssignmentHoldsUntilItIsRemoved`.
To let two links outvote one would have two cut-off mergers outvote the aggregator that is right.
