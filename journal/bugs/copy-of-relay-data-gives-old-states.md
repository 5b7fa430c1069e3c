# A copy of a relay's data gave out old states

This is part of K8. **Found by** reading.

**How it showed.** After a copy of `data/` was put back, new collectors got the states of the copy's time.

**Cause.** Nothing in the copy could tell it from the last run's.

**Fix.** The relay notes the place of its last synced record beside its key, every 10 s and as it stops. A journal that ends earlier is deleted, as a damaged one is dropped.
The members' places would show it too, but one liar could then wipe a relay. The cluster could remember the place, at the cost of a command in its log every few seconds.

**Test.** `TestACopyOfARelaysDataGivesNoOldStates`. A copy of the whole folder is still `TestKnownIssueACopyOfARelaysWholeFolderGivesANewCollectorOldStates`.

**Cost.** One small synced file every 10 s. All of the copy's states are unknown, also those that have not changed. As after a lost disk, only a line's anchors tell a new collector that it lacks one.
