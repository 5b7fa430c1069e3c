# Owners whose disks hung kept their collectors

**Found by** the tester of the core.

**How it showed.** With seven aggregators, the disks of a committee's three owners hung. From the next epoch on, that committee's clear faults were lost, and the late lists said that they were complete. A long storm did the same with no new epoch.

**Cause.** Such a replica stops applying the log, but still hears the leader and answers its collectors. They never heard of the epoch, or that windows were final and had made room.

**Fix.** The leader's heartbeats count as contact only while the replica has its newest epoch, and lacks at most 10 s of its sets. After 3 s without contact it sends its collectors away, as it did before.

**Test.** `TestOwnersWhoseDisksHangLetTheirCollectorsGo`.

**Cost.** A replica that lags so far for any reason loses its collectors until it has caught up.
