package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// weakStory is story in which a weak alert counts too.
func weakStory(reports []wire.Report, line uint32) string {
	letters := []byte(story(reports, line))
	for at, r := range reports {
		if i := slices.Index(r.Lines, line); i >= 0 && r.P[i] >= must.Get(fdr.ParseP(1e-6)) {
			letters[at] = 'A'
		}
	}
	return string(letters)
}

// wantKeptInAMove gives L3 a fault that no one window shows. Once it alerts, a new collector must go on with it until the repair.
func wantKeptInAMove(t *testing.T, windows int, sample func(line string, faulty bool) levels) {
	synctest.Test(t, func(t *testing.T) {
		feed := func(b *bench, windows int, faulty bool) string {
			return weakStory(b.feedModel(windows, func(line string, _ int64) levels { return sample(line, faulty && line == "L3") }), 3)
		}
		old := newBenchOn(t, "", nil)
		feed(old, 300, false)
		wantLetters(t, feed(old, windows, true), `.*A.{0,9}`)
		heir := heirOf(t, old, nil)
		if got := feed(heir, 250, true); strings.Count(got, "A") < 150 || strings.Contains(got, ".") {
			t.Errorf("after its move, the line reads %s", got)
		}
		wantLetters(t, feed(heir, 200, false), `.{30}[^A]*\.{20}`)
	})
}

func TestAnHeirKeepsASlightStep(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed, step := range []float64{15, 16, 18, -15, -16, -18} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			wantKeptInAMove(t, 200, func(_ string, faulty bool) levels {
				return levels{"level": 100 + 4*random.NormFloat64() + pick(faulty, step, 0)}
			})
		})
	}
}

func TestAnHeirKeepsARiseOfErrorsThatAreStillRare(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed, usual := range []float64{0, 0.005, 0.01, 0.02, 0.03} {
		t.Run(fmt.Sprint(usual), func(t *testing.T) {
			random, totals := rand.New(rand.NewPCG(uint64(seed), 0)), map[string]float64{}
			wantKeptInAMove(t, 300, func(line string, faulty bool) levels {
				totals[line] += pick(random.Float64() < pick(faulty, 0.45, usual), 1.0, 0)
				return levels{"ifInErrors": totals[line]}
			})
		})
	}
}
