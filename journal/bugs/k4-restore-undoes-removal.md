# A restore brought back a removed aggregator (K4)

**Found by** the project's own notes.

**How it showed.** The restored cluster had the backup's members, with only a warning.

**Cause.** Nothing outside the data recorded a removal.

**Fix.** A removal is a revocation, which is confirmed only once most voters have it in `revoked.json`. A restore leaves out whoever its own folder's file names.
[Those whom only the other folders name](ops-restore-waits-for-removed-voter.md) are not heard or waited for, and are removed again before the cluster resumes.

**Test.** `TestARestoreBringsBackNoAggregatorThatWasRemoved`.

**Cost.** None. If every folder is lost, nothing is left that knows of the removal, and `restore` says to repeat it.
