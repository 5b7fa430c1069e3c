# The tests, compared with those of 0.7.0

**Question.** Has any test of 162cce8b come to accept more by 4e807e19? A model that wrote none of them compared the two, by reading. No old test was run on the new code.

**Answer.** Yes: the ten changes in the first table do. Each has its reason in this journal. No bound, seed or workload was found loosened without one.

## Method

A script paired every function, type and variable of 162cce8b's test files with its namesake, across moved folders. It left out comments, renamed packages and calls of `lengthy.Test`, and also compared build tags.
3,322 tests were the same, 79 differed, and 17 were gone. Those differences were read, and so were those of the helpers. The successors of the 17 were matched by name, and only some were read.

The diffs of `.ci`, of `audit`'s programs and of the shared test rigs were read too. Files that only moved from `lab` to `audit` were compared across the move.

Not compared: tests that are newer than 0.7.0, although some have been changed since, and the new rules of `audit/outside`.

## What accepts more, or something else

Names are without their `Test`.

| test | what changed | why | second reader |
| --- | --- | --- | --- |
| APageThatRangThoughItsPostFailedEndsAfterACrash | It is gone. If a proxy loses every answer and Alertmanager then crashes, an acknowledged page now stays open, which is a `TestLimit`. | [It asked for the opposite of another test](bugs/page-acknowledged-fault-rings-after-502.md), on the same answers. | Yes |
| AQuestionFromAnEarlierReleaseLeavesItsLinkOpen | It is gone, and collectors of 0.4.0 do lose their links. | [Their code was deleted](manual-read-afresh.md#the-guarantees-against-those-of-060). | **Refused** |
| ALineWithNoStateIsBlindForAnHourAtMostOnADeepTopic | Its line now has traffic. With its old samples, an idle interface, the line stays blind with no bound. A new test asks for that. | [A dead link sends the same](feeds-that-fall-behind.md), and read healthy. That entry does not name this test. | **Only after the commit.** It was accepted: the old input cannot be told from a dead link. |
| TheFirstPageSaysWhyOrGoesWithout | If nobody answers, a page may take 3 s, and not 0.3. Under another leader it may take one round trip more. | [Slow answers made power cuts page](bugs/page-slow-answers-make-power-cut-page.md), and [the test assumed its leader](bugs/first-page-test-assumed-its-leader.md). | Yes |
| The drills in `internal/aggregator/admin` | Their feed has milder noise, and repeats. They have lost three excuses, so their checks are stricter. | [Drills with a looped feed](drills-with-a-looped-feed.md) | Yes |
| EndToEnd | Its fleet settles for 2 s before it is scored. It needs the tag `integration`, and not `lengthy`. | [It scored its own start](bugs/live-demo-scores-its-own-start.md). | Yes |
| ALargeRecordComesFromAnotherReplicaIfThePreferredOneIsFrozen | Under the race detector it has 10 minutes, and not 30 s. | [The detector is slow](bugs/large-read-times-out-under-the-race-detector.md). The plain build is as before. | Yes |
| TheSampleLogReusesItsBuffers | Under the race detector it checks the 5th percentile, and not the 25th. The plain build checks the median, which is stricter. | [It failed by chance](bugs/flaky-sample-log-buffers.md). | Yes |
| The audit's `in-force` and `no-election` | One window more after a restore. One election, if the heir reaches more committees. | [They asked for more than is promised](record-check-second-reading.md). | Yes |
| `audit/outside`, which is not in CI | A9 leaves out what a restore undid. `QuorvetDiskFilling` may go on firing once the run has filled a disk. | [The first](loosened-tests-put-back.md#the-outside-checkers-own-errors), and [the second](the-larger-changes-tested.md#the-record-check) | Yes |

## What changed with the product, and is as strict

| test | what changed |
| --- | --- |
| AStormThatIsSlowForEveryLeaderCostsOneElection | Its links are slower, since a storm takes fewer bytes. Its sets are as overdue as before. |
| AMinorityCannotMakeAFaultWaitForItsCause | A third of a committee no longer counts. That row expects the opposite, and there are more rows. |
| ASessionEndsWithItsHoldersRole | One row had expected a bug. It has other input now, and there are more rows. |
| ALineIsNotHealthyOnceNothingShowsThatItIsUp | A temperature no longer stops in one row. Those samples went to a test of their own. |
| DeltasBecomeATotal | It expects a repeated delta's total again, and not nothing. |
| MergeMatchesReference | Its model has the narrower rule for members without data. |
| LabelsThatKeepChangingAreBounded | The relay may hold up to 32 series fewer than its bound, since it drops them in batches. It now checks every series that is left, and not only the first. |
| IdleCellsAreRemoved | Its idle cell is a plain file, since an open one is never removed. A new test asks for that. |
| The drills' excuse for late reports | It counts each collector's first report, where a repeat had counted as another member. |
| The NetBox tests' stand-in for the cluster | It carries a renamed line's values over, as the cluster now does. |
| The broken builds `minority-place` and `no-dead-places` | They were refitted to new code. |

The rest only follow renamed functions, new arguments and new format numbers, add cases, or mend a race in their own set-up.

## What became stricter

- `expectAlerts` no longer counts the addendum, except after a cut.
- The audit's excuse `withheld` is narrower, and is counted.
- ASmallCommitteeDoesNotKeepAPeriodicModemAlerting allows 2% of false alerts again, and not 12.5%.
- Seven limits became known issues, and keep their other checks. Two of them now bound how long a healthy one alerts.
- SamplesThatWaitAtACleanStopAreTested checks the fault's window. CI upgrades from 0.7.0 too.

## The 17 that are gone

Two are in the first table. OnlyARareLineHasASpell tested an excuse that was deleted. The others were known issues or limits, which asked for a wrong answer.

| gone | successor |
| --- | --- |
| KnownIssueABurstyTotalWithNoTellingNameAlertsOnASmallNewCollector | KnownIssueBurstyTotalsOnASmallNewCollectorAlertUntilOneHasClimbed |
| KnownIssueTheFirstBurstyTotalToBeReadAsACounterAlerts | TheFirstBurstyTotalToBeReadAsACounterAlertsOnlyIfItKeepsRising |
| KnownIssueAFarOffGaugeWithASuspectPValueCanReadHealthy | AFarOffGaugeIsBlindUntilItAlerts |
| KnownIssueAPollerThatKeepsStallingIsTakenForUntaggedRows | APollerThatStopsStallingOrSpeedsUpIsNotTakenForUntaggedRows |
| KnownIssueAPollerThatSlowsDownLeavesItsLinesBlindForSeveralPolls | APollerThatSlowsDownLeavesNoLineBlindAfterTwoOfItsGaps |
| KnownIssueAStateThatIsOverAnHourOfReadingDeepIsReadLate | AnInterfaceThatShowsNoLifeKeepsItsLineBlindUntilItsStateIsFound, and KnownIssueASilentLinkThatIsOverAnHourOfReadingDeepIsReadLate |
| KnownIssueAPortsFallIsUnknownToANewCommittee | OnlyACollectorThatWouldKnowOfAFallVouchesForItsRepair, and KnownIssueANewCommitteeDoesNotKnowAPortsEarlierLight |
| KnownIssueAModemThatCountsItsAnswersOverALongPeriodAlerts | AModemThatCountsItsAnswersOverALongPeriodRaisesNoAlert |
| KnownIssueAPingLimitThatIsALittleTooHighIsBelieved | APingLimitThatIsALittleTooHighTroublesNoHealthyLine |
| KnownIssueChecksOfAMiddlingStatedLimitExceedIt | ChecksOfAStatedLimitKeepWithinItAndLossStillAlerts |
| KnownIssueLiarsTipsOnAPortExhaustAFewMoreModemsThatCountOverAMinute | LiarsTipsRaiseNoAlertOnModemsThatCountOverAMinute, and KnownIssueLiarsTipsRaiseAStrayAlertOnAModemWithLittleOverItsBudget |
| LimitAFaultyDelayThatMovesToAShorterPathPassesForRepaired | AFaultyDelayThatMayHaveMovedToAShorterPathIsBlind |
| LimitAFaultyTargetThatIsSeldomPolledLooksLikeAnUplinkThatIsOutOfUse | ALineIsNotHealthyUntilItsSeldomPolledTargetIsSeenWell, and KnownIssueAGoodTargetsFirstRunPassesForARepair |
| LimitAnUndeclaredGaugeThatStopsIsNotMissed | AnUndeclaredGaugeThatStopsOnOneLineIsMissed |

## What runs

77 more of the old tests call `lengthy.Test`, so a plain `go test ./...` [skips them](ci-queue.md). CI builds with a tag that runs them, also under the race detector. No package has left its lists.

## After 4e807e19

The changes up to 7f896793 were read too, in `audit/outside` and in the old tests below. These accept more, and each had a second reader. That day's changes to `.ci` were not read.

| test | what changed |
| --- | --- |
| RealAlertmanagersThroughFailoversAndAnOutage | If its outage has missed enough windows to be a long one, it expects the second page that the manual promises. Otherwise it is as before. |
| The prober's tests in namespaces | They wait up to a minute for their results, so they no longer check that 100 come in 6 s. |
| `audit/outside` | Five rules excuse more: a graph's rounding, light that was read while a link was down, writes to a collector that is starting, a horizon that began again, and the page of a voter that was cut off. Its reader refused the first form of the last, which was then narrowed to whole cuts. |
