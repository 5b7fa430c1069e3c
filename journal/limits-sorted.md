# Which limits are real

The README of 0.5.0 listed eight known issues. Its manual, journal and `TestLimit` tests admitted about 80 more wrong results, and called them limits.
A `TestLimit` passes while the wrong answer lasts, so it guards the bug. All were read again by a developer who had written none of them.

## The rule

A limit needs two worlds that give Quorvet the same input, and need different answers. That proof is in the test's comment.

Many comments had only half of it: "a real fault gives the same samples". That rules out a verdict, but not *blind*.
So the proof counts only if blind is wrong too. That is so if one of the worlds is an ordinary healthy line, or a fault that must alert.
Every other test became a `TestKnownIssue`, which expects the right answer. What it had asserted truly is still asserted.

## Now known issues

Each name lacks its `TestLimit` or `TestKnownIssue`.

| was | is | why the proof failed |
| --- | --- | --- |
| TrafficThatComesBackLowerThanItHasEverBeenAlerts | TrafficThatComesBackLowerAlerts | Blind suits both worlds. |
| AFirstSessionThatEndsLateOrInSilenceAlerts | TheEndOfAHouseholdsFirstLongDownloadAlerts | The same, and shorter downloads get it already. |
| AnAlertForPartialLossOutlastsItsRepair | the same | Blind suits both a pause and a repair. |
| CountersThatSwapTheirNumbersAlert | the same | Blind suits both worlds. |
| ADelayThatIsRepairedInAMoveOfItsFaultsSizeAlertsUntilItIsAccepted | ADelayThatIsRepairedInAMoveOfItsSizeAlerts | Blind would keep the incident open. |
| TheFirstLongBurstOfAFewLinesAlerts | ASmallNewCollectorsFirstBurstOfLossAlerts | A larger collector waits. The burst is now 5 s, since the old one of 10 s was a clear fault. |
| ALineIsHealthyAfterASecondOutageLongAfterTheFirst | ALineReadsHealthyBetweenOutagesUntilItsThird | It is a trade against blindness. |
| ARiseOfAnUndeclaredErraticMetricIsMissed | ALastingRiseOfAnErraticMetricIsMissed | No download lasts for good. The test now waits a day. |
| ASlightRiseOfRareErrorsIsMissed | the same | More hours of counts would show it. |
| AnUndeclaredMetricThatASuccessorMeasuresLowerIsBlind | the same | It holds for one line, but not if all lines agree. |
| AFloodBlindsALearnerWithNoAnchorsUntilItsQuarantine | OneLiarKeepsLinesWithNoAnchorsBlind | It had none. |
| ACollectorThatLosesOnlyItsPathToItsLinesBlamesThem | ACollectorThatLosesItsPathToItsLinesBlamesThem | A prober chooses its input, and could try a reference address. |
| LiarsHideLossOnTheStrictestModemForMinutes | PartialLossOnALimitedModemNeverAlerts | It covers only the first minutes. |
| SwellsWhoseRestsFallBetweenProbesAlertBesideLiars | LiarsFrameALineWhoseQueueSwells | Other probes would see the rests. |
| ARestartOfAlertmanagerJustAfterAnEndPagesOnceMore | the same | It holds only for what Quorvet asks of Alertmanager, and 0.4.0 did not page. |
| TwoRestartsWithOneVoterDownWaitForIt | the same | A voter could show that its disk is the one that it last ran on. |
| PlacementDependsOnTheOrderOfChanges | the same | It is a choice, and departs from the brief. |

Three were fixed instead: AFallIsMissedOnlyUntilAQuickCacheIsKnown, ASmallStepIsMissedWithNoTolerance and AGradualFaultAtTheSameHoursEachDayGetsOnlyATicketFromItsThird.

## Still limits

