# An empty disk never rejoined once its first peers had been replaced

**Found by** the tester of the operator's tools.

**How it showed.** It waited for two aggregators that had been removed, although the leader reached it.

**Cause.** The guard polled only the aggregators in `cluster.json`. The repair of a corrupt store starts from the same list.

**Fix.** [The rule](ops-old-disk-of-grown-cluster.md): it also polls the members in `members.json`, and whoever calls.

**Test.** `TestAnEmptyDiskRejoinsAfterItsSeedsHaveLeft`.

**Cost.** None.
