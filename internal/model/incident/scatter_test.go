package incident_test

import "testing"

// Other scattered lines keep going blind for a minute each. Then 30 go blind for good.
func TestUsualBlipsHoldBackNoPageForScatteredLinesThatStayBlind(t *testing.T) {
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
	if pages := newPages(15); pages != 1 {
		t.Errorf("amid blips, they page %d times", pages)
	}
}
