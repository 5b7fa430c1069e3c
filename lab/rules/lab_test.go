package main

import (
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func named(names ...string) []contender {
	return slices.DeleteFunc(contenders(fullLines), func(c contender) bool { return !slices.Contains(names, c.name) })
}

// The worked example of Benjamini and Hochberg (1995).
func TestBHAndBYOnThePublishedExample(t *testing.T) {
	p := []float64{0.0001, 0.0004, 0.0019, 0.0095, 0.0201, 0.0278, 0.0298, 0.0344, 0.0459, 0.3240, 0.4262, 0.5719, 0.6528, 0.7590, 1}
	if got, want := discover(p, 0.05), (discoveries{BH: 4, BY: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// If the weights were wrong, the lab would be testing invalid p-values.
func TestPooledPValuesAreUniformFarIntoTheTail(t *testing.T) {
	for _, n := range []noise{independent, withinLine, {name: "same", rho: 1}, {name: "negative", rho: -1}, bunched} {
		pool, weights := scene{perLine: perLine, noise: n, liars: tenth}.normals(dice(1, n.name, 0))
		for _, level := range []float64{1e-2, 1e-5, 1e-9} {
			var share float64
			for i, p := range pool {
				under, _ := slices.BinarySearch(p, level)
				share += weights[i] * float64(under) / float64(len(p))
			}
			if math.Abs(share/level-1) > 0.05 {
				t.Errorf("%s: %g of p-values are under %g", n.name, share, level)
			}
		}
	}
}

// On independent, honest p-values, the FDR of BH is known: alpha m0/m.
func TestTheLabReproducesTheFDROfBH(t *testing.T) {
	s := scene{lines: fullLines, perLine: 1, faults: shifted(2000, 5)}
	if fdp := contest(s, named("median, BH"), 1, 4)[0].fdp.mean; math.Abs(fdp-5) > 0.2 {
		t.Errorf("BH has a mean FDP of %.2f%%, want 5%%", fdp)
	}
}

func TestAttacksBreakTheUnsafeRulesAndNotTheDefault(t *testing.T) {
	lengthy.Test(t)
	for _, attack := range []struct {
		scene  scene
		broken []string
	}{
		{scene{fullLines, perLine, independent, shifted(300, 4.5), allKnowing}, []string{"median, BH", "n × median, BH"}},
		{scene{fullLines, perLine, withinLine, shifted(2000, 5), tenth}, []string{"Fisher, BH"}},
		{scene{fullLines, perLine, bunched, lopsided, allKnowing}, []string{"Simes, BH at Su's level"}},
	} {
		all := named(append(attack.broken, defaultName)...)
		for i, r := range contest(attack.scene, all, 1, 8) {
			if broken := r.fdp.mean > 100*alpha; broken != (all[i].name != defaultName) {
				t.Errorf("%s has a mean FDP of %v%% with %v", all[i].name, r.fdp, attack.scene)
			}
		}
	}
}

func TestTheDefaultPaysAtMostSixTenthsOfASigma(t *testing.T) {
	lengthy.Test(t)
	p := prices(target, named(startName, defaultName), 1, 2)
	if start, shipped := estimateOf(p[0]).mean, estimateOf(p[1]).mean; start < 0.8 || shipped > 0.6 {
		t.Errorf("the starting rule pays %.2f, and the default %.2f", start, shipped)
	}
}

func TestReplayFailsOnlyPastThePromise(t *testing.T) {
	lengthy.Test(t)
	const lines, collectors = 20_000, 6 * perLine
	f, err := newFleet(lines, collectors)
	if err != nil {
		t.Fatal(err)
	}
	w, err := world.New(world.Default(1, lines))
	if err != nil {
		t.Fatal(err)
	}
	all := f.takeovers(1, collectors)
	for number := range int64(100) {
		f.play(w.Window(number, f.rule.Cut()), all)
	}
	for _, p := range all {
		sum := p.card.Summary()
		if kept := sum.MeanFDP <= alpha && sum.ClearRecall == 1; kept != (f.captured(p.liars) == 0) || sum.ClearFaults == 0 {
			t.Errorf("%s, %s, %d committees captured: %+v", p.name, p.gang.Attack, f.captured(p.liars), sum)
		}
	}
}
