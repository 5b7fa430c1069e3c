package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Other scattered lines keep going blind for a minute each. Then 30 go blind for good.
func TestKnownIssueUsualBlindnessHoldsBackThePageForScatteredLines(t *testing.T) {
	t.Parallel()
	newPages := func(usual int) int {
		s := newScene(t, 20*node)
		for minute := range 60 {
			s.play(6, seen{blind: every(2*port+1, 1+minute, usual)})
		}
		s.play(12, seen{})
		before := s.pages()
		s.play(30, seen{blind: every(2*port+1, 0, 30)})
		return s.pages() - before
	}
	if pages := newPages(0); pages != 1 {
		t.Fatalf("in a calm network, they page %d times", pages)
	}
	knownbug.Shows(t, newPages(15) == 0, "30 lines have been blind for five minutes, and nobody is paged")
}
