package suspect_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/suspect"
)

// poll plays a fault on two lines, which each seat polls at its own phase and
// seat 0 may hide. It returns all who were named at any time.
func (b *bench) poll(every, lasts int, random *rand.Rand, hides bool) (named []string) {
	phases := make([]int, seats)
	for seat := range phases {
		phases[seat] = random.IntN(every)
	}
	for window := -suspect.Span; window < lasts+2*suspect.Span; window++ {
		reports := make([]*evidence.Report, seats)
		for seat, phase := range phases {
			if reports[seat] = new(evidence.Report); window >= phase && window < lasts+phase && (seat > 0 || !hides) {
				reports[seat] = &evidence.Report{Lines: []uint32{7, 9}, P: []evidence.P{^evidence.P(0), ^evidence.P(0)}}
			}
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

func TestPollingSeldomIsNotHiding(t *testing.T) {
	b, random := newBench(t, 0), rand.New(rand.NewPCG(1, 1))
	for _, every := range []int{3, 6, 12, 30} {
		for range 10 {
			if named := b.poll(every, 90, random, false); len(named) > 0 {
				t.Errorf("with a poll every %d windows, %v were named", every, named)
			}
		}
		if named := b.poll(every, 90, random, true); !slices.Equal(named, []string{"0"}) {
			t.Errorf("with a poll every %d windows and a hider, %v were named", every, named)
		}
	}
}
