# A last survivor's backup lacked a change that it had confirmed (not fixed)

**Found by** the tester of the operator's tools.

**How it showed.** All voters were killed just after the leader confirmed a silence, and only its disk survived. After `backup --stale` and a restore, the silence was gone. A kill 0.7 s later lost nothing.

**Cause.** A backup holds the applied state. The entry was on the disk, but the mark that it was committed was not yet.

**Why it stays.** Most voters lost their data, which is beyond the promises. The survivor cannot tell such an entry from one that was never committed.
Applying the rest of its log could bring back a window that another leader decided differently, and that a reader has. Syncing the mark would help only if the survivor is the one that answered.
The manual now says that the last changes may be missing.
