package display

import (
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
)

func TestAGraphMarksTheTimeInWhichItsLineWasNotWatched(t *testing.T) {
	from := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	spell := func(state string, minute time.Duration) client.Spell {
		return client.Spell{State: state, Start: from.Add(minute * time.Minute), End: from.Add((minute + 1) * time.Minute)}
	}
	var out strings.Builder
	err := Graph(&out, Text, client.Graph{From: from, To: from.Add(5 * time.Minute), Spells: []client.Spell{spell("unwatched", 3), spell("blind", 2), spell("unknown", 0)}})
	if err != nil || !strings.Contains(out.String(), "\n-.~-.  ") {
		t.Errorf("got %q, %v", out.String(), err)
	}
}
