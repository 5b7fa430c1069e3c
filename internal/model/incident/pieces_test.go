package incident_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

func TestAPowerCutThatIsPolledInPiecesPagesNobody(t *testing.T) {
	for seed := range uint64(20) {
		if s := cutInPieces(t, 6, seed); s.pages() > 0 {
			t.Errorf("seed %d: %q", seed, s.titles())
		}
	}
}

// With these seeds, chance puts many lost gasps among the lines that are polled first.
func TestKnownIssueAPowerCutThatIsPolledInPiecesCanPageForItsLostGasps(t *testing.T) {
	for pieces, seed := range map[uint32]uint64{6: 185, 30: 38} {
		s := cutInPieces(t, pieces, seed)
		knownbug.Shows(t, s.pages() > 0, "a power cut in %d pieces has %d pages: %q", pieces, s.pages(), s.titles())
	}
}
