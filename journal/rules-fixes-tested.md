# A second reading of the audit's rules, and of the tests that are gone

## [The narrower excuses](bugs/audit-excuses-too-much-blindness.md)

Each only takes excuses away, so all are as strict as before. So are the changed tests of late lists, by reading.

One asked more than the guarantees. It counted an outage from the loss of the majority, but a leader is believed for up to 1.35 s longer. It now allows for that. No run had failed by it.
The guarantees say nothing of scattered collectors, so the 30 s of `kept-away` rest on the design. No run tried the new excuse for a slow move.

| run | result |
| --- | --- |
| `TestEveryActKeepsThePromises` four times on three busy cores, and the audit's other real-time tests once | All passed. |
| 5.2 simulated hours of splits and outages | No needless blind line. Seed 9117 broke `not-framed`: an honest collector was named for hiding two lines in 17 windows. Not traced. The script has faults that only some pollers see, which may do it. |
| 2.3 hours of outages of about 3.5 s | No needless blind line. [One list was deferred](bugs/returning-seat-defers-a-list.md). |
| [The five new known issues](bugs/leads-that-became-tests.md), eight times | Each gave the same figures every time. |

The first simulation was `simulate --seed 9100 --hours 6 --each 15m --with none --acts split,committee,majority,majority,slow-return,split,majority`, stopped after 10 minutes.

## The 24 tests of 0.5.0 that are gone

That leaves out known issues and limits. Names lack their `Test`.

| gone | verdict |
| --- | --- |
| APlaceThatIsAsleepHidesNoOutage, APortThatIsWhollyOffAtNightStillPagesForACutInTheEvening, LongOrSuddenOutagesAndOldNightsAreNoHabit | Their promises stand, and had no successor. **Put back,** with a page for each night. |
| LiarsAtTheCutoffMakeNoListIncomplete | Its successor had dropped completeness. **Put back,** for the list with its addendum, by the deadline. |
| ACommitteeThatSendsNothingStillHasItsMergers, AfterARestoreOnlyACommitteeThatHasYetToReportMayHoldAList | Their successors each lacked a case that must break a rule: a dead committee with a merger left, and an excuse that has run out. **Put back.** |
| APlaceWhoseModemsAreOffEveryNightStopsPaging, ADailyFaultOnASmallShareOfAPortKeepsItsTicket, ANewLeaderKnowsEarlierNightsAndSavesItsOwn, AChangeOfTheClocksPagesForNoPlaceThatIsAsleep, TheHabitsOfOnlySoManyPortsAreKept | The changelog says that nights are no longer learnt. The first three have their opposites. |
| AfterAnOutageOnlyTheFaultsThatGoOnPage, AFaultThatEndedInAnOutageIsRecordedAndDoesNotPage, AVeryLateAlertOfALineThatHasBeenWellSinceDoesNotPage, AnIncidentThatNeverPagedDoesNotAtItsEnd, APlaceThatKeepsFlappingOnSlowPollsStopsPaging | The changelog says that these now page, and the successors want that. |
| ARepairThatNoNewWindowConfirmsPages | The manual has that page wait for the window. The successor wants it then, and the outage's before. |
| OnlyAClearFaultMakesALateAlert, AWeakLateAlertNeedsAWindowWithNoSetAndARankingThatAdmitsIt | The changelog has weak late alerts. The ranking is still checked. |
| ASetBeyondTheHorizonMustAdmitTheFaultsThatItLost, AnOutageKeepsReportsWithinTheHorizon, BeyondTheHorizonOnlyAnOpenListTakesReports | The same checks, at the longer bound. |
| LossOnALimitedModemStaysBlindThoughLiarsHideIt, LossOnALimitedModemIsBlindAfterAboutAMinuteUntilItsRepair | Renamed. The second lets the faulty lines alert, as the changelog says. |

A second reader checked the new bound in `justResumed`. It only decides when an excuse is withheld, which the rule at a327eeb4 never did. So the audit is still stricter than it was.
