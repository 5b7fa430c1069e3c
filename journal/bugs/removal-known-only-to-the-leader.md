# A confirmed removal was known only to the leader

**Seen.** `TestAnEmptyDiskRejoinsAfterItsSeedsHaveLeft` failed in 1 of 37 runs on a busy machine. Two healthy voters of three waited for ever for a member that had been removed.

**Cause.** A replica takes up new members only when it knows the change to be committed. It hears that after the leader has answered, and syncs it only with a later entry.
If the leader lost its disk in between, the others still counted four voters, of which two were left. No data was lost, but the cluster stopped.

| option | verdict |
| --- | --- |
| Let the test wait until all agree | It hides a real gap, which lasts until the next window's entry. |
| Sync every change of the commit index | A second sync for each window, and the leader still would not know of it. |
| Commit the same members once more before answering | Shipped. It is one entry for each change, of a kind that exists already. |

`TestAConfirmedRemovalOutlastsTheLeadersDisk` cuts the power at that moment. It failed 6 of 6 runs before, and none of 90 after.
