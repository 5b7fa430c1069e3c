# Many liars hold a backlog for minutes

**Found by** the tester of the record. It is open, and came with [the wait for returning collectors](slow-return-loses-backlog.md).

**How it shows.** With one liar in each committee of three, and one collector of 12 dead, no set came for 251 s after an outage of 12 s. Before that wait it took 11 s. Nothing was lost.

**Cause.** The wait goes on while its latter half brings 1% of the reports for every 10 s waited. Liars that hold their reports back look like collectors that return late, and a third of the fleet can keep that up for a third of 1,000 s.

**Why it is open.** A limit of 100 s would lose the clear faults of a fleet that takes three minutes to return, which is worse than a delay. No other fix was tried.

**Test.** `TestKnownIssueManyLiarsHoldABacklogForMinutes`.
