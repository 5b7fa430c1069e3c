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
