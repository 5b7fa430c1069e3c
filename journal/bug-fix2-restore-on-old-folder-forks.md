# A restore on an old folder runs beside voters that were not stopped (open)

Found by a second tester of the fixes.

**How it showed.** After a replacement and a growth to five, three voters hung. A restore on a folder as old as the backup resumed with two, and both sides published the same windows differently. 4fb5333 waited for the removed voter for good.

**Cause.** The restore judges its voters by its own folder alone, and no longer waits for one that was removed. Another voter's `members.json` knew better, but is ignored across a restore.

**Fix.** None yet. An emptied voter should refuse a restored log whose voters leave a majority of the members that it remembers outside. Undoing the fix is not enough: a second restore, with the `revoked.json` that has arrived by then, would leave that voter out too.

**Test.** `TestKnownIssueARestoreOnAnOldFolderRunsBesideVotersThatWereNotStopped`.

**Cost.** None.
