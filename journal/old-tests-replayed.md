# The tests of 0.4.0 that are gone, replayed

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
