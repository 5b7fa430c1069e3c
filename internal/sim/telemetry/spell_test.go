package telemetry

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// Line 248 is healthy, and odd in the two windows before this one. A drill once had it blind there, 15 windows after a move.
func TestASpellJustAfterAMoveBlindsNoLine(t *testing.T) {
	const spell, moved = 8997806854, 8997806854 - 15
	source, lines := Source{Seed: 1, Window: 200 * time.Millisecond, OneMetric: true}, make([]uint32, 400)
	old, heir := detect.New(Config(), source.Window), detect.New(Config(), source.Window)
	for id := range lines {
		lines[id] = uint32(old.AddLine(fmt.Sprint("line-", id)))
		heir.AddLine(fmt.Sprint("line-", id))
	}
	source.Warm(old, lines, moved)
	source.Warm(heir, lines, moved)
	for line := range lines {
		anchor, has := old.Survey(line)[0].Anchor()
		if !has {
			t.Fatalf("line-%d has no anchor", line)
		}
		heir.Survey(line)[0].Inherit(&anchor, true)
	}
	for window := int64(moved); window < spell+10; window++ {
		source.Feed(heir, lines, window, nil)
		ps := heir.Close(window)
		if window == spell-1 && ps[248] > 0.003 {
			t.Fatalf("the spell is gone: p = %g", ps[248])
		}
		for line, p := range ps {
			if passes := p > 1e-6; !passes {
				t.Errorf("line-%d has p = %g in window %d after the move", line, p, window-moved)
			}
		}
	}
}
