# `vouch` could not revive three sound voters of five

**Found by** the tester of the operator's tools.

**How it showed.** One of the three had been down while the cluster grew. It answered the other two, but never recovered itself.

**Cause.** It polled only the members on its disk.

**Fix.** [The rule](ops-old-disk-of-grown-cluster.md): their polls tell it the membership.

**Test.** `TestVouchRevivesAVoterThatMissedTheGrowth`.

**Cost.** None.
