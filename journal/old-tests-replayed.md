# The tests of earlier releases that are gone

**Problem.** 0.5.0 [dropped 195 tests](weakened-promises.md#the-195-names-that-are-gone), and only about 40 had been read. One might have guarded a promise that no longer holds.

**Method.** 36 have a namesake, but for a prefix or the word "anchor". 61 were known issues, and so promised nothing. The other 98 were read.
Each of those in `collector`, `anchors`, `incident`, `window`, `ingest` and `notify` was put into today's package unchanged, but for two renamed helpers. 31 still compile, and were run.
The rest call hand-overs, accusations, Alertmanager's silences or mixed builds, which no longer exist, or test rigs that have changed. They were not run.

**Result.** Nine pass. In none of the 22 that fail does a faulty line read healthy, a healthy one alert, or an outage page nobody.

| tests, without their `Test` | what differs now | verdict |
| --- | --- | --- |
| ANewConfigThatDropsAFaultsBaselineRaisesADoubt, ANewConfigRaisesADoubtWhateverTheLastWindowShowed | The faulty line alerts, and is not blind. | Better |
| OnlyAClearFaultMakesALateAlert | A weak fault does too. | Better |
| AnOutageGivesOneCutoffHoweverManyElectionsFollow, ALongBacklogIsGatheredWhileItsFirstWindowWaits, TheWaitOfABacklogAddsUpOverOutages | Sets come at once, and the late lists wait in their place. | [By design](missed-windows.md) |
| LiarsAtTheCutoffMakeNoListIncomplete | A list is incomplete if any absent report could add an alert, since its collector may be honest. | By design |
| ACrashIsNoticedThroughABorrowedPath | An acknowledgement ends the page, so a crash has nothing to forget. | [By design](paging-outbox.md) |
| ACutThatAlertsAndSilencesIsOneIncident, ANewOutageNeverMergesIntoAFlap, AnIncidentThatHasPagedIsNotMergedIntoAnOlderStorm, ALineReturnsToWhicheverSummaryHadIt | The lines are grouped otherwise. | [By design](incidents-places.md) |
| ALineThatIsPolledLateJoinsItsNodesFault, AModemThatWasOffShowsItsOldFaultInTheSummary | The line gets its own ticket. | `TestLimitALineThatShowsAnIncidentsFaultLateGetsItsOwnTicket` |
| ARepairEndsADoubtAndIsNoAlert, AnotherMetricsImprovementIsNoRepair, ALineWithNoBaselinesRecoversFromAFaultThatHasNoLevel | With neither anchors nor baselines, a repaired line stays blind. | `TestLimitALineWithNoAnchorStaysBlindAfterItsRepairUntilItIsAccepted` |
| ASecondSeriesThatHasStoppedDoesNotBlindAnHeir, ALineKeepsItsVerdictsIfItsFirstSeriesStopsAndAnUnlikeOneGoesOn, AReplicaUnderAnUnknownLabelMayStopDuringAFault, AReplicaUnderAnUnknownLabelMayStopJustBeforeARepair | A series that stops blinds its line, since that may be the fault. | [By design](profiles-and-identity.md), and safer |
| AFloodBlindsALearnerOnlyUntilItsQuarantine | The lines are judged 24 windows after the quarantine, and not 10. | Part of `TestKnownIssueOneLiarKeepsLinesWithNoAnchorsBlind` |

## The tests of 66aeeab5 that are gone

86 names are gone. 61 were known issues, which promised nothing. Each was fixed, narrowed, or became a `TestLimit`. The other 25 were compared with their successors, line by line. Names are without their `Test`.

| gone | successor | verdict |
| --- | --- | --- |
| ACommitteeDefersAListOnlyIfItIsSilentOrItsMergersHaveFailed, OnlyACollectorThatHasYetToComeBackMayDeferAList | NoSilentCommitteeOrFailedMergerMayDeferAList, ACollectorThatHasYetToComeBackMayNotDeferAList | Stricter: the checker has lost those excuses. |
| AListThatNobodyReadMayHaveBeenMissedOnlyIfItCouldNotBeRead | AListThatNobodyReadMayHaveBeenMissedOnlyInAnOutage | The excuse now needs an outage, and no longer asks whether the list could be read. |
| LimitAfterARestoreListsWaitForACommitteeThatHasYetToComeBack | AfterARestoreNoListWaitsForACommitteeThatHasYetToComeBack | The limit has gone. |
| AListWaitsForTheLastCollectorThatLostItsMergers, AListWaitsForAReportThatDiedWithItsMergers | The same, with AnAddendum | Every fault must still be recorded, but [the list ends at its cutoff](lists-end-at-the-cutoff.md). |
| BeyondTheLongestBacklogOnlyAnOpenListTakesReports | BeyondTheRetentionOnlyAnOpenListTakesReports | The same checks. [Only retention abandons a window now](outages-of-any-length.md). |
| ThePatrolFindsAPartitionThatGetsNoBusier | ASecondPartitionThatGetsNoBusierIsReadAtOnce | Stricter: the first window, in place of the 46th. |
| APartitionThatIsFoundLateGivesOnlyItsLastStates | APartitionThatIsReadLateGivesOnlyItsLastStates | The same records. [Nothing is searched for](kafka-no-search.md), so a restart makes them late. |
| AnOldDiskDoesNotCompleteAProof | TwoVotersThatGoBackToBeforeAVouchKeepItsWindows | Stricter: it plays the whole story, where the old one set a field that has gone. |
| TheReadmeListsExactlyTheKnownIssues | TheManualListsExactlyTheKnownIssues | The same, for the page that has the list. |
| ADiskThatHangsHoldsUpOneWriteOnly | The same, with AndHidesNoFault | Stricter: no write is confirmed, and the fault must alert. |
| APollerThatWritesOneSampleAtATimeKeepsUp | ASlowDiskConfirmsAWriteOnlyOnceItIsSyncedAndTestsItOnce | Given up. It kept up only because [unsynced writes were confirmed](confirmed-means-synced.md). |
| OfTwoSamplesAtOneTimeTheLowerCounts | OfTwoSamplesAtOneTimeTheNearerToTheBaselineCounts | As strict, for [another rule](two-values-at-one-time.md): the lower hid every rise. The nearer is safe only since rows that disagree blind their line, and [a late row escaped that](bugs/late-row-hides-a-fault.md). |
| AHouseholdsStopAlertsAndSoDoesASteadyNeighboursFall | AHouseholdsStopAlertsAndASteadyNeighboursFallIsBlind | Weaker, [by design](traffic-is-use.md): that fall is blind, and never healthy. |
| TrafficThatComesBackHigherThanItCanHaveGrownAlerts | The same, with OnlyIfARiseIsBad | The same check, under `bad: both`. |
| BurstsAmongRareErrorsAlertAndAreHeld | EachBurstAmongRareErrorsAlertsAndItsLineIsNeverHealthy | Weaker between bursts, which may be blind, and stricter after the repair. [By design](habits-and-repairs.md#errors-between-bursts). |
| AGaugeThatIsRenamedOnEveryLineBlindsNone | ADeclaredGaugeThatStopsOnEveryLineBlindsThemUntilTheConfigSaysSo | Reversed [by design](due-series.md), and safer. |
| ASignalWhoseUnchangedValuesAreLeftOutBlindsNoLineThatIsUp, ANoisyLightWhoseUnchangedValuesAreLeftOutIsNotMissed, AnotherLinesRepeatsDoNotBlindOneThatLeavesThemOut | AnOptionalSignalWhoseUnchangedValuesAreLeftOutBlindsNoLine, AnOptionalNoisyLightWhoseUnchangedValuesAreLeftOutIsNotMissed | The same checks, under `optional: true`. The second has a neighbour that repeats its value. |
| ALightAtExactlyZeroIsLitIfItsLinkIsUp, ALightThatWasLearntAtZeroIsStillLitUnderNewTerms, AFallUnderZeroDecibelsAlertsThoughNoLineHasBeenThere | ALightThatLeavesZeroIsBlindAcrossARestart, AFallOfALightThatWasLearntAtZeroIsNotLearntUnderNewTerms, AFallUnderZeroDecibelsIsNotHealthyThoughNoLineHasBeenThere | Weaker, [by design](due-series.md#light-at-exactly-0-dbm): the fall is blind. AFallFromExactlyZeroAlertsIfTheLightIsSigned keeps the alert. |
| ALightThatWasLearntAtZeroIsStillLitUnderTheSameTerms | AFallOfALightThatTheReleaseLearntAtZeroIsBlind | It had no successor, and is restored. |

Put back as it was, that last one had the line read healthy. But it faked an old file by clearing two fields of today's state, which gives a state that no release wrote. With a file that 66aeeab5 saved, the line is blind in every window.

AQuestionFromAnEarlierReleaseLeavesItsLinkOpen went later, with the frame that only collectors of 0.4.0 sent. AQuestionAboutAnchorsIsAnsweredOnItsLink has the rest of it.
