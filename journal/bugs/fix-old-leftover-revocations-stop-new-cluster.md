# An old leftover revoked.json kept a new cluster from starting

Found by the tester of the fixes.

**How it showed.** An entry of 4fb5333 that named an aggregator shut that index out of a new cluster.

**Cause.** Such an entry is judged by the cluster's age, and counted while there was no state to give that.

**Fix.** Without a state, the age of the cluster's certificate authority is used.

**Test.** `TestAnOldLeftoverFileKeepsNoEmptyDiskFromItsPeers`.

**Cost.** None.
