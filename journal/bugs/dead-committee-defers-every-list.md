# A dead committee, or a liar after an outage, held late lists for 15 minutes

**Found by** testers of the fixes after 0.5.0, and a review of loosened tests.

**How it showed.** Beside a dead committee, `N/late` came at the horizon for every window. After an outage one liar could do that to the missed windows, and so silence its committee's collectors of 0.4.0 in a storm.

**Cause.** Only an open list could take the faults of a collector that might return.

**Fix.** [An addendum](../addendum.md) takes them. A collector of 0.4.0 is not asked to keep, for an addendum, a report that it has sent. A set after an outage no longer waits 2 s for a minority.

**Test.** `TestASilentCommitteeDefersNoListAndItsFaultsAreInTheAddendum`, `TestALiarThatKeepsGainingHoldsOnlyALateListAndNotForGood`, `TestALiarCannotSilenceItsCommitteesOldCollectorsInAStorm`, `TestLiarsHoldNoBacklog`.

**Cost.** An addendum lacks a report of 0.4.0 for which the aggregators had no room.
