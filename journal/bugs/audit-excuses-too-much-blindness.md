# The audit excused more than the guarantees do

**Found by** a review of tests that had been loosened.

**Cause.** Three excuses for a blind line named a span of time, and not what the failure may cost. The excuse for a slow move guessed which lines lacked anchors.

| excuse | was | is |
| --- | --- | --- |
| `no-majority` | Any report, for 10 s | After an outage, a set that waited under 2 s may lack a fifth of the reports. That binds `failed-owners` too, which every outage also counts as. |
| `kept-away` | Any report, throughout any split | A committee that is cut off excuses no other. Scattered collectors excuse no undecided line after 30 s. |
| `failover` | Any report, for 10 s | Only of a committee whose owner failed or returned, unless the set was slow |
| One more step for a move | Any fault that began within 10 windows | Not if the committee had been asked for its anchors, had had time to answer, and was not asked again. The record now has those polls. |

**Tests.** `TestEachCauseOfBlindnessHasOnlyItsStatedCost`, and four more cases of `TestOnlyALineWithANewFaultMayTakeOneMoreStepToReachItsRegion`.

**What it had hidden.** In the first 4.5 simulated hours of splits and outages, 14 published windows needed `kept-away`. In five, the split was 15 s old or more, and the line was blind without being undecided.
The leader fetches reports from another aggregator only for undecided lines. One on which several members have no data can need that report too.
It is open, as `TestKnownIssueALineWithFewVerdictsIsBlindIfOneGoesToAnotherAggregator`, and the audit still excuses it. No fix was built. Nearly every committee has a line that is off, so to fetch for blind lines would let one liar cost each window a fetch.

**Still wider.** The guarantees give the failure of an owner no blind line at all. But a busy machine holds up reports unseen, and a run in real time is part of CI.

## Three tests of late lists

`TestAnOpenMissedListDelaysNoLiveList`, `TestAFollowerGetsLiveListsWhileMissedOnesAreOpen` and `TestACommitteeThatDiesOnceItHasFoundARestoredClusterDefersNoList` had their workloads eased after 0.5.0. All three old ones fail by [one bug](dead-collectors-hold-lists-after-an-outage.md).
Each old workload is now a known-issue test, which also holds the lists to the 5 minutes of the guarantees. The follower's test now times every live list, where it timed one.
