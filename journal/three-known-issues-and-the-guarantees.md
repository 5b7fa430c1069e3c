# Three known issues, read against the guarantees

Each had been put down as needing a failure that [the guarantees](../docs/guarantees.md#the-promises) exclude. A model that had no part in that read each test and its story again. Two are outside. **One is not.**

| test | verdict | why |
| --- | --- | --- |
| `TestKnownIssueACorruptBlockOfManyLateListsOnEveryVoterFailsEveryBackup` | Outside | The promises hold as long as "fewer than half of the voters have lost data at any one time". Here every voter has lost the same values. While one voter can read them, a backup or a repair takes them from it. |
| `TestKnownIssueAClusterThatFollowedWrongClocksStaysAheadOnceTheyAreCorrected` | Outside | They hold as long as "at most one voter has a wrong clock, or fewer than half of those that run". Here all were 15 minutes ahead. Only the windows' times stay wrong afterwards: each window is still decided once, and alerts go on. |
| `TestKnownIssueTwoVotersThatGoBackToBeforeAVouchLoseItsWindows` | **Inside, and open** | See below. |

## The vouch

Two of five voters go back to old folders, which is fewer than half. The cluster has not grown, so the condition about snapshots does not apply either. No condition mentions `vouch`.

What the story does break is an instruction in [Recovery](../docs/recovery.md#when-too-few-voters-are-left): `vouch` is for missing voters that "will never return", and here both do. It also needs two voters that were moved, kept their old folders, and go back to machines that have not rebooted.

| option | why not |
| --- | --- |
| Add a condition about `vouch` | It would weaken a promise. |
| Ask for one more witness | Two plain restarts beside a dead voter send the same messages, and would stall until somebody vouched. That is far more common. |
| Let the machine's note expire, and have `vouch` wait that long | It would close the gap. But longer restarts beside a dead voter would stall, every `vouch` would wait, and the model in `lab/recovery` has no witnessed starts with which to check the change. |

Nothing was changed then. The last option was [built later](timed-stops.md), with witnesses' clocks in place of the note's.
