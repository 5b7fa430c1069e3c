package fdr

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func randomParams(rng *rand.Rand, lines int) Params {
	return Params{
		Version: paramsVersion, Lines: lines, PerLine: 1,
		AlphaPPB: pick[uint32](rng, 50_000_000, 62_500_000, 250_000_000, 500_000_000),
		Bands:    []Band{{Cut: Strong, Floor: Strong, Share: WholeShare}},
		Slack:    pick[uint32](rng, 0, 4, 16), Discount: pick[uint32](rng, 1, 2, 1000),
	}
}

// randomCandidates crowds e-values on and around the thresholds of e-BH. With a
// power of two for m and alpha, many sit on them exactly.
func randomCandidates(rng *rand.Rand, r *Rule, count int) []Candidate {
	spacing := pick[uint32](rng, 1, 7, 20_000_000)
	candidates := make([]Candidate, count)
	for i, place := range rng.Perm(count) {
		e := r.threshold(uint64(1 + rng.IntN(2*count)))
		e = pick(rng, e, e, e-1, e.rounded()-1, 3*e, candidates[rng.IntN(i+1)].E)
		if rng.IntN(50) == 0 {
			e = math.MaxUint64
		}
		candidates[i] = Candidate{uint32(place) * spacing, e}
	}
	return candidates
}

func TestRankMatchesReference(t *testing.T) {
	lengthy.Test(t)
	partial := 0
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 5))
		lines := pick(rng, 1, 4, 16, 64, 100, 1024, 2_000_000, math.MaxInt32)
		r := mustRule(t, randomParams(rng, lines))
		candidates := randomCandidates(rng, r, 1+rng.IntN(min(lines, 64)))
		before := slices.Clone(candidates)
		got, want := r.Rank(candidates), slowRank(r.params, candidates)
		if !slices.Equal(got, want) || !slices.Equal(candidates, before) {
			t.Fatalf("seed %d, %+v:\n got %v\nwant %v", seed, r.params, got, want)
		}
		if len(want) > 0 && len(want) < len(candidates) {
			partial++
		}
	}
	if partial < 1000 {
		t.Errorf("only %d cases drew a line between candidates", partial)
	}
}

func TestPlainRankIsExactAtItsThreshold(t *testing.T) {
	r := mustRule(t, Params{
		Version: paramsVersion, Lines: 100, PerLine: 1, AlphaPPB: 50_000_000,
		Bands: []Band{NewBand(1e-3, 1e-6, 1)}, Discount: 1,
	})
	const exact = 500 * One // m/(alpha R) for R = 4
	tied := []Candidate{{1, exact}, {2, exact}, {3, exact}, {4, exact}}
	if got := r.Rank(tied); len(got) != 4 {
		t.Errorf("four lines on the threshold gave %v", got)
	}
	tied[2].E--
	if got := r.Rank(tied); len(got) != 0 {
		t.Errorf("with one a bit under the threshold, got %v", got)
	}
}

// The second step of the proof, by brute force: whichever lines are the normal
// ones, the FDP is at most alpha (s + (1-s) their mean e-value).
func TestEverySetOfNormalLinesCoversTheFDP(t *testing.T) {
	alerted := 0
	for seed := range uint64(1500) {
		rng := rand.New(rand.NewPCG(seed, 6))
		lines := 1 + rng.IntN(9)
		r := mustRule(t, randomParams(rng, lines))
		candidates := randomCandidates(rng, r, lines)
		alerts := r.Rank(candidates)
		alerted += len(alerts)
		slack := float64(r.params.Slack) / WholeSlack
		for normal := 1; normal < 1<<lines && len(alerts) > 0; normal++ {
			var count, wrong, sum float64
			for i, c := range candidates {
				if normal>>i&1 == 1 {
					count, sum = count+1, sum+c.E.Float()
					if slices.Contains(alerts, c) {
						wrong++
					}
				}
			}
			if fdp, bound := wrong/float64(len(alerts)), r.params.Alpha()*(slack+(1-slack)*sum/count); fdp > bound*(1+1e-12) {
				t.Fatalf("seed %d, normal lines %b: FDP %v is over %v", seed, normal, fdp, bound)
			}
		}
	}
	if alerted < 2000 {
		t.Errorf("only %d alerts were checked", alerted)
	}
}

func TestClearFaultsAlertWhateverElseIsRanked(t *testing.T) {
	r := defaultRule(t, 2_000_000, 21, 0.05)
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 7))
		fault := Candidate{3, r.Clear()}
		others := slices.DeleteFunc(randomCandidates(rng, r, 1+rng.IntN(200)), func(c Candidate) bool { return c.Line == fault.Line })
		if !slices.Contains(r.Rank(append(others, fault)), fault) {
			t.Fatalf("seed %d: the clear fault is not an alert", seed)
		}
	}
}

func BenchmarkRank(b *testing.B) {
	const lines = 2_000_000
	r := defaultRule(b, lines, 21, 0.05)
	for _, count := range []int{3, 3000, lines} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			rng := rand.New(rand.NewPCG(1, 8))
			candidates := make([]Candidate, count)
			for i, line := range rng.Perm(lines)[:count] {
				candidates[i] = Candidate{uint32(line), E(20 * math.Exp(21*rng.Float64()) * float64(One))}
			}
			b.ReportAllocs()
			for b.Loop() {
				r.Rank(candidates)
			}
		})
	}
}
