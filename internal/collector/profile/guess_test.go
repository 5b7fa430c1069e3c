package profile

import (
	"os"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Operators' configs and saved baselines rely on these. To read a name differently, add it to a profile.
func TestGuessesAreFrozen(t *testing.T) {
	t.Parallel()
	for row := range strings.Lines(string(must.Get(os.ReadFile("testdata/guesses.txt")))) {
		name, want, _ := strings.Cut(strings.TrimSpace(row), " ")
		if m := (Config{}).Of(name, 0); m.Origin() != "guess" || m.String() != strings.TrimSpace(want) {
			t.Errorf("%s is from %s: %s, want the guess %s", name, m.Origin(), m, want)
		}
	}
}
