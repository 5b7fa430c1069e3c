# A dead site with an aggregator held every window

**Found by** the tester of the core.

**How it showed.** A site had the first owner of two committees in three, and most of their collectors. Every window took 2.7 s, for as long as it was down.

**Cause.** A committee with no view was accounted for only by its first owner's word. The next owner did not count such a committee as its own, and was not listened to.

**Fix.** An owner expects the committees that it has asked ahead, and the leader takes its word once the first has been silent for 4 s.
Asking ahead also needed most aggregators to be up, where most voters are enough. With four of seven down, nobody asked.

**Tests.** `TestADeadSiteWithAggregatorsHoldsNoWindow`, `TestAStandbyAsksAheadWhileMostVotersAreUp`. The tester's script now gives 0.33 s.

**On the way.** Leaving such committees out of the count is simpler, but would never wait for them if they were only slow. `TestSlowCommitteesOfDeadOwnersAreWaitedFor` holds that side.

**Cost.** None.