| the other world | tests |
| --- | --- |
| An ordinary healthy line | AFaultInTheWarmUpBecomesTheBaseline, AModerateRiseWaitsToOutlastASpell, AShortOutageAtSlowPollsIsMissed, SomeLargeFaultsNeedASecondWindow, ALineIsHealthyAfterItsFirstOutage, ALongEnoughRunOfAnswersIsARepair, TrafficThatIsOftenIdleStopsUnseen, ASecondProbeThatWasNeverSeenToWorkIsTakenForUnused, AChangeThatItsPollerNeverDeliversIsUnseen, AFaultInALongSilenceThatEndsAtAnEarlierLevelIsUnseen |
| A fault that must alert | ALineThatSettlesFromAUsualLevelToAPoorOneAlerts, ALineWhoseNewAddressComesLateAlertsUntilThen, AFloodedModemAlertsOnlyWhileMostMembersHearNothing. The last holds only for large floods, so small ones are a known issue. |
| The opposite verdict, so blind is right | ALabelThatChangesWithAFaultCostsHalfAPoll, ALineIsBlindIfItsPollerStopsAndTheStandbyHadDisagreed, ADeltaSumThatIsLeftOutIsNotTakenForZero, ALineWithNoAnchorStaysBlindAfterItsRepairUntilItIsAccepted, ALineThatDiesInAnOutageAndReturnsAtANewAddressIsOnlyBlind, AnUndatedPutCannotWinAnAddressBack. The last two hold only for edits that do not date their leases. |
| A liar for an honest collector, or the reverse | ACollectorThatIsCutOffFromItsLinesIsNamedAFlooder, ALiarThatHidesOnlyTwoFaultsIsNotNamed, ALiarThatReportsAStandingFaultIsNotNamedForHidingOthers |
| An honest caller for a stranger | ACallerWithoutAPassSharesTheCreditOfItsAddress, AMadeUpCodeReachesTheProvider, ACopiedKeyRenewsUntilItIsReplaced. The last holds only while the owner is off, so the rest is a known issue. |
| Messages that are only slow | LateListsWaitForADeadCommittee, ALabelCanBeReadLongAfterTheAlertsThatItCallsPublished, LeadersThatLastAMomentEachDeferALateList, StarvedAggregatorsDeferWindows, TheSuddenSilenceOfNearlyAllCollectorsHoldsAWindowToItsCutoff |
| Another past with the same files | ASoleVoterWhoseWholeFolderGoesBackRunsAlone, ARemovedAggregatorsFolderShowsWhoSitsWhere, AFaultThatAnOlderBuildRetiredIsForgotten, ARestoreDropsAVoterThatAnOlderBuildTookBack, AnUpgradeFromVersion5ForgetsALevelOfUnderHalfThePresent, WithEveryPinLostAReplacedKeyWorksUntilItsCollectorIsBack |
| The same alerts from another cause | NoiseThatAPortSharesForFourWindowsPages, AWeakFaultOnSlowPollsPagesAgainForLinesThatShowLate, ALineThatShowsAnIncidentsFaultLateGetsItsOwnTicket, ASuddenRiseInModemsThatAreOffPagesEachEvening, AWideRelapseThatComesNodeByNodePagesAsNewOutagesWould, APortThatDiesLineByLinePagesOnlyOnceTenAreDown, AWeakReturnToPartOfAPortStaysAcknowledgedWhileTheRestOfItsIncidentIsDown. A page has no third answer such as blind. |

## A fix that failed

`plan` takes committees for independent, so it understates a large chance of capture: 45.5% for a true 52.4%, with 4 liars among 10.
The sum of the committees' chances is a true bound, and was tried. At the safe size it changes only the fourth digit.
But it gave 94.5% where real deals gave 68.7%, and 100% where they gave 80.5%. That error is larger than the bug's, so it was undone.

## The outside scripts that no longer pass

Eight scripts of earlier testers give no result, or fail, on 0.5.0. Each promise has a test here.

| the script's promise | test |
| --- | --- |
| A report on an epoch's last window is taken | `TestTheLastWindowOfAnEpochTakesReportsUntilItsCutoff` |
| Dead lines on a collector's subnet blind no others | `TestDeadNeighboursKeepNoProbeFromBeingSent` |
| A follower of late alerts skips none at its start | `TestAnOutageAtAFollowersStartSkipsNoWindow` |
| Successors with no poller end no fault | `TestSuccessorsThatOnlyProbeWaitForTheirPollers` |
| Failing handshakes lock out no reader | `TestABurstOfFailingHandshakesLeavesTheLaneToOthers` |
| A ticket ends, though its incident turned critical while Alertmanager restarted | `TestATicketEndsThoughItsIncidentTurnedCriticalAsAlertmanagerRestarted` |
| `published` is not read late | It cannot hold: `TestLimitALabelCanBeReadLongAfterTheAlertsThatItCallsPublished` |
| Restarts with one voter down stop no decisions | It is broken: `TestKnownIssueTwoRestartsWithOneVoterDownWaitForIt` |
