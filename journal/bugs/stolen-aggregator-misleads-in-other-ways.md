# A stolen aggregator can mislead collectors in other ways

**Found by** the author of the [signed removals](stolen-aggregator-misleads-callers.md), by reading. Each is shown by a test, and not on separate processes.

**Fixed.** One aggregator's final refusal ended a join. The collector now asks every address of its token first, as a renewal does. A bad token costs one handshake for each. `TestOneAggregatorsRefusalEndsNoJoinThatAnotherGrants`.

**Open,** with no fix tried:

- If only the thief answers, its refusal still ends that attempt. Waiting for a second would keep a bad token waiting for ever, once its other aggregators have left. `TestKnownIssueAStolenAggregatorEndsAJoinThatReachesNoOther`.
- The addresses in an assignment or a renewal are unsigned, and replace the collector's own. `TestKnownIssueAStolenAggregatorKeepsACollectorToItself`, `TestKnownIssueAStolenAggregatorsRenewalReplacesACollectorsAddresses`.
- Two stolen keys make a proof. `TestKnownIssueTwoStolenAggregatorsTurnACollectorAgainstTheRest`.

The last two need a chain of member lists, each signed by most voters of the one before, which is a new protocol.
