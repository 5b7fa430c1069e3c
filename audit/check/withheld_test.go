package check

import (
	"testing"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestMostEvidenceBoundsTheDefaultCalibrators(t *testing.T) {
	for lines := 1; lines < 50_000_000; lines += 1 + lines/2 {
		for _, seats := range []int{1, 3, 4, 21} {
			rule := must.Get(fdr.NewRule(must.Get(fdr.DefaultParams(lines, seats, alpha))))
			h := hearing{perLine: seats, need: seats/2 + 1, lines: lines}
			for p := rule.Cut(); p <= fdr.Strong; p++ {
				if e, most := float64(rule.Calibrate(p))/float64(fdr.One), h.mostEvidence(p.Float(), rule.Cut().Float()); e > most {
					t.Fatalf("%d lines and %d seats: p = %g gives e = %g, over %g", lines, seats, p.Float(), e, most)
				}
			}
		}
	}
}

func TestMembersWithoutDataExcuseNoLineThatCouldNotHaveAlerted(t *testing.T) {
	h := hearing{perLine: 21, need: 11, lines: 2_000_000, panel: &panel{members: []*record.Duty{{Cut: 1e-3}}}}
	for p, want := range map[float64]bool{1e-3: false, 5e-4: false, 1e-4: true} {
		if got := h.couldHaveAlerted(testimony{p: []float64{p}, noData: 10}); got != want {
			t.Errorf("beside ten members with no data, p = %g could have alerted: %v", p, got)
		}
	}
}
