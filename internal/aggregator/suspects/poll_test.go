package suspects_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// poll plays a fault on some lines, which each seat polls at phases of its own
// and seat 0 may hide. It returns all who were named at any time.
func (b *bench) poll(every, faulty int, random *rand.Rand, hides bool) (named []string) {
	const lasts = 90
	phases := make([][]int, seats)
	for seat := range phases {
		for range faulty {
			phases[seat] = append(phases[seat], random.IntN(every))
		}
	}
	for window := -suspects.Span; window < lasts+2*suspects.Span; window++ {
		reports := make([]*fdr.Report, seats)
		for seat := range reports {
			r := new(fdr.Report)
			for line, phase := range phases[seat] {
				if window >= phase && window < lasts+phase && (seat > 0 || !hides) {
					r.Lines, r.P = append(r.Lines, uint32(line)), append(r.P, ^fdr.P(0))
				}
			}
			reports[seat] = r
		}
		b.window++
		b.Observe(b.window, b.epoch, 0, reports, b.rule)
		for _, f := range b.findings() {
			if !slices.Contains(named, f.Collector) {
				named = append(named, f.Collector)
			}
		}
	}
	return named
}

func TestPollingSeldomIsNotLying(t *testing.T) {
	lengthy.Test(t)
	b, random := newBench(t, 0), rand.New(rand.NewPCG(1, 1))
	for _, every := range []int{3, 6, 12, 30} {
		for _, faulty := range slices.Repeat([]int{1, 2, 10, 40, 170}, 4) {
			if named := b.poll(every, faulty, random, false); len(named) > 0 {
				t.Errorf("with a poll every %d windows and %d faults, %d were named", every, faulty, len(named))
			}
		}
		if named := b.poll(every, 3, random, true); !slices.Equal(named, []string{"0"}) {
			t.Errorf("with a poll every %d windows and a hider, %v were named", every, named)
		}
	}
}
