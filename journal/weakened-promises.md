# The promises that 4fb5333 had weakened

A review of 4fb5333 found 29 promises that its manual had narrowed. This is what became of each. "Listed" means that the README has it under "Known issues".

| promise | now |
| --- | --- |
| Decided once | Holds while under half of the voters have lost data. No replicated log can do more. Whole folders that all go back are listed. |
| The promises hold through any crash or clock | The same limit. Two wrong clocks of five are now tested. |
| At most 5% false alerts | Needs valid p-values, and so a statement of what is healthy. The made-up lines that broke it pass. The false alerts that remain are listed. No real carrier's lines were tried. |
| Healthy lines get valid p-values | Restored for all stories of `audit/trial` on the seed in CI. One story fails on one other seed. |
| Published in 15 s, or deferred | Without a majority nothing can be committed, so the label must come afterwards. Labels that are read late are listed. |
| A tenth of the collectors may lie | No placement with committees of 21 withstands an attacker who knows it. |
| Liars cannot hide outages | Holds for clear faults. A weak fault is near the threshold, where the loss of any vote can decide. |
| Lines are placed by a hash | A keyed hash makes every draw. That placement also [depends on the order of changes](bugs/placement-depends-on-history.md) is listed. |
| No clear fault is hidden | A report now has two copies. It is lost only with its collector and both holders. |
| Blindness never reads as all clear | Restored after crashes. Faults that are learnt with no reserve are listed. |
| No dead site holds up a window | Restored up to 80% of the fleet, at a wait of 2.5 s. More is listed. |
| A late alert is committed at once | The delay of 10 s was not seen again at small size, and its cause is not known. |
| All serve within 20 s of the last fault | Listed: two restarts with one voter down. |
| A corrupt block is repaired | Restored, also if every voter has one, unless it is the same block. |
| The targets for latency | Not restored. The fixes cost more time. |
| The targets for cost | Not restored. The fixes cost more memory and processor time. |
| A fault keeps alerting across a move | Restored. What is left is listed. |
| A collector's clock may be wrong | It held. The manual was wrong: only a remote poller needs a right clock. |
| Loss and flapping are found | Counted in probes, so slow polls are slow. Listed. |
| One sick line deafens no other | Listed: short outages of other lines delay a fault. |
| What 341c992 documented keeps working | The changelog gives each change, with its step. |
| A delayed change undoes no newer one | Restored for callers without the header. |
| A blind line stays in its incident | Listed: a large incident lets its last few go. |
| A reason is given for each alert | Only a majority may choose it, so there is none if they disagree. |
| No honest collector is named a liar | Listed. |
| Revocations survive a restore | Restored while any folder survives. With none, nothing knows of them. |
| A revocation acts at once | An aggregator that is cut off cannot hear of it. Listed. |
| The install steps work | The five-machine steps ran with `--probe` in network namespaces. Docker, real arm64 and Grafana were not tried. |
| The audit passes as documented | [It does](bugs/k44-audit-does-not-pass.md#on-cores-of-its-own), on 13 cores. |

# The tests of 0.4.0 that are gone

Of its 1,686 test functions, 203 had no namesake. About 40 of those had no clear successor, and they were read, nearly all of them on hand-overs.
Their stories were played again on anchors where no test told them. The rest were matched by name and by the journal's tables, and not line by line. Of the tests that kept their names, only those [known to be looser](metrics-tested.md#tests-that-are-looser-than-in-040) were compared.

## What the old stories found

| story | it did | now |
| --- | --- | --- |
| Two liars of five leave out a rate of errors or a cache's span, while an honest member is silent | The anchor lost it. | Fixed: only a majority drops one. `TestLiarsCannotThinOutAnAnchor` |
| A successor is as far from most lines as their old collectors were, and 4 ms further from one that nobody else can judge | A false alert that did not end | Fixed: it gets a tenth of the allowance, unless its own committee measured the anchor. `TestOneSampleThatFitsAnAnchorHoldsNoLineToAnothersDelay` |
| A successor's poller has other units, and nobody else can judge one line | The same | Fixed: if most lines that others see well are outside their anchors, those raise no alert. The line is blind, where 0.4.0 passed it. `TestAnotherPollersUnitsRaiseNoAlert`, and `TestAStormThatOthersSeeLateIsNotTakenForOtherUnits` for its cost |
| Eight more, now in `collector/moves_test.go` under their old names | They passed. | |

`TestABaselineThatWasNotAlertingHasItsTrialToo` handed over a fault's size with no blame, which an anchor cannot say. `TestAnHeirLosesNoFaintFaultThatItsOldCollectorKeeps` takes the anchor from a real collector.
On one seed, with noise of 2 dB, an heir passed falls of 8, 10 and 13 dB in 9, 3 and 1 of 150 windows. In 0.4.0 it was 117, 0 and 1.
Wrong guess: that a fall of 7 dB was lost in the move. Its old collector learns it too.

## What is still looser

In each of these a line is blind where 0.4.0 gave a verdict.

| | test |
| --- | --- |
| A repair with no anchor, which 0.4.0 took any improvement for | `TestLimitALineWithNoAnchorStaysBlindAfterItsRepairUntilItIsAccepted` |
| An undeclared metric that a successor measures lower, with nobody left to judge the line. A longer path and a fault give the same samples. | `TestLimitAnUndeclaredMetricThatASuccessorMeasuresLowerIsBlind`, `TestASuccessorHoldsNoProbersCounterToItsAnchor` |
| A series that stops, which may be its fault | `TestAnHeirMissesASeriesThatItsLinesCollectorsMissed`, `TestAnEarlyAnswerHidesNoSecondFault`, and three tests of interfaces |
| 36 windows after an acceptance and lost disks, not 20 | `TestAnAcceptedLevelOutlivesTheLossOfEveryBaseline` |
| One or two windows more after a repair | `TestALineThatWasRepairedDuringACrashIsSoonHealthy`, `TestARepairNearAnAlertingAnchorCounts`, and [two more](moves-known-issues.md#tests) |

Three more have been put back: the 30 windows after a loss in an evacuation, the 80 for which a stopped metric is awaited, and [the renewed anchor](bugs/others-outvote-an-anchor.md).

## The 195 names that are gone

Each lacks its `Test` here.

**Known issues that are now `TestLimit...`, with the same ending (26):** ARestoreDropsAVoterThatAnOlderBuildTookBack, ACollectorThatIsCutOffFromItsLinesIsNamedAFlooder, ALiarThatHidesOnlyTwoFaultsIsNotNamed, ALiarThatReportsAStandingFaultIsNotNamedForHidingOthers, ARemovedAggregatorsFolderShowsWhoSitsWhere, ALabelCanBeReadLongAfterTheAlertsThatItCallsPublished, LeadersThatLastAMomentEachDeferALateList, StarvedAggregatorsDeferWindows, TheSuddenSilenceOfNearlyAllCollectorsHoldsAWindowToItsCutoff, AFaultInTheWarmUpBecomesTheBaseline, ALineThatSettlesFromAUsualLevelToAPoorOneAlerts, AModerateRiseWaitsToOutlastASpell, AShortOutageAtSlowPollsIsMissed, AnAlertForPartialLossOutlastsItsRepair, ASlightRiseOfRareErrorsIsMissed, SomeLargeFaultsNeedASecondWindow, AnUpgradeFromVersion5ForgetsALevelOfUnderHalfThePresent, TrafficThatIsOftenIdleStopsUnseen, ACollectorThatLosesOnlyItsPathToItsLinesBlamesThem, ALineIsBlindIfItsPollerStopsAndTheStandbyHadDisagreed, ASecondProbeThatWasNeverSeenToWorkIsTakenForUnused, NoiseThatAPortSharesForFourWindowsPages, PlacementDependsOnTheOrderOfChanges, AFaultThatAnOlderBuildRetiredIsForgotten, TwoRestartsWithOneVoterDownWaitForIt, ASoleVoterWhoseWholeFolderGoesBackRunsAlone.

**Known issues that were fixed (13):** KnownIssueAWaitThatSleepsThroughALaterCancelFails, KnownIssueANoteThatIsSentAgainAfterAnotherIsDoubled, KnownIssueOldReportsOnNewLinksPassTheLimitOnRequests, KnownIssueALiarDelaysTheFirstConnectionsFromItsAddress, KnownIssueLiarsThatEachUseLittleKeepOutAJSONReporterThatFetches, KnownIssueARenewedCertificateStaysValid, KnownIssueAFeedFromAnotherMachineIsNotEncrypted, KnownIssueADeadLinesStrayErrorsAreLearntIfItHadFew, KnownIssueTwoWrongRatesAfterASilenceKeepABaselineFromCatchingUp, KnownIssueAStarvedCollectorFallsEverFurtherBehind, KnownIssueALargeIncidentEndsWithItsLastFewLinesBlind, KnownIssueABlockThatIsCorruptOnEveryVoterStopsBackups, KnownIssueACorruptBlockInATableWithAnExpiryHidesOlderItems.
Now: `TestAWaitThatSleepsThroughALaterCancelSucceeds`, `TestANoteThatIsSentAgainAfterAnotherIsAddedOnce`, `TestOldReportsOnNewLinksMeetTheLimitOnRequests`, `TestALiarCannotDelayTheFirstConnectionsFromItsAddress`, `TestLiarsKeepOutNoJSONReport`, `TestAFinishedRenewalEndsTheOldCertificate`, `TestAFeedFromAnotherMachineIsEncrypted`, `TestADeadLinesStrayErrorsAreNotLearntIfItHadFew`, `TestNoNumberOfWrongRatesAfterASilenceKeepsABaselineFromCatchingUp`, `TestAStarvedCollectorSkipsWindowsAndSaysThatItHasNoData`, `TestALargeIncidentEndsWithItsLastFewLinesBlindAndEachKeepsAWarning`, `TestABlockThatIsCorruptOnEveryVoterStopsNoBackup`, `TestACorruptBlockInATableWithAnExpiryHidesNoOlderItems`.

**Staged lines and addresses (3):** APlanListsEveryLineThatItOrAnEarlierChangeAlters, AnAddressIsAssignedAsSoonAsItIsStaged, AddressesAreStoredAndChanged.
Now: The tables in [edits](inventory-edits.md#tests-that-changed) and [facts](facts.md).

**Agreeing on hand-overs and reserves (30):** LiarsCannotChooseWhatIsExpected, LevelsThatDependOnThePollerAreCoveredButNotComplete, ASpareBaselineIsPassedOnOnlyIfItIsAgreed, AProbeHasWorkedIfAMajoritySaysSo, ACountersBeatIsPassedOnOnlyIfAMajorityIsNearIt, LiarsCannotChooseAReserve, AReserveAddsNoSeriesThatAFaultHasSincePartedInTwo, ADelayOnWhichMembersDifferIsCompleteOnlyIfItsFaultDwarfsThat, LiarsCannotPlayAFaultDown, LiarsCannotThinOutAReserve, EachMemberIsGivenOnlyItsOwnLevel, NoLevelsAreKeptApartWhileAnAggregatorWouldDropThem, AHandOverIsNarrowedOnlyByTheAskersOwnLevels, ALineThatNoMajorityKnowsHoldsNothingUp, ARelapseIsAskedAboutInEveryTurnHoweverManyFaultsStand, EveryStandingFaultIsRenewedInTurn, ASecondFaultIsStoredAlthoughTheMembersDifferOnIt, AQuarantineEndsAnAccusationFromBeforeARotation, ABareMajorityOfHonestMembersAgreeOnAReserve, AFloodBlindsALearnerOnlyUntilItsQuarantine, AFloodDoesNotBlindLearnersThatMeasureAsTheReserveSays, AFaultThatBeginsInALearnersWarmUpIsNotHiddenForGood, KnownIssueAFaultThatLiarsHideInALearnersWarmUpReadsHealthyAtFirst, KnownIssueAFaultThatLiarsHideIsLearntOnceItsWitnessesAreGone, ReservesAreRenewedWhileAMemberIsDead, CollectorsThatKnowNoReservesSetNone, LiarsCannotEraseThatAProbeHasWorked, AReserveSaysSinceWhenItsLevelHasStoodIfEveryAggregatorWouldStoreThat, AFaultWhoseBaselinesAreLostIsJudgedByItsReserve, CollectorsThatDifferOnADelayGetTheirOwnLevelsBack.
Now: `agree_test.go`, `exchange_test.go`, `honest_test.go`, `liars_test.go` and `relearn_test.go` in `aggregator/anchors`. Levels by seat and accusations no longer exist.

**Aggregators of mixed builds (3):** StatusNamesAnAggregatorOfAnOlderBuild, ACommandWaitsForEveryAggregatorToKnowIt, AnAggregatorThatNeverStartedHoldsBackNoCommand.
Now: `TestACommandOfANewerBuildIsNotGuessedAt`. The rest is no longer promised, since all are stopped for an upgrade.

**The backlog (12):** ABacklogThatIsSentAgainOnEachLinkDelaysNoNewReport, RequestedReportsWaitForRoom, OnlyASlowRunOfOverdueReportsIsGaining, TheWaitOfABacklogAddsUpOverOutages, LiarsThatTrickleHoldABacklogOnlyBesideADeadSiteAndNotForLong, KnownIssueALullOnSlowLinksEndsABacklog, ALoneSeatThatKeepsGainingHoldsNoListInAStorm, KnownIssueALoneCollectorThatIsCatchingUpInAStormIsNotWaitedFor, KnownIssueManyLiarsHoldABacklogForMinutes, KnownIssueAWindowJustAfterAnOutageIsDeferredBehindASlowBacklog, AnOutageGivesOneCutoffHoweverManyElectionsFollow, ALongBacklogIsGatheredWhileItsFirstWindowWaits.
Now: The table in [missed windows](missed-windows.md#tests-that-went-or-changed). The known issues are ordinary tests in `window/backlog_test.go`.

**Split reports (2):** KnownIssueACommitteeWhoseOwnersAreAllCutOffAtTheCloseIsBlindInThatSet, KnownIssueALineThatHangsOnOneReportAtAnotherOwnerIsBlind.
Now: The table in [a window's waits](window-waits.md).

**Hand-overs on the wire and in the log (6):** AHandoverIsTamedBeforeItIsDecoded, AnEvacuatedCommitteeHandsNothingOver, AReserveIsOfAHealthyLineAndEndsWithAnAcceptance, KnownIssueARetiredLinesReserveIsNeverDeleted, FuzzDecodeHandover, AMalformedHandoverIsRefused.
Now: `FuzzDecodeAnchors`, `TestMalformedAnchorsAreRefused`, and `state/anchors_test.go`. Anchors have no decimal numbers to tame.

**Silences and receipts in Alertmanager (26):** AnEndIsSentOnceItsSilenceCannotMuteIt, ALongAcknowledgedAlertFiresForOneMoreFlushEvenThroughAFailover, AnAlertEndsThoughItsSilenceCannotBeLifted, ALongAcknowledgedAlertFiresOnceMoreThoughAlertmanagerIsAwayAtItsEnd, ANewLeaderFiresOnceMoreIfAlertmanagerMissedTheLastFlush, ANewLeaderDoesNotFireAgainWhatHasHadItsLastFlush, ARestartOfAlertmanagerThatIsSeenLateStillGetsItsLastFlush, AnAlertThatHasEndedDoesNotFireAgainForAStrangersRoute, AnAcknowledgedAlertFiresOnceMoreIfAlertmanagerHasCrashed, ACrashedAlertmanagerGetsItsLastFlushWhateverItsClockSays, KnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItIsAcknowledgedMeanwhile, KnownIssueAPageThatACrashedAlertmanagerForgotStaysOpenIfItEndsMeanwhile, KnownIssueAnAlertmanagerThatRestartsInTheLastFlushFiresAfterItsPeerHasResolved, KnownIssueACrashJustAfterALongAcknowledgedPageResolvedFiresItAgain, ARealAlertmanagerLearnsOfAnEndThatItMissedLongAgo, ARealAlertmanagerThatRemembersItsPageOnlyResolves, ARealAlertmanagerResolvesNoPartOfAnEscalatedIncidentBeforeItsEnd, KnownIssueAlertsThatAStalledPeerRelaysLatePageAgain, AnAcknowledgedOutageOfTheClusterIsSilencedWhileALeaderSaysSo, ARestartedAlertmanagerIsToldOfTheEndsThatItMissed, ACrashIsNoticedThroughABorrowedPath, ACrashIsNoticedThoughAnotherURLHasMadeTheSilenceAgain, KnownIssueACrashThatOnlyAnotherURLSeesLeavesAPageOpen, AnIncidentThatShrinksIntoAnOlderSilenceEndsAtARestartedAlertmanager, AWarningThatSharesItsReceiverFiresUntilTheIncidentEnds, AnAlertmanagerThatNeverHadTheWarningIsNotToldOfItsEnd.
Now: The table in [the outbox](paging-outbox.md), and `ends_test.go`. One became `TestLimitARestartOfAlertmanagerJustAfterAnEndPagesOnceMore`.

**The collector's test (10):** KnownIssueAGaugeThatHasOnlyRisenFallsUnseen, KnownIssueARiseOfAnErraticMetricIsMissed, KnownIssueASmallStepAtOneSampleAWindowIsMissed, KnownIssueShortOutagesOfOtherLinesDelayAFault, KnownIssueLossInLongBurstsReadsHealthyBetweenThem, KnownIssueASmallNewCollectorTakesABurstOfLossForAFault, KnownIssueAFallOfTrafficAmidManyStalePollsReadsHealthy, KnownIssueARiseToAFewErrorsAPollIsMissed, AStalePollIsNoDepartureFromAReserve, AProbeHasASecondHoweverOftenTheyAreSent.
Now: `known_test.go`, `lasting_test.go`, `loss_test.go`, `lull_test.go` and `span_test.go` in `detect`, and `TestAProbeHasTwoSecondsHoweverOftenTheyAreSent`. The erratic metric and the small step are limits.

**A series' identity (12):** KnownIssueAnInterfaceThatIsAddedInARestartCanTakeAnothersFault, KnownIssueAnInterfaceThatOnlyNewCollectorsAreSentCanTakeAnothersFault, ALinesOnlyInterfaceMayBeRenamedDuringAFault, KnownIssueAnUnusedPortTakesADownLinksPlaceInARestart, KnownIssueAShortOutageUnderAStateLabelIsMissed, KnownIssueASessionThatIsRenamedBesideAnotherInterfaceLosesItsFault, ALineKeepsItsVerdictsIfItsFirstSeriesStopsAndAnUnlikeOneGoesOn, AReplicaUnderAnUnknownLabelMayStopDuringAFault, ASuccessorThatOverlapsBrieflyGetsNoNameOfItsOwn, AReplicaUnderAnUnknownLabelMayStopJustBeforeARepair, KnownIssuePollersThatSpellAnInterfaceDifferentlyLeaveItBlind, KnownIssueTwoProbesThatFailTogetherMayBeTakenForOne.
Now: The table in [profiles](profiles-and-identity.md). The known issues are ordinary tests in `renumber_test.go` and `standby_test.go`.

**What a new collector believes (39):** OneSampleThatFitsAReserveHoldsNoLineToAnothersDelay, AnHeirAwaitsAProbeThatItHasNeverBeenSent, ALearnerAbstainsOnADisputedLineUntilItIsSeenWell, ADisputeThatEndsWhenTheLearnersAbstainBlindsNothing, AnAccusationOutlivesARestartAndEndsWithItsGround, ALearnerTakesNoNewsForNoAccuser, ABriefAccusationThatIsWithdrawnBlindsNothing, ARepairEndsADoubtAndIsNoAlert, ACachedCounterThatStopsUnseenAlertsByItsReserve, AReserveNeedsNoLevelOfIdleTrafficToShowARepair, KnownIssueIdleTrafficUnderAnUnknownNameAlertsAfterAMove, AnotherMetricsImprovementIsNoRepair, AnImprovementOfAnOrdinaryLevelEndsNoFault, ABaselineThatWasNotAlertingHasItsTrialToo, AWitnessThatHasHadNoSampleAnswersEarly, KnownIssueALineThatIsRepairedWhileNobodyHasItsBaselinesStaysBlind, KnownIssueAnotherMetricsImprovementEndsAFaultWithNoBaselines, KnownIssueAMovedLineThatAloneIsFurtherAwayAlertsAfterItsRepair, KnownIssueAFaultIsLearntIfNoReserveOfItsLineCounts, KnownIssueALineStaysBlindAfterLostDisksIfItsCollectorsDifferOnADelay, KnownIssueADelayThatIsRepairedUnseenAlertsAfterAMoveOfItsOwnSize, KnownIssueALineThatDiesWithItsCommitteeIsOnlyBlind, KnownIssueAFlooderBlindsALineThatNeedsALearnersVote, KnownIssueADeadLineComesBackSlowerUnseenIfItsOldCollectorsDiffered, KnownIssueInterfacesWithOnlyNumbersThatChangeInAMoveLoseTheirFault, NewLinesThatAreAllFaultyDoNotOutvoteTheirReserves, ALineWithNoBaselinesRecoversFromAFaultThatHasNoLevel, ASuccessorHoldsCountersAndSignalsToTheirReserves, ASuccessorHoldsNoProbersCounterToItsReserve, ARepairNearAnAlertingBaselineCountsBesideAReserveToo, ALinkThatIsHandedOverAsALevelHasWorked, ARestartDoesNotEndAComparisonWithAReserve, ARandomWalkMayHaveGoneFarFromItsReserve, AReserveClearsNoLineThatHasGotAnotherMetric, AFaultThatStartsNoTrueBaselineAlertsByItsReserve, ADeadLineAlertsIfItsReserveSaysThatItWorked, ASuccessorHoldsOnlyALinesOwnLevelsToItsReserve, OnlyARenewedReserveExcusesAWorseLevel, ASecondSeriesThatHasStoppedDoesNotBlindAnHeir.
Now: `anchored_test.go`, `distance_test.go`, `fitful_test.go`, `lost_test.go`, `moves_test.go`, `place_test.go` and `unknown_test.go`, but see above.

**Incidents (13):** ACutThatAlertsAndSilencesIsOneIncident, KnownIssueAResolvedWideOutageThatReturnsOnSlowPollsGetsANewNumber, KnownIssueAWideRelapseThatIsPolledNodeByNodePagesAgain, ANewOutageNeverMergesIntoAFlap, KnownIssueTheSmallestStormsRelapseOnTheSlowestPollsCanPageAgain, KnownIssuePartOfAPortThatFailsOnSlowPollsCanVanishInItsNodesRelapse, AnIncidentThatHasPagedIsNotMergedIntoAnOlderStorm, TinyPortsSeldomMakeARelapsePageAgain, KnownIssueARelapseOverUnevenPortsOnTheSlowestPollsCanPageAgain, ALineThatIsPolledLateJoinsItsNodesFault, KnownIssueScatteredLinesThatGoBlindOnSlowPollsOpenNoIncident, ALineReturnsToWhicheverSummaryHadIt, AModemThatWasOffShowsItsOldFaultInTheSummary.
Now: The table in [places](incidents-places.md). The known issues are ordinary tests in their old files, beside `TestLimitAWideRelapseThatComesNodeByNodePagesAsNewOutagesWould`.
