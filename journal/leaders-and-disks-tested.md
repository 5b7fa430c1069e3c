# Slow leaders and full disks, tested

A second look at [the leader's rule](a-leader-is-judged-by-its-sets.md), [the disks' reserve](disks-that-fill-together.md) and [the audit's changes](faults-that-a-score-called-lost.md).

## What was wrong

| problem | cause | change | result |
| --- | --- | --- | --- |
| An election when every disk took 9 s to sync | Not the new rule, which had logged nothing. The log hands over once its own disk trails a commit by 0.3 s, and a write that just misses a sync waits for the next. | Heartbeats carry each disk's time. A leader may trail by as long as the quickest other disk takes. | The test failed in 1 of 24 runs, and in three of four series of up to 16. It then passed 75. |
| 22 s with no leader, after a slow one had stepped down | Its heartbeats were still queued on its link, and kept the followers loyal. | It says so along the connections that they opened, and they ignore the rest. | With a link that was slow both ways, a successor took 4.5 to 14.6 s, and now 0.33 to 0.36 s. |
| A slow leader deferred a late list | Only its next set showed the trouble. | It also goes if a list waits for most voters, half an allowance past its cutoff. A storm is exempt. | At eight speeds, from 0.55 to 2.5 ms a byte, each run had deferred one or two lists. Now none does. |
| With 400 MiB free on a larger disk, a new cluster decided no window | The reserve went by the disk's size alone. | A small store goes on until the free space is its own size, or 64 MiB. The warnings are as before. | It runs, and warns. |

The first form of the third change looked only at the answers to the last call, and never acted. It is the commit that is slow.
To hang up on the followers was not built: a leader that drops large packets could not shake hands again, and its vote may be needed.

A small list's commit can also wait behind a very large edit, which could cost one election. That was not tried.

## The audit's changes

| change | verdict |
| --- | --- |
| A slow leader excuses a deferred list | Taken back, with its caveat in the guarantees. The system is fixed. |
| A held-up report counts as absent from a thin view | Taken back. |
| A restore may end an addendum that waited for a dark region | Kept only for a history that was read between the backup and the restore, since the manual has always said that such gains are lost. It excuses no lost fault. |
| The JSON reporter sends a report that got 422 once | Kept. It is no rule, and the manual asks for a new report. |

The last two now have unit tests.

## On real processes

These ran before the changes above. Five aggregators, each in a network namespace, had 20,000 lines in windows of 2 s, with a storm in every third.

| for | elections |
| --- | --- |
| 25 s of storms | 0 |
| A fleet that was frozen for 35 s | 0 |
| A leader that dropped packets of over 1,400 bytes | 1 |
| The next leader, on a link of 0.1 Mbit/s | 1 |

None of 90 windows was deferred, and no clear fault was lost. The score counted 4,062 as overdue, and so failed. Those are probably of the frozen fleet's windows, which was not checked.

Three disks of 40 MiB filled together under a storm in every second. The cluster held its windows, said why, and went on within 10 s of `admin retain 20s`. The replicas then agreed.

## Still open

One simulated set, under a leader that dropped writes of over 300 bytes, left a committee undecided. Its faults were late alerts 15 ms later.
The leader was that committee's third owner, and heard nothing from the other two. A set waits for a detour only if all three are silent, which may be the cause.
It did not show again in 32 scenes with limits from 120 to 400 bytes, so it has no test.

With the changes, `audit simulate --seed 7100000 --hours 3 --acts grey-leader --with none` drew 113 such faults. None of 1,209 windows or their lists was deferred. One more set, under a slow link, named a line blind for no need (seed 7100003).
