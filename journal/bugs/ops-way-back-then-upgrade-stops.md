# A second upgrade stopped if a voter had been replaced before the way back

**Found by** the tester of the operator's tools.

**How it showed.** The restore by 4fb5333 made the removed voter a member again. After the next upgrade the others refused it, and waited for it until a `vouch`.

**Cause.** [The earlier fix](ops-upgrade-stops-once-restored-cluster.md) went by which build had written the entry of `revoked.json`. What matters is which build restored.

**Fix.** A restore marks the state as one that kept the removals. Without that mark, an entry from before the restore does not count against a member. `ca.pem` still lists it, so `verify` names it until the operator removes it again.

**Test.** `TestOnlyARestoreByTheOlderBuildReadmitsAVoterThatThisOneRemoved` and `TestARemovalThatARestoreHearsOfLateStillCounts`.

**What failed on the way.** Dropping such entries after any restore would undo a removal that only a late starter knows of.

A later tester found that going back to 341c992 still stopped the next upgrade, since its restore leaves no lineage in the state. The end of the last lost windows now dates it:
`TestARestoreThatLeftNoLineageReadmitsOnlyThoseRemovedBeforeIt`, and that tester's run.

**Cost.** None.
