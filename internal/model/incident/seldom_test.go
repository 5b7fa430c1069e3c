package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

func TestWithSlowPollsALineIsJudgedByItsLastHours(t *testing.T) {
	const threeHours = "....................................."
	for pattern, news := range map[string]bool{
		"xx": true, "x.xx": true, "X": true, "x.....X": true,
		"x.....xx": false, "x...x...X": false,
		"x" + threeHours + "xx": true, "x...x" + threeHours + "X": true,
	} {
		s, broken := summarised(t)
		s.play(incident.Reopen, broken)
		broken.clear = append(broken.clear, every(node, node+7, 10)...)
		s.play(1, broken)
		s.polling(pattern, span(7, 1), broken)
		holder := slices.IndexFunc(s.saved, func(i incident.Saved) bool { return slices.Contains(i.Members, 7) })
		if holder < 0 || (s.saved[holder].Scope.Level == incident.LevelLine) != news {
			t.Errorf("%s: it is in incident %d; an incident of its own should be %v", pattern, holder+1, news)
		}
	}
}

func TestANewSummaryTakesWeakLinesOnceTheyCrowdTheList(t *testing.T) {
	s, broken := summarised(t)
	for n := range 20 {
		s.alerting("xxxx", span(n*node+7, 1), broken)
	}
	if len(s.saved) != 11 {
		t.Errorf("%d incidents, want the summary and ten", len(s.saved))
	}
	s.play(300, broken)
	if s.alerting("xxxx", span(30*node+7, 1), broken); s.saved[len(s.saved)-1].Scope.ID != 30*node+7 {
		t.Error("after an hour, a weak fault should have its own incident again")
	}
}

func TestAWeakPortPagesOnceThoughItsLinesLeaveBetweenPolls(t *testing.T) {
	s := newScene(t, 10*node)
	s.polling("xxx", span(2, 30), seen{clear: span(0, 2)})
	s.expect("fault open critical port region-0/node-0/port-0 32")
}

func TestALineThatIsPolledLateJoinsItsNodesFault(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(20, seen{clear: span(1, node-1)})
	s.play(10, seen{})
	if s.play(1, seen{clear: span(0, 1)}); len(s.saved) != 1 || s.saved[0].State != incident.Open {
		t.Errorf("%+v", s.saved)
	}
}

// Their samples stop together, but their verdicts run out over a whole poll, like modems that are switched off.
func TestKnownIssueScatteredLinesThatGoBlindOnSlowPollsOpenNoIncident(t *testing.T) {
	s := newSmallPortsOf(t, 20, 5)
	s.play(40, seen{})
	for window := range 60 {
		s.play(1, seen{blind: every(19, 0, 7*min(window+1, 30))})
	}
	knownbug.Shows(t, len(s.saved) == 0, "210 of 4,000 lines are blind, and the incidents are %q", s.titles())
}
