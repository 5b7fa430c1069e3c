# A last survivor's backup lacked a change that it had confirmed

**Found by** the tester of the operator's tools.

**How it showed.** All voters were killed just after the leader confirmed a silence, and only its disk survived. After `backup --stale` and a restore, the silence was gone.

**Cause.** A backup holds the applied state, which was synced only with the next entry. The silence was in the log, but the mark that it was committed was not. A window's label could wait like that for a whole window.

**Fix.** An operator's change is answered once every voter that answers has applied and synced it, or after 1 s. Anything else that is applied is synced within 20 ms, unless the log is synced first.

**Test.** `TestAnySurvivorHasTheChangeThatWasJustConfirmed`, `TestASurvivorHasTheWindowThatItServedAMomentAgo` and `TestAVoterThatHangsDelaysChangesOnlyAtFirst`.
The tester's script showed the loss in 4 of 4 runs before, and in none of 4 after.

**What failed on the way.** Putting the rest of the log into the backup was rejected. It could bring back a change that was refused, or a window that another leader decided differently.
Syncing before a window is served would let one slow disk delay readers. So a window of the last 20 ms can be gone, and then answers 410.
The first version waited for every voter that answered about the time. One disk that took 1.5 s to sync then added 1 s to every change, which the case `core-slow-disk-delays-readers` showed.

**Cost.** One more sync after each burst of commands. An operator's change takes about two more round trips and a sync. A voter that hangs adds 1 s to the first change on each aggregator, and is then not waited for until it is quick again.
