# Elections that looked like outages

Three failures of the audit had one root. Something that should follow an outage also followed a plain election.

## Lists that stayed open for two minutes

`TestEveryActKeepsThePromises` broke `in-order` once. Two lists ended two minutes late, as deferred, although a majority had been connected throughout.

**The wrong guess** was that three quick changes of leader had added up to an outage. The logs show none: each election took 0.2 s. The record showed this instead:

1. The run restarts all aggregators just before its record begins. That missed one window, on which nobody ever reported, so its list stayed open.
2. While such a list is open, a live window is missed too if the fleet is still returning. That means that no window has yet had nine tenths of its reports.
3. Each new leader began that count afresh. One was elected in a spell in which liars withheld their reports, 12 s after every collector had come back.
4. Each of the later leaders also began afresh the minute for which a list waits.

So the checker was right. The guarantees allow this only "while collectors are still coming back".

| option | outcome |
| --- | --- |
| Let the checker excuse windows near an election | Rejected. It would promise less, for no gain. |
| Let a new leader assume that the fleet is back | Rejected. Elections are most likely in the rush after an outage, where that would lose clear faults. |
| Commit the fleet's return to the log | Not built. It needs a command and a stored field, for a hint that is safe to lose. |
| Pass it on in heartbeats between replicas | Chosen. A leader that has heard none counts from its own election, as before. |

In `TestElectionsDoNotProlongAListThatNobodyCanAddTo`, seven elections made a list wait 235 s. It now ends within 80 s.
A new leader still gives a silent committee a whole minute. To know better it would need a time for each committee in every heartbeat.

The audit had a gap too. Its rule allows a window to be missed behind an earlier open list, but it could not see one from before the record. The recorder now notes when those end.

## Lists that waited three minutes after a restore

After a restore, collectors may be trying mergers that the backup lacks. So lists waited for a committee that had not reported since. That was also so where the cluster could know better:

| case | now |
| --- | --- |
| The committee had linked again, and died before its first report. This was seed 3195012. | Aggregators tell the leader whom they have met. |
| The whole fleet had been back, and then the leader changed | That is passed on with the rest. |
| One or two mergers were removed | No list waits, unless [others are down](last-audit.md#a-second-reading). Each collector still has an owner that tells it. |

**What is left is a limit.** Take a backup, add mergers, and restore it. Start all collectors afresh but those of one committee.
If they are dead, the lists should end on time. If they are working through the lost mergers, the lists must wait, or their clear faults are lost.
The voters get the same input in both cases, until those collectors arrive. So the lists wait, and are labelled `deferred`. `TestLimitAfterARestoreListsWaitForACommitteeThatHasYetToComeBack` plays both.

A voter early in each collector's list would shorten the search, but [a large fleet would rush it](mergers-tested.md) after any outage.

## A committee that was blind after an election

In seed 3196014 a committee was blind for one window. Most of it reported in JSON, which was taken for the cause, and was only why anything arrived at all.

A merger learns who leads from the leader's heartbeats. It asked who leads *before* it noted a heartbeat, so a new leader's first did not count.
Between windows they are a second apart. An election of 0.3 s thus became 3 s without a leader, and healthy mergers sent their collectors away 0.25 s before a close.

The first heartbeat now counts, and a new leader sends it at once. Without that, an election of 1.9 s could do the same to a voter.

## Two older doubts

| doubt | found |
| --- | --- |
| A JSON reporter whose reports always come after the set is never told of an edit | True. Only an undecided window's report got 422. Now any does that is neither missed nor overdue. |
| The leader loses its disk between a removal and its confirmation | No fault. `TestARemovalThatIsCutShortOutlastsTheLeadersDisk` passed 20 times. It needs the leaving voter of four to be still running. Otherwise half of the voters are lost, which the guarantees exclude. |
