package pages

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// shows plays the story of an open bug. It excuses no random story.
func shows(t *testing.T, broken rule, text string) {
	t.Parallel()
	f := try(t, mustParse(t, text))
	if f != nil && f.rule != broken {
		t.Fatalf("%s\nbreaks another rule: %v", text, f)
	}
	knownbug.Shows(t, f != nil, "%s\n%v", text, f)
}

func TestKnownIssueAnUpToAddsPagesForTheBlindPortsOfACutNode(t *testing.T) {
	shows(t, silenceAdds, "spare n0/p0 30 42; cut n0/p2-3; dark n0/p0-1")
}

func TestKnownIssueARulePagesAfterASilenceForALineThatIsOnlyBlind(t *testing.T) {
	shows(t, noReason, "hospitals; cut n0/p0/31; silence n0/p0 60; wait 4; repair n0/p0; wait 2; dark n0/p0; wait 15")
}

func TestKnownIssueLinesThatPagedAsFoundAfterwardsCountAgainForTheirPort(t *testing.T) {
	shows(t, ringsTwice, "late 12; cut n0/p1/0-7; cut n0/p0/10-13; wait 1; repair n0/p0/10-13; wait 18; cut n0/p1/16-21")
}

func TestKnownIssueFaultsThatHaveGoneBlindMayNotMakeTenWithOthers(t *testing.T) {
	shows(t, placeUnpaged, "cut n0/p0-1/8-15; wait 22; dark n0/p0-1; wait 8; repair n0/p0; cut n0/p0/16-23")
}

func TestKnownIssueBlindLinesThatGrowToTenBesideTheirPortsFaultHaveNoPage(t *testing.T) {
	shows(t, placeUnpaged, "dark n0/p0/0-7; cut n0/p0/16-31; wait 35; dark n0/p0")
}

func TestKnownIssueANodeThatReturnsWithItsRecoveringRegionDoesNotRingAgain(t *testing.T) {
	shows(t, placeUnpaged, "cut n0-2; wait 1; repair n0; wait 35; repair n0-2; wait 10; cut n0-2")
}

func TestKnownIssueAPageNamesThePlaceOfMovedLinesAfterTheirRepair(t *testing.T) {
	shows(t, outlasts, "cut n0/p1/10-13; cut n0/p1/16-23; move n0/p1/16-23; wait 2; repair n0/p1/16-23")
}

func TestKnownIssueLinesThatStayBehindAsTheirPageIsMovedRingAgain(t *testing.T) {
	shows(t, ringsTwice, "cut n0/p1/16-31; cut n0/p0; move n0/p0; move n0/p1/16-21")
}

func TestKnownIssueTicketAfterCanAddABlindPage(t *testing.T) {
	shows(t, holdDiffers, "hold 60; cut n0/p1/0; wait 1; dark n0/p1/0-7; dark n0/p0")
}

func TestKnownIssueLostGaspsOfABriefPowerCutPageIfAllAlertsAreLate(t *testing.T) {
	shows(t, noReason, "late 12; wait 8; power n2 3 0; wait 1; repair n2")
}

func TestKnownIssueLinesThatFailAgainUnseenInAnOutageDoNotCountWithTheirNodesNewFaults(t *testing.T) {
	shows(t, placeUnpaged, "cut n0/p0/16-31; wait 1; outage 40 3; wait 8; repair n0/p0/16-31; wait 22; cut n0/p1/0-7; cut n0/p0/16-23")
}

func TestKnownIssueAPortWhoseTenLinesAreInSeveralTicketsPagesLate(t *testing.T) {
	shows(t, placeUnpaged, "cut n0/p0/0; cut n0/p0/12; wait 45; cut n0/p0/16-23; wait 1; dark n0/p0")
}

func TestKnownIssueAFewLinesBesideARulesPageMayNotPageTheirPlace(t *testing.T) {
	shows(t, ruleRemoves, "splitters; retire n0/p2/16-21; cut n0/p2/8-15; wait 45; repair n0/p2/8-15; cut n0/p2/16-23")
}

func TestKnownIssueAnUpToCoversTheFaultOfALineThatWasBlindBeforeIt(t *testing.T) {
	shows(t, ruleUnpaged, "splitters; dark n0/p0; wait 1; spare n0/p0 12 42; wait 32; repair n0/p0; cut n0/p0/8-15")
}

func TestKnownIssueLateAlertsJustBeforeAPowerCutPassForLostGasps(t *testing.T) {
	shows(t, delayRemoves, "cut n0/p0-2/24-27; late 2; wait 1; power n0/p2 0 0")
}

func TestKnownIssueLinesThatGoDarkAfterAPowerCutJoinABlindPageWithoutRinging(t *testing.T) {
	shows(t, placeUnpaged, "spare n0/p1 90 6; dark n0/p0-1/16-31; power n0/p1 0 0; wait 35; dark n0/p1; wait 2")
}

func TestKnownIssueLinesLeftOfAPageRingAgainWithARulesNewLines(t *testing.T) {
	shows(t, ringsTwice, "splitters; cut n0/p0/0-7; wait 1; cut n0/p0/10-13; repair n0/p0/0-7; wait 45; cut n0/p0/16-23")
}

func TestKnownIssueAFaultRingsAsFoundAfterwardsAndThenAsOpen(t *testing.T) {
	shows(t, ringsTwice, "outage 12 0; wait 8; cut n1/p0-1/16-21; wait 4; late 2")
}

func TestKnownIssueASilenceOnACutLetsItsBlindNeighboursPage(t *testing.T) {
	shows(t, silenceAdds, "cut n0/p2-3; silence n0/p2 5; dark n0/p0-1")
}

