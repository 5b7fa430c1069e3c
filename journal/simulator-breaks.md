# What the simulator's last breaks were

**Problem.** [Long runs](simulated-clusters.md) and the [audit on machines](audit-machines.md) left breaks without a cause: lines blind despite
prompt reports where half the fleet reports in JSON, a window held for 3.6 s, a list that said incomplete, and windows deferred beside a working majority.

**Method.** A build that logged every delivery and request ran with `--work json` and 1% loss, ten times the usual. That broke `not-blinded` 52 times in 6 hours.
Some of those will have been two lost reports, which the rule does not allow for. Two traces were read, and both showed the first cause below.
The suspects were all wrong: the budget for JSON, its connections, the 202 of a non-owner, and the stop on a lull.

| break | cause | fix | test, which failed first |
| --- | --- | --- | --- |
| `not-blinded`, with JSON | JSON reports go to three owners, so a standby can hold a bare majority. Its view reached the leader before the first owner's full one. | Such a view is *provisional*: it counts only after the last call. | `TestAViewOfJSONReportsDoesNotStandForTheLinkedCollectors` |
| `not-held`, seed 432 | A quarantine during a window made the leader drop every view. The holders did not know, and were asked again only after 2 s. | Only the changed committees start afresh, and are asked for at once. The test's window went from 2.8 s to under 0.5 s. | `TestAQuarantineDuringAWindowDoesNotHoldIt` |
| An incomplete list | After the last call, a view grew by one liar and lacked another that was known of. The counts were equal, so nothing was fetched. | Seats are compared, and no view displaces a known report. | `TestLiarsAtTheCutoffMakeNoListIncomplete` |
| `not-deferred`, seed 10960 | A leader judged a late list by the time of a slow commit from its last term, minutes before. | Only a commit that ended after the window's close counts. | `TestASlowCommitOfAnEarlierWindowDefersNoList` |
| `not-deferred`, seeds 10741, 402, 421 | The label was right, as commits took 5 s. But the leader needed a stalling disk only because it was cut off from some voters, and its heartbeats kept a working majority from electing another. | A follower that hears a candidate while commits stall for 1 s tries a pre-vote. | `TestALeaderThatNeedsAStallingDiskGivesWayToAWorkingMajority` |
| `not-hidden`, seed 200028 | An outage began just after a set, and outlasted the horizon. That list rightly said incomplete, but only because aggregators had restarted. Without a restart it said **complete, and lacked a clear fault**. | A list with doubts is incomplete beyond the horizon. | `TestAListWhoseReportsWereDroppedSaysSo` |
| `majority` and `true-label`, seed 204004 | The simulator listed a leader as down from when it was told to stop. It worked on for 1 s, and with two others rightly committed a set. | It is listed as `slow` until it has stopped. | None. That record passes with the true time. |
| `not-hidden`, seed 204075 | The fix for the incomplete list, as first made, counted a view's reports as held. When its owner froze, nobody asked for them again, and a late alert was lost. | The leader asks for whatever no live holder has. | `TestReportsInADeadOwnersViewAreAskedForAgain` |

Seeds 4005, 5042, 5052 and 89037 do not replay, and their logs have no deliveries. They fit the first two causes, which is no proof.

## Which views are provisional

| rule | why, or why not |
| --- | --- |
| **It lacks most of the collectors that report on links** (chosen) | A fleet that is all links or all JSON never has one. Where those collectors are silent, a set takes under 0.45 s in place of under 0.15 s. |
| Wait for the first owner's word | After an outage the linked collectors may be at any aggregator. An owner that has just restarted has nothing to say for 2 s. |
| Standbys hold such views back | With the first owner and the linked collectors dead, a small cluster would have no view to pace its last call by. |
| Wait for every aggregator's word | It needs a new kind of note, and one deaf aggregator would slow every window. |

Only the first was built.

## Who notices a stalled leader

The leader could hand over when its disk trails its followers', but that misses a follower's stalling disk, and it cannot know whom its heir reaches.
A follower's pre-vote covers both, and fails harmlessly unless a majority is without a working leader. It costs that follower 0.3 s without a leader, about once a second, while commits stall.

## Left

A set does not wait for under a third of a committee's reports that are with another owner. With the rule's 10 s for relinking taken away,
2 of 2,379 windows had a line needlessly blind. Both came within 5 s of an aggregator's return.

Two breaks of `not-blinded` have no proven cause, since their runs logged no deliveries. Neither lost a clear fault.

- Seed 205017 came 14 s after an owner froze. Three liars had not reported at the close between, so they were probably still linked to it. An idle link takes 20 s to fail, and the rule allows 10 s. A standby now [asks ahead](failing-leaders.md#reports-that-went-to-a-dead-owner).
- Seed 207019 had no fault, and 0.1% loss. A committee with two flooders was undecided. Two lost packets among its reports would do that, and the rule allows for one.

## The runs

`audit simulate`, on a crowded machine. All but the last three had the extra logging. Half of the seeds draw the lossy network, but with "JSON, lossy" all had it.

| commit | first seed | hours | seeds that broke a rule |
| --- | --- | --- | --- |
| 07dbb8f | 400, JSON, lossy | 14.5 | 402, 421 |
| 07dbb8f | 200000 | 16.6 | 200028 |
| c910b1f | 400, JSON, lossy | 21.6 | 432 |
| c910b1f | 201000 | 22.5 | |
| 4ac0328 | 202000 | 32.5 | |
| 81eacac | 500, JSON | 13.0 | |
| 59730de | 204000 | 43.4 | 204004, 204075 |
| dd9f5d2 | 205000 | 10.7 | 205017 |
| dd9f5d2 | 206000 | 28.7 | |
| ef07fbb | 207000 | 25.7 | 207019 |
