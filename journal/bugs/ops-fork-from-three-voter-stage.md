# An old and an empty disk of five, or `vouch`'s advice, forked the cluster

**Found by** the tester of the operator's tools.

**How it showed.** A voter was down while the cluster grew from three to five. With one old and one empty disk it founded the cluster of three again. So it did with an empty disk that `vouch` had advised.

**Cause.** The guard answered newer members, but learnt nothing from them. And `vouch` counted an empty disk towards its majority, although that disk may have held what only the missing voters hold now. That could lose entries with no growth at all.

**Fix.** [The rule](ops-old-disk-of-grown-cluster.md) for the membership. `vouch` needs a majority of the voters with their data, and otherwise advises a restore. Only a restore that has never run may count empty disks. A voucher is weighed against the latest membership, not the one that it was given under.

**Test.** `TestOldAndEmptyDisksDoNotFoundTheSmallerClusterAgain` and `TestAnEmptyDiskCannotBeVouchedFor`.

**What failed on the way.** `TestAVouchHeldInTheNetworkIsRefused` ended by vouching for an empty disk. It now restarts that voter on its own disk.

**Cost.** With one disk lost and another voter gone for good, three voters need a restore from the survivor.
