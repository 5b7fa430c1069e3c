# A restore drops a voter that a restore by 4fb5333 had taken back

**Found by** the developer of the operator's commands, from a lead.

**How it showed.** 4fb5333 removed one of three voters, and restored an earlier backup, which made it a voter again. This build restored a backup of that cluster, and named only the other two.
They served, and the third logged that it was removed. If this build first runs on the old data, as in an upgrade, a later restore keeps all three.

**Cause.** `revoked.json` still has the removal. A running aggregator [drops that entry](ops-upgrade-stops-once-restored-cluster.md), but a restore counts it.

**Why it stays open.** The restore could ignore an entry that is older than a backup in which that voter is a member. But 4fb5333 keeps the first entry if the voter is removed a second time.
With that release's processes, every file outside `data/` was the same before and after a second removal. So no restore can tell the two histories apart, and keeping the voter would take back one whose folder may have been stolen.

**Test.** `TestKnownIssueARestoreDropsAVoterThatAnOlderBuildTookBack`.
