# After a compaction, a slow disk delayed its readers in every window

**Found by** the tester of the core.

**How it showed.** A follower that took 1.5 s to sync served each set about 2 s late, for as long as its disk was slow. One whose disk hung showed nothing in `status`.

**Cause.** A compaction waited for the sync, and so did every write that came while any other waited. New ones came during each sync, so that never ended. A poll, a vote or a change of members did the same.

**Fix.** A compaction does not wait. Once any other write is stored, the entries behind it join the log at once. `status` names a replica that has a leader and has failed two barriers in a row.

**Test.** `TestEntriesJoinTheLogAheadOfTheDiskAfterAnyOtherWrite` and `TestStatusNamesAFollowerWhoseDiskHangs`.

**Cost.** None. `/readyz` still says `ready` on a hung disk, where confirmed reads get 503 and clients move on.
