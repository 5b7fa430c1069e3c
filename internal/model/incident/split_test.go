package incident_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// watch has a majority say that they poll every line at some interval. They agree on no cause.
func (s *scene) watch(poll time.Duration) {
	s.answer("")
	s.polls = func(lines lineset.Set) map[uint32]time.Duration {
		polls := map[uint32]time.Duration{}
		for line := range lines.All() {
			polls[line] = poll
		}
		return polls
	}
}

// From the first honest member's poll to the last one's, liars choose whether a line that is down is blind or alerts.
func TestACommitteeThatIsSplitByItsPollersPagesOnlyForWhatItFinds(t *testing.T) {
	street, dead := span(0, 8*port), span(0, port)
	cut := powerCut(street, 1)
	const warning, page = "power open warning node region-0/node-0 384", "fault open critical port region-0/node-0/port-0 48"
	for name, story := range map[string]struct {
		split, found seen
		want         string
	}{
		"a power cut":                       {seen{blind: street}, cut, warning},
		"a power cut whose lost gasps lead": {seen{blind: cut.off, clear: cut.clear}, cut, warning},
		"a dead port":                       {seen{blind: dead}, seen{clear: dead}, page},
		"a dead port whose first few lead":  {seen{blind: dead[9:], clear: dead[:9]}, seen{clear: dead}, page},
	} {
		t.Run(name, func(t *testing.T) {
			for _, windows := range []int{1, 2, 6, 12, 27} {
				s := newScene(t, 10*node)
				s.watch(time.Duration(windows) * schedule.Window)
				s.play(windows, story.split)
				s.expect()
				s.play(1, story.found)
				s.expect(story.want)
				s.play(incident.Memory, story.found)
				s.expect(story.want)
			}
		})
	}
}

func TestLinesThatStayBlindWaitForOnePollAtMost(t *testing.T) {
	dead := span(0, port)
	for name, story := range map[string]struct {
		poll   time.Duration
		window seen
		want   int
	}{
		"most collectors have lost them": {0, seen{blind: dead}, 2},
		"a poll in each window":          {schedule.Window, seen{blind: dead}, 2},
		"a poll a minute":                {time.Minute, seen{blind: dead}, 10},
		"a poll an hour":                 {time.Hour, seen{blind: dead}, 29},
		"ten of them alert":              {time.Minute, seen{blind: dead[10:], clear: dead[:10]}, 1},
	} {
		s := newScene(t, 10*node)
		s.watch(story.poll)
		if got := s.windowsToPage(func(int) seen { return story.window }); got != story.want {
			t.Errorf("%s: it pages after %d windows, want %d", name, got, story.want)
		}
	}
}
