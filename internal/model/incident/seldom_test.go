package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// polling plays a poll every 30 windows, for each character: a weak verdict at
// an x, and a clear one at an X. A weak one is repeated if the poll before backs it.
func (s *scene) polling(pattern string, lines []uint32, background seen) {
	for i, c := range pattern {
		w, lasts := background, 30
		switch c {
		case 'X':
			w.clear = slices.Concat(w.clear, lines)
		case 'x':
			if w.weak = slices.Concat(w.weak, lines); i == 0 || pattern[i-1] == '.' {
				lasts = 1
			}
		}
		s.play(lasts, w)
		s.play(30-lasts, background)
	}
}

func TestWithSlowPollsALineThatHasBeenGatheredStaysSoUnlessItFailsOutright(t *testing.T) {
	lengthy.Test(t)
	for pattern, news := range map[string]bool{"xx": false, "x..xx": false, "X": true, "x.....X": true} {
		s, broken := summarised(t)
		s.alerting("x........x........x", span(7, 1), broken)
		s.play(200, broken)
		s.polling(pattern, []uint32{7, 2000}, broken)
		if known, other := s.holder(7), s.holder(2000); (known.Scope.Level == incident.LevelLine) != news || other.Scope.Level != incident.LevelLine {
			t.Errorf("%s: the line is in %q, and one that was never gathered in %q", pattern, known.Title(), other.Title())
		}
	}
}

func TestANewSummaryTakesWeakLinesOnceTheyCrowdTheList(t *testing.T) {
	s, broken := summarised(t)
	for n := range 20 {
		s.alerting("xxxx", span(n*node+7, 1), broken)
	}
	if len(s.saved) != 12 {
		t.Errorf("%d incidents, want two summaries and ten", len(s.saved))
	}
	s.play(incident.Reopen, broken)
	if s.alerting("xxxx", span(30*node+7, 1), broken); s.saved[len(s.saved)-1].Scope.ID != 30*node+7 {
		t.Error("after an hour, a weak fault should have its own incident again")
	}
}

func TestAWeakPortPagesOnceThoughItsLinesLeaveBetweenPolls(t *testing.T) {
	s := newScene(t, 10*node)
	s.polling("xxxxxx", span(2, 30), seen{clear: span(0, 2)})
	if s.pages() != 1 || s.holder(2).ID != 1 || s.holder(2).Lines != 32 {
		t.Errorf("%d pages, and the incidents are %q", s.pages(), s.titles())
	}
}

func TestALineThatIsPolledLateAfterItsNodesFaultDoesNotPage(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(20, seen{clear: span(1, node-1)})
	s.play(10, seen{})
	if s.play(1, seen{clear: span(0, 1)}); s.pages() != 1 || s.holder(0).State != incident.Open {
		t.Errorf("%+v", s.saved)
	}
}

// Their samples stop together, but their verdicts run out over a whole poll.
func TestScatteredLinesThatGoBlindOnSlowPollsPage(t *testing.T) {
	s := newSmallPortsOf(t, 20, 5)
	s.play(40, seen{})
	for window := range 60 {
		s.play(1, seen{blind: every(19, 0, 7*min(window+1, 30))})
	}
	s.expect("blind open critical region r 210")
}

// weakPolls plays polls that each show a weak fault on another third of some lines.
func (s *scene) weakPolls(polls int, lines []uint32, draw *rand.Rand) {
	for range polls {
		s.play(30, seen{weak: slices.DeleteFunc(slices.Clone(lines), func(uint32) bool { return draw.IntN(3) > 0 })})
	}
}

func TestAWeakFaultOnSlowPollsHidesNothingWorse(t *testing.T) {
	t.Parallel()
	for name, worse := range map[string]func(*scene, *rand.Rand){
		"it spreads to other ports": func(s *scene, draw *rand.Rand) { s.weakPolls(1, span(0, 6*port), draw) },
		"one of its ports dies":     func(s *scene, _ *rand.Rand) { s.play(1, seen{clear: span(0, port)}) },
		"its lines die after a pause": func(s *scene, _ *rand.Rand) {
			s.play(25, seen{})
			s.play(1, seen{clear: s.saved[0].Ever})
		},
	} {
		s, draw := newScene(t, 10*node), rand.New(rand.NewPCG(1, 1))
		s.weakPolls(2, span(0, 4*port), draw)
		before := s.pages()
		if worse(s, draw); s.pages() == before {
			t.Errorf("%s, and the incidents are %q", name, s.titles())
		}
	}
}

func TestWithSlowPollsALineIsJudgedByItsLastHours(t *testing.T) {
	lengthy.Test(t)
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
	if wrong != nil {
		t.Errorf("these are gathered though they are new, or listed though they are not: %q", wrong)
	}
}
