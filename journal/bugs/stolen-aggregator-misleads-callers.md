# One stolen aggregator turned callers against the rest

**Found by** a reviewer, in what the journal admitted.

**How it showed.** An assignment that listed the true aggregators as removed made a collector refuse them, even after a restart. A header did the same to a running reader.

**Cause.** The list was one aggregator's unsigned word.

**Fix.** Callers believe only what two aggregators, or the root key, have signed. The leader keeps such a proof in the state, so any one aggregator can still pass it on.
The root key alone would not do, since a removal over the API has none. Nor would waiting for a second aggregator to say the same, since a reader may reach only one.

**Tests.** `TestAStolenAggregatorTurnsNoCollectorAgainstTheRest`, `TestOnlyTwoAggregatorsOrTheRootEndAnothersCertificate`.

**Cost.** After a removal or renewal, each answer and assignment carries two certificates and signatures. A thief of two aggregators' keys can still mislead.
