# A last survivor that had restarted could not be backed up

**Found by** the tester of the operator's tools.

**How it showed.** `backup --stale` got "this aggregator is recovering" for good, so a whole disk was of no use.

**Cause.** Every route but `status` and `vouch` needed a replica that had recovered.

**Fix.** With the file `alone`, a replica that has data gives a stale backup while it recovers. Its log and `vouch` say to do so when too few disks are left.

**Test.** `TestASurvivorThatHasRestartedGivesABackup`.

**Cost.** None.
