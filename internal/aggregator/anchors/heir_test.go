//go:build integration

package anchors_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// A fifth of the lines are faulty for half an hour. An heir takes over early in that.
// It is tested against the anchors that are blamed, or against all.
func TestAnHeirKeepsEachFaultAndSeesEachRepair(t *testing.T) {
	for _, spares := range []bool{false, true} {
		t.Run(fmt.Sprint("spares=", spares), func(t *testing.T) { takeOver(t, spares) })
	}
}

func takeOver(t *testing.T, spares bool) {
	const lines, begins, inherited, repaired, end = 2500, 100, 120, 280, 380
	for _, fault := range []telemetry.Fault{{Kind: telemetry.Collapse}, {Kind: telemetry.Dead}, {Kind: telemetry.Loss}, {Kind: telemetry.Fade, Size: 12}} {
		t.Run(fault.Kind.String(), func(t *testing.T) {
			t.Parallel()
			source := telemetry.Source{Seed: 1, Window: 10 * time.Second}
			old, heir := detect.New(telemetry.Config(), source.Window), detect.New(telemetry.Config(), source.Window)
			var ids []uint32
			for id := range uint32(lines) {
				ids = append(ids, id)
				old.AddLine(fmt.Sprint(id))
				heir.AddLine(fmt.Sprint(id))
			}
			var kept, lost, afterRepair [2]int // by the old collector and the heir
			for window := int64(1); window < end; window++ {
				var verdicts [2][]float64
				for i, d := range []*detect.Detector{old, heir} {
					if d == old || window >= inherited-5 {
						source.Feed(d, ids, window, func(line uint32) (f telemetry.Fault) {
							if line%5 == 0 && begins <= window && window < repaired {
								f, f.Since = fault, begins
							}
							return f
						})
					}
					verdicts[i] = d.Close(window)
				}
				for line := 0; line < lines; line += 5 {
					for i, p := range verdicts {
						switch clearly := p[line] <= 1e-12; {
						case window == repaired-1 && clearly:
							kept[i]++
						case window == repaired-1 && verdicts[1-i][line] <= 1e-12 && p[line] > 1e-6:
							lost[i]++
						case window > repaired+3 && p[line] <= 1e-6:
							afterRepair[i]++
						}
					}
					if window == inherited {
						inherit(heir, old, line, spares)
					}
				}
			}
			t.Logf("the old collector and the heir: %v faults are clear, %v are missed that the other has, and %v windows alert after the repair", kept, lost, afterRepair)
			if lost[1] > 0 || afterRepair[1] > afterRepair[0]+lines/250 {
				t.Fail()
			}
		})
	}
}

func inherit(heir, old *detect.Detector, line int, spares bool) {
	for _, s := range old.Survey(line) {
		a, _ := s.Anchor()
		for _, own := range heir.Survey(line) {
			if own.Name == s.Name && (a.Has(anchor.Blamed|anchor.Worked) || spares) {
				own.Inherit(&a, false)
			}
		}
	}
}
