# Which of the window's waits a promise needs

## The problem

The window's path had 22 named durations, and the aim was 8. Two known issues were left in it.

## The waits

Each was taken out by itself, and the tests of `window` were run.

| wait or rule | without it | outcome |
| --- | --- | --- |
| `splitTime`, before split reports are fetched | No test failed. | Deleted. A storm's fetches are rationed by size. |
| `splitPatience`, for a thin view | No test failed. | Deleted. The last call bounds that wait. |
| `splitPatience`, before a live window overtakes an interrupted one | No test failed, but by reading, an upgrade could defer a window whose reports are just behind. | It shares `soonestCall`. A window that has its turnout is now ranked then, and not deferred. Ranking it in the first 2 s lost a weak fault. |
| `stragglerWait` | No test failed. | Deleted. An eighth of the window's age remains. |
| `detour`, which ended a wait before `longestDetour` | Such a set takes 2.75 s and not 2.55. | Deleted |
| `longestDetour` | Sets pass 3 s. | Kept |
| `shortWait` | Leaders that fail in turn defer a list. | Kept |
| `soonestCall` | An owner's return leaves committees undecided. | Kept |
| `patience` | Slow collectors are no longer waited for. | Kept |
| Provisional views, deserted owners, asking ahead | Each fails its own test. | Kept |
| `answerTime`, `earliest`, `lastWait` | No test of `window` failed. | Kept, by argument: they stand for a round trip, for the 50 ms in which a report is prompt, and for a holder that never answers. |

That leaves 18. Four of those are no waits: two ticks, the pause after a failed commit, and a threshold for the log. No named state could go.
The aim of 8 assumed that both holders always merge, with no quick heartbeats. That was not built. The heartbeats also tell an owner that it is cut off.

**Found on the way.** While a set waited for a detour, a request to fetch was marked as sent, and dropped. `splitPatience` had hidden that. One set in 20 then passed 3 s, and now none of 120 does.

## A line that hangs on one report at another owner

| option | outcome |
| --- | --- |
| Forward each stray report to the first owner | Not built. After a failover in a storm, that is all of an owner's reports. |
| Wait until every owner's rush is over | Not built. It costs every set that has an undecided line. |
| Holders name their seats as they come, and the leader fetches those that it knew of when the view arrived | Chosen. Liars can cost a set one fetch, and only beside an undecided line. |

Only 100,000 lines' committees are awaited in one set. Beyond that, such a line is still undecided, and a clear fault on it is a late alert.

## A JSON committee whose owners are all cut off

[Holding the answer](bugs/cut-off-owners-blind-a-committee.md) for a fixed time, or for a heartbeat, had been rejected. The owner now answers after a read barrier, which takes no longer than the network does, and also shows a cut in one direction.
It does so only where a majority can do without three aggregators, so never among five voters.

Owners can still fail just after they have answered. The leader cannot tell that from a dead committee, for which no set may wait. The report's repeat after a second covers it.

## Two limits that stay

[Two restarts beside a dead voter](bugs/core-known-k25-restart-stops-all.md) and [a label that is read late](bugs/core-empty-late-list-published-late.md) were looked at again. Each has two histories that look the same and need different answers.

- A record in the machine's memory could vouch for a disk after a mere restart of the process. The objection that the aggregator may have run elsewhere since can be met: one of the two voters that stayed up must have seen that start.
  It was [built later](witnessed-starts.md). It is no help after a reboot.
- An empty late list could be served with its set. But its label would then be chosen before the set's own commit, which can be just as late.

## Tests that changed

| test | change |
| --- | --- |
| `TestKnownIssueALineThatHangsOnOneReportAtAnotherOwnerIsBlind` | Is `TestALineThatHangsOnOneReportAtAnotherOwnerIsJudged`, with ten variants. |
| `TestKnownIssueACommitteeWhoseOwnersAreAllCutOffAtTheCloseIsBlindInThatSet` | Its rig has no HTTP. `TestACommitteeWhoseOwnersAreAllCutOffAtTheCloseIsInThatSet` plays the same repeat after 3.5 s against whole aggregators, with three kinds of cut. |
| `TestAnOutageKeepsReportsWithinTheHorizon` | Wants 96 windows kept, and not 90. The audit found that a list which is held to the horizon lost its weak faults if the leader then changed. With collectors of 0.4.0 it still can. |
