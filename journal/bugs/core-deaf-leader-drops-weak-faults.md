# A deaf leader decided from its own reports

**Found by** the tester of the core.

**How it showed.** The leader heard no peer for 0.45 s. It committed a set with 40 of 100 lines blind, and 4 of 10 weak faults lost.

**Cause.** A last call waited only for aggregators that were not silent, so the leader's own answer could end it.

**Fix.** No last call ends until most voters have answered. After most were silent, nobody's silence counts for 0.4 s, since connections come back one by one.

**Tests.** `TestADeafLeaderLosesNoWeakFault`, `TestADeafLeaderClosesNoLateList`.

**Cost.** Such a window waits until the leader hears again.
