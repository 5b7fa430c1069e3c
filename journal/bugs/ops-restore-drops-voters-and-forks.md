# A restore left one voter of three, which resumed alone beside the old cluster

**Found by** the tester of the operator's tools.

**How it showed.** Two voters had been replaced since the backup, and their successors hung during the restore. When they woke, both sides decided the same windows.

**Cause.** The restore left out the removed, and knew nothing of their successors. Waiting for what remained stopped no majority of the last cluster. A backup from before a large growth had the same flaw.

**Fix.** The restored voters must be enough of the last cluster's that the rest are no majority. If the backup's are not, the restore takes the members in `members.json`, or in a newer `cluster.json`. If nothing names them, it refuses. It prints the voters.

**Test.** `TestARestoreLeavesNoMajorityOfTheLastClusterOutside`.

**Cost.** Such a restore waits for the newer voters, or needs `--folder-members`.
