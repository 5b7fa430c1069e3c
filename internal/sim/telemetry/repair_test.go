package telemetry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// With the largest minority lying, one honest collector's small p-value raises an alert.
func TestTheWindowAfterARepairHasValidPValues(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lines, seeds, level = 300, 12, 1e-3
	small := 0
	for seed := range uint64(seeds) {
		random, source := rand.New(rand.NewPCG(seed, 7)), Source{Seed: seed, Window: time.Second, OneMetric: true}
		d, ids, ends, sizes := detect.New(Config(), source.Window), make([]uint32, lines), make([]int64, lines), make([]float64, lines)
		const first = 1_800_000_000
		for line := range ids {
			ids[line], ends[line], sizes[line] = uint32(d.AddLine(fmt.Sprint(line))), first+5+random.Int64N(60), 3.5+4.5*random.Float64()
		}
		source.Warm(d, ids, first)
		for window := int64(first); window < first+65; window++ {
			source.Feed(d, ids, window, func(line uint32) Fault {
				if left := ends[line] - window; left > 0 && left <= 4 {
					return Fault{Kind: Fade, Size: sizes[line]}
				}
				return Fault{}
			})
			for line, p := range d.Close(window) {
				if window == ends[line] && p <= level {
					small++
				}
			}
		}
	}
	if float64(small) > level*lines*seeds {
		t.Errorf("%d of %d repaired lines have p <= %g", small, lines*seeds, level)
	}
}
