package incident_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// The lines that it finds late are just like a fault that spreads, which must page.
func TestKnownIssueAWeakFaultOnSlowPollsPagesAgainForLinesThatShowLate(t *testing.T) {
	t.Parallel()
	s := newScene(t, 10*node)
	s.weakPolls(6, span(0, 4*port), rand.New(rand.NewPCG(1, 1)))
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