func TestKnownIssueASilenceOnOnePortCanAddAPageForAnotherBesideARule(t *testing.T) {
	shows(t, silenceAdds, "splitters; spare n0/p0 90 42; cut n0/p0-1/8-15; wait 35; cut n0/p1/4-15")
}

func TestKnownIssueAPageRingsForThePlaceToWhichHalfOfItsLinesHaveMoved(t *testing.T) {
	shows(t, noReason, "cut n2/p2/10-13; silence n0-3 12; wait 2; cut n2/p0/16-21; wait 10; move n2/p0/16-21")
}

func TestKnownIssueAFaultWhoseLinesHaveGoneOffRingsAgainAfterALongOutage(t *testing.T) {
	shows(t, noReason, "cut n1/p0-1/0-7; wait 1; repair n1/p0-1/0-7; power n1/p0-1/0-7 0 3; ack; outage 20 1")
}

func TestKnownIssueLinesRepairedBetweenTwoOutagesStillCountTowardsTen(t *testing.T) {
	shows(t, noReason, "cut n0/p2/10-13; wait 1; repair n0; outage 20 3; wait 23; outage 20 1; cut n0/p2/16-23")
}

func TestKnownIssueLiftingASilenceJustBeforeANarrowerOneRingsAnEmptyPage(t *testing.T) {
	shows(t, silenceAdds, "cut n1/p0/24-27; cut n1/p2/4-15; wait 35; silence n0-3 60; wait 1; lift; silence n1/p2/4-15 12")
}

func TestKnownIssueAPageRingsTwiceAfterASilenceInWhichItsRuleAndSomeLinesWereRemoved(t *testing.T) {
	shows(t, ringsTwice, "schools; cut n0/p1/24-27; cut n0/p2/16-23; wait 1; cut n0/p1/8-15; wait 1; retire n0/p2/16-23; silence n0 30; norules")
}

func TestKnownIssueBlindLinesThatTurnFaultyDoNotCountWithTheFaultsThatBeganWithThem(t *testing.T) {
	shows(t, placeUnpaged, "dark n0/p0/0-7; cut n0/p0-1/0-7; wait 35; repair n0/p0/0-7; wait 1; cut n0/p0/0-7")
}

func TestKnownIssueANewFaultWaitsForTheMinuteAfterItsPortsSilence(t *testing.T) {
	shows(t, ruleUnpaged, "hold 6; splitters; cut n0/p0/10-13; cut n0/p0/16-31; wait 1; silence n0/p0/16-31 12; wait 8; cut n0/p2/12; cut n0/p0/0-7")
}

func TestKnownIssueARulesLinesMayNotMakeTenWithTwoBlindOnesOfTheirPort(t *testing.T) {
	shows(t, ruleRemoves, "splitters; cut n0/p1/0-7; wait 35; dark n0/p0-1/31; cut n0/p0-2/24-27; wait 1; ack; dark n0/p1/12")
}

func TestKnownIssueASplitterThatFailsAsItsPortsPageIsTakenPagesLate(t *testing.T) {
	shows(t, ruleUnpaged, "splitters; cut n0/p0/16-31; wait 1; ack; cut n0/p0/0-7; repair n0/p0/16-31")
}

func TestKnownIssueAnOutageLetsOlderFaultsMakeTenWithARulesNewLines(t *testing.T) {
	shows(t, delayAdds, "outage 20 3; cut n4/p0-1/24-27; wait 45; cut n4/p1/0-7; splitters")
}

func TestKnownIssueLinesThatFailAsTheirPowerReturnsInAnOutageMayNotMakeTen(t *testing.T) {
	shows(t, delayRemoves, "power n0/p0 0 0; cut n0/p1/8-15; wait 10; outage 40 3; repair n0/p0/0-7; cut n0/p0; wait 1; repair n0/p0")
}

func TestKnownIssueTicketAfterCanAddAPageForLinesThatAreMoved(t *testing.T) {
	shows(t, holdDiffers, "hold 30; move n0/p0/16-21; wait 1; cut n1/p0/12; cut n0/p0-1; move n0/p1/0-7")
}

func TestKnownIssueLinesWhoseSilencesEndOneAfterAnotherStayAcknowledged(t *testing.T) {
	shows(t, placeUnpaged, "cut n0/p0-2/16-23; silence n0/p0 5; wait 1; ack; silence n0/p2 5")
}

func TestKnownIssueFaultsThatWentBlindAndAlertAgainDoNotCountWithNewOnes(t *testing.T) {
	shows(t, placeUnpaged, "cut n1/p0/4-15; wait 1; dark n0-2/p0; wait 35; repair n0-2/p0; cut n1/p0-2/10-13")
}

func TestKnownIssueASplitterThatFailsAsOthersOfItsNodeReturnHasNoPage(t *testing.T) {
	shows(t, ruleUnpaged, "cut n0/p0-1/16-31; wait 1; splitters; repair n0/p0/16-31; wait 35; cut n0/p0-2/16-23; wait 1; repair n0/p0")
}

func TestKnownIssueABriefFaultInAnOutageDoesNotMakeTenWithItsPortsOlderOnes(t *testing.T) {
	shows(t, delayRemoves, "cut n0/p0/0-7; wait 30; outage 1 1; cut n0/p0/8-15; wait 1; repair n0/p0")
}

func TestKnownIssueBlindLinesThatOutlastASilenceRingBesideTheirPortsPage(t *testing.T) {
	shows(t, ringsTwice, "dark n0/p0/0-7; silence n0/p0/0-7 30; wait 1; dark n0/p0")
}

func TestKnownIssueAFailoverAsPowerReturnsChangesAPage(t *testing.T) {
	shows(t, failoverDiffers, "power n0/p0-1 3 0; wait 4; failover; repair n0/p0-1; power n0/p1 0 3; cut n0/p0/16-31")
}
