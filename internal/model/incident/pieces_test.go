package incident_test

import "testing"

func TestAPowerCutThatIsPolledInPiecesPagesNobody(t *testing.T) {
	for seed := range uint64(20) {
		if s := cutInPieces(t, 6, seed); s.pages() > 0 {
			t.Errorf("seed %d: %q", seed, s.titles())
		}
	}
}

// With these seeds, chance puts many lost gasps among the lines that are polled first.
func TestLostGaspsThatArePolledFirstDoNotPage(t *testing.T) {
	for pieces, seeds := range map[uint32][]uint64{3: {38, 260}, 6: {185, 249}, 12: {65, 195, 264}, 30: {38, 86, 131}} {
		for _, seed := range seeds {
			if s := cutInPieces(t, pieces, seed); s.pages() > 0 {
				t.Errorf("a power cut in %d pieces, seed %d: %q", pieces, seed, s.titles())
			}
		}
	}
}

func TestACutBesideLinesThatGoOffWaitsOnlyWhileMoreDo(t *testing.T) {
	s := newScene(t, 10*node)
	both := func(int) seen { return seen{clear: span(0, 12), off: span(12, 14)} }
	if got := s.windowsToPage(both); got != 7 {
		t.Errorf("it pages after %d windows", got)
	}
}
