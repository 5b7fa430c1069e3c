package pages

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// shows plays a cause's example.
func shows(t *testing.T, c *cause) {
	t.Parallel()
	s := mustParse(t, c.example)
	f := try(t, s)
	if f != nil && causeOf(s, f) != c {
		t.Fatalf("%v\nfails for another cause: %v", s, f)
	}
	knownbug.Shows(t, f != nil, "%v\n%v", s, f)
}

func TestKnownIssueLinesThatJoinAnOldPageDoNotCountForTheirNode(t *testing.T) { shows(t, oldPage) }
func TestKnownIssueAnOutageOfTheClusterSplitsANodesCut(t *testing.T)          { shows(t, outageMovesOnset) }
func TestKnownIssueACutThatIsPartlyUnderUpToNeverPages(t *testing.T)          { shows(t, coverSplitsCut) }
func TestKnownIssueARuleTakesThePageOfAPortThatIsPartlyBlind(t *testing.T)    { shows(t, linesNotLent) }
func TestKnownIssueACutStaysUnpagedWhileOneOfTwoSilencesLasts(t *testing.T)   { shows(t, freedStayApart) }
func TestKnownIssueANewRuleOverlooksALineThatJoinedAnAcknowledgedPage(t *testing.T) {
	shows(t, newRule)
}
func TestKnownIssueLinesThatWereRepairedInTheLastMinuteOfTheirUpToCount(t *testing.T) {
	shows(t, repairedUnderCover)
}
func TestKnownIssueALineThatIsMovedAsItFailsPagesForSilencedOnes(t *testing.T) {
	shows(t, movedFromSilence)
}
func TestKnownIssueSomeWorkPagesWithinTheMinuteAfterItsSilence(t *testing.T) { shows(t, noMinute) }
func TestKnownIssueAFaultUnderUpToThatBeganInAnOutagePagesTwice(t *testing.T) {
	shows(t, coverInOutage)
}
func TestKnownIssueAFewBlindLinesPageBesideTheirPlacesPage(t *testing.T)    { shows(t, fewLines) }
func TestKnownIssueTicketAfterChangesWhichSmallCutsPage(t *testing.T)       { shows(t, holdRegroups) }
func TestKnownIssueANewLeaderPagesByANewRuleForARepairedFault(t *testing.T) { shows(t, leaderRejudges) }

func TestKnownIssueAnUpToAddsPagesForTheBlindPortsOfACutNode(t *testing.T) { shows(t, coverSplitsPage) }
func TestKnownIssueAPageNamesThePlaceToWhichItsRepairedLinesHaveMoved(t *testing.T) {
	shows(t, followsRepaired)
}

func TestKnownIssueAPageEndsThoughLinesThatWereSilencedMakeTenWithItsRest(t *testing.T) {
	shows(t, freedBesidePage)
}

func TestCausesWhoseKnownIssuesAreElsewhereStillShow(t *testing.T) {
	for _, c := range []*cause{ruleMerges} {
		t.Run(c.name, func(t *testing.T) { shows(t, c) })
	}
}
