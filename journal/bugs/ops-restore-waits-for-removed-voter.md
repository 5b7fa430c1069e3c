# A restore waited for a removed voter, and gave it the state if it came

**Found by** the tester of the operator's tools.

**How it showed.** The restore ran on a rebuilt machine without `revoked.json`. The others had that file, and all waited for a voter that had been removed since the backup.

**Cause.** The files were applied only by a leader, and there was none until every voter of the backup had started. The log's connections looked only at the state's revocations.

**Fix.** Aggregators swap those files before there is a leader. The log now hears nobody whom the file names, and its recovery does not wait for them. The leader then removes them again.

**Test.** `TestARestoreBringsBackNoAggregatorThatWasRemoved`, "it is dead, and only the other folders know".

**What failed on the way.** Rewriting the restored membership in a new lineage was considered. An old copy of a restored disk could then supersede the real cluster.

**Cost.** If most of the backup's voters were removed, the restore must be run again. By then the folder has the file.
