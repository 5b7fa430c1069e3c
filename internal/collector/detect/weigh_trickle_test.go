package detect

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Clean lines get a few errors a poll. A lull once ended the alert, which then waited to outlast a spell again, or was learnt.
func TestAFewErrorsAPollAreNotRepairedByALull(t *testing.T) {
	lengthy.Test(t)
	const lines, faults, windows = 100, 20, 600
	for _, c := range []struct {
		poll      int
		errors    float64
		inherited bool
	}{{1, 1, false}, {5, 0.5, false}, {10, 2, false}, {5, 2, true}, {10, 1, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			b, faulty, alerted, healthy := newBench(t, lines, Config{}), false, map[int]bool{}, 0
			b.metric = "crc_errors_total"
			s := every(c.poll, running(func(line, _ int) float64 { return b.poisson(0.0005 + c.errors*oneIf(faulty && line < faults)) }))
			b.quiet(120, s)
			faulty = true
			for line := range faults * int(oneIf(c.inherited)) {
				level := b.Baselines(line)[0]
				level.Alerting, level.Now, alerted[line] = true, c.errors/float64(c.poll), true
				b.Inherit(line, level)
			}
			for range windows {
				for line, p := range b.next(s)[:faults] {
					if p <= alertAt {
						alerted[line] = true
					}
					healthy += int(oneIf(alerted[line] && p > alertAt))
				}
			}
			if len(alerted) == 0 || healthy > 10 {
				t.Errorf("%d lines alerted, and were then healthy in %d windows", len(alerted), healthy)
			}
			faulty = false
			b.alertsOf(40, s)
			for line, p := range b.next(s) {
				if !(p > alertAt) {
					t.Errorf("after its repair, line %d has p = %g", line, p)
				}
			}
		})
	}
}
