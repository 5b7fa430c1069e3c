# Beside a dead committee, a shorter retention freed no disk

**Found by** a tester of 0.7.0, as the case `ops-full-disks-retention-frees-nothing`.

**How it showed.** `admin retain` succeeded, no window expired, and the cluster stayed stopped.

**Cause.** Every window had an open addendum for the dead committee, and open windows do not expire. Addenda end by commits that wait for room.

**Fix.** If the disks are full when an operator sets the retention, the leader also commits `Forgo`. It ends the addenda of the windows that are past the retention, drops their grace, and expires them.
Doing that unasked, whenever the disks are full, was rejected. With a short steady retention, other files that fill the disks would then lose the faults of a committee that is only cut off.

**Test.** `TestAShorterRetentionFreesFullDisksBesideADeadCommittee`, which also shows that nothing is given up unasked.

**Cost.** Faults that a cut-off committee holds for the expired windows are lost. Commands are at level 12.
