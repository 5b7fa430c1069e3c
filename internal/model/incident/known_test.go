package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Several lines of a small port can return in one window by chance, just as if that port had died.
func TestKnownIssueARelapseOverUnevenPortsOnTheSlowestPollsCanPageAgain(t *testing.T) {
	t.Parallel()
	again := unevenRelapses(t, 200)
	knownbug.Shows(t, again != nil, "the draws %v paged again", again)
}

// Its first node is just like a new outage of that node, which must page.
func TestKnownIssueAWideRelapseThatIsPolledNodeByNodePagesAgain(t *testing.T) {
	t.Parallel()
	s := relapseNodeByNode(t)
	knownbug.Shows(t, s.pages() > 1, "%d pages: %q", s.pages(), s.titles())
}

// With slow polls, a storm's return begins just so.
func TestKnownIssueScatteredFaultsPageTwiceAfterAResolvedStorm(t *testing.T) {
	t.Parallel()
	pages := scatteredPages(t, smallCarrier/40)
	knownbug.Shows(t, pages[1] != pages[0]+1, "they page %d times, and %d times after a storm", pages[0], pages[1]-1)
}

// The lines that it finds late are just like a fault that spreads, which must page.
func TestKnownIssueAWeakFaultOnSlowPollsPagesAgainForLinesThatShowLate(t *testing.T) {
	t.Parallel()
	s, draw := newScene(t, 10*node), rand.New(rand.NewPCG(1, 1))
	for range 6 {
		s.play(30, seen{weak: slices.DeleteFunc(span(0, 4*port), func(uint32) bool { return draw.IntN(3) > 0 })})
	}
	knownbug.Shows(t, s.pages() > 1, "%d pages: %q", s.pages(), s.titles())
}

func TestKnownIssueALineGetsATicketBesideTheIncidentThatItBelongsTo(t *testing.T) {
	t.Parallel()
	shows := func(name string, s *scene, line uint32, belongs incident.ID) {
		knownbug.Shows(t, s.holder(line).ID != belongs, "%s is in %q", name, s.holder(line).Title())
	}
	s := newScene(t, 10*node)
	s.play(20, seen{clear: span(1, node-1)})
	s.play(10, seen{})
	s.play(1, seen{clear: span(0, 1)})
	shows("a line that is polled after its node's repair", s, 0, 1)

	s = newScene(t, 10*node)
	s.polling("xxx", span(2, 30), seen{clear: span(0, 2)})
	shows("a dead line of a weak port", s, 0, 1)

	s, broken := summarised(t, 7)
	s.play(1, seen{clear: append(broken.clear, 7)})
	shows("a modem that was off", s, 7, 1)

	s, broken = summarised(t)
	second := every(331, 7, 100)
	s.alerting("xxxx", second, broken)
	broken.weak = second[1:]
	s.play(40, broken)
	s.alerting("xxxx", second[:1], broken)
	shows("a line that returns to scattered faults", s, second[0], 2)
}

// The tracker knows only whether a summary has had the line.
func TestKnownIssueWithSlowPollsALineIsNotJudgedByItsLastHours(t *testing.T) {
	t.Parallel()
	const threeHours = "....................................."
	var wrong []string
	for pattern, news := range map[string]bool{
		"xx": true, "x.xx": true, "X": true, "x.....X": true,
		"x.....xx": false, "x...x...X": false,
		"x" + threeHours + "xx": true, "x...x" + threeHours + "X": true,
	} {
		s, broken := summarised(t)
		s.play(incident.Reopen, broken)
		broken.clear = append(broken.clear, every(node, node+7, 10)...)
		s.play(1, broken)
		if s.polling(pattern, span(7, 1), broken); (s.holder(7).Scope.Level == incident.LevelLine) != news {
			wrong = append(wrong, pattern)
		}
	}
	knownbug.Shows(t, wrong != nil, "these are gathered though they are new, or listed though they are not: %q", wrong)
}
