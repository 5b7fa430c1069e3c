# A restore on an old folder runs beside voters that were not stopped

Found by a second tester of the fixes.

**How it showed.** After a replacement and a growth to five, three voters hung. A restore on a folder as old as the backup resumed with two, and both sides published the same windows differently. 4fb5333 waited for the removed voter for good.

**Cause.** The restore judges its voters by its own folder alone, and no longer waits for one that was removed. Another voter's `members.json` knew better, but is ignored across a restore.

**Fix.** The rule moved from the restore command into the recovery guard (`core/restored.go`). Each answer carries its replica's `members.json`.
A restored log that has never run takes the latest membership that it hears of, also from an old voter that still runs, and waits while a majority of it has not answered with an empty or restored disk.
`vouch` obeys the same rule. Before, it could revive two of three restored voters beside three of five old ones. `--folder-members` overrules only the membership that its own folder remembers.

**Test.** `TestARestoreOnAnOldFolderWaitsForVotersThatWereNotStopped` and `TestARestoreWithoutMostOfTheLastVotersTakesTheOperatorsOwnList`.
On real processes, with the three newer voters paused, the restored pair served before the fix. Now it waits, refuses `vouch`, and resumes once those three are emptied.

**What was rejected.** An emptied voter that refuses only for itself is not enough: the others can have a majority without it.

**What is left.** If every folder that answers is as old as the backup, and no newer voter gets through, nothing knows of the growth. That is [the case of a whole folder that goes back](ops-old-disk-of-grown-cluster.md).

**Cost.** A restored cluster starts 1 s later, so that old voters can call.
