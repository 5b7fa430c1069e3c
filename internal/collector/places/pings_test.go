package places

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var usualLaw = Law{Allowed: 0.01, Burst: 250 * time.Millisecond}

func TestNoBetOnPairsPaysMoreThanItsStake(t *testing.T) {
	for _, allowed := range []float64{1e-6, 0.01, 0.05, 0.2, 0.3, 0.9} {
		for _, w := range wagers {
			multiple := w.multiple
			for _, share := range []float64{0, 0.5, 1} {
				splits := share * min(2*allowed, 1)
				if mean := splits*odds(multiple*allowed, 2*allowed, true) + (1-splits)*odds(multiple*allowed, 2*allowed, false); !(mean <= 1+1e-12) {
					t.Errorf("with %v allowed, the bet on %v times that pays %v on average", allowed, multiple, mean)
				}
			}
		}
	}
}

// The place is as bad as a healthy one may be, and the prober goes fast whenever that looks promising.
func TestThePValuesOfPingsAreValidHoweverTheyAreChosen(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 66))
	var scatter Scatter
	var silence Silence
	const closes = 200_000
	var small [2][4]float64
	at, lostAt := time.Duration(0), -time.Hour
	for window := range time.Duration(closes) {
		for at < window*10*time.Second {
			scatter.Pair(at, map[bool]int{true: 1}[random.Float64() < 2*usualLaw.Allowed], usualLaw)
			if chance := usualLaw.Allowed + math.Exp((lostAt-at).Seconds()/usualLaw.burst()); random.Float64() < chance {
				silence.Look(at, usualLaw)
				lostAt = at
			} else {
				silence.End(at)
				lostAt = -time.Hour
			}
			at += map[bool]time.Duration{true: LookEvery, false: time.Second}[lostAt == at || scatter.E(at) > 2]
		}
		for decade := range 4 {
			for test, p := range []float64{1 / scatter.E(window*10*time.Second), silence.P(window * 10 * time.Second)} {
				if p <= math.Pow10(-1-decade) {
					small[test][decade]++
				}
			}
		}
	}
	for test, counts := range small {
		for decade, count := range counts {
			if level := math.Pow10(-1 - decade); count > level*closes || counts[0] == 0 {
				t.Errorf("test %d gave %v of %d p-values of at most %v", test, count, closes, level)
			}
		}
	}
}

func TestABurstThatSplitsEveryPairProvesNothing(t *testing.T) {
	var s Scatter
	for at := time.Hour; at < time.Hour+3*time.Second; at += 10 * time.Millisecond {
		s.Pair(at, 1, usualLaw)
	}
	if p := 1 / s.E(0); p < 100*listedAt {
		t.Errorf("3 s of splits gave p = %.1g", p)
	}
}

func TestEachLineIsInItsNarrowestPlaceThatIsLargeEnough(t *testing.T) {
	ports := []string{"a", "a", "a", "a", "b", "b", "c", "", "d", "e", "f", "g", "h"}
	wiring := wire.WiringOf(len(ports), func(line int) (region, node, port string) {
		return "north", []string{"olt", "dslam", "tiny"}[line/8+line/12], ports[line]
	})
	olt, dslam, port := fdr.KeyOf("north", "olt", ""), fdr.KeyOf("north", "dslam", ""), fdr.KeyOf("north", "olt", "a")
	got := map[fdr.PlaceKey]Pool{}
	for _, pool := range Pools(wiring, len(ports)) {
		got[pool.Key] = pool
	}
	want := map[fdr.PlaceKey]Pool{
		port: {port, olt, true, []int{0, 1, 2, 3}}, olt: {olt, olt, false, []int{4, 5, 6, 7}}, dslam: {dslam, dslam, true, []int{8, 9, 10, 11}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the pools are %v, want %v", got, want)
	}
}

func TestAReportListsEachStrongPlaceOnceAndNoMoreThanFit(t *testing.T) {
	findings := []Finding{{Key: 9, P: 1e-8}, {Key: 7, P: 1e-11}, {Key: 7, P: 1e-13}, {Key: 3, P: 1e-10}, {Key: 5, P: 1e-12, Dead: true}}
	parse := func(p float64) fdr.P { parsed, _ := fdr.ParseP(p); return parsed }
	want := []fdr.PlaceP{{Key: 3, P: parse(2e-10)}, {Key: 7, P: parse(2e-13)}, {Key: fdr.PlaceKey(5).Dead(), P: fdr.Strong}}
	if got := Listed(findings, 100); !reflect.DeepEqual(got, want) {
		t.Errorf("it lists %v, want %v", got, want)
	}
	if got := Listed(findings, 7); !reflect.DeepEqual(got, want[1:]) {
		t.Errorf("with room for two it lists %v", got)
	}
}
