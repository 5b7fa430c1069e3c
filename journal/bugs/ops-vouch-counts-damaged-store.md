# `vouch` counted a store that had been set aside

**Found by** the tester of the operator's tools.

**How it showed.** The operator truthfully vouched for three disks of five. One had a corrupt manifest and had started empty, and a published window was decided again.

**Cause.** `vouch` counted every voter that answered.

**Fix.** [It needs a majority with their data](ops-fork-from-three-voter-stage.md).

**Test.** `TestAnEmptyDiskCannotBeVouchedFor`.

**Cost.** Such a cluster waits for another voter, or needs a restore.
