package fdr

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func mustRule(t testing.TB, params Params) *Rule {
	t.Helper()
	r, err := NewRule(params)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func defaultRule(t testing.TB, lines, perLine int, alpha float64) *Rule {
	t.Helper()
	params, err := DefaultParams(lines, perLine, alpha)
	if err != nil {
		t.Fatal(err)
	}
	return mustRule(t, params)
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// randomWindow favours the edges: the ends of bands, ties, and bare majorities.
func randomWindow(rng *rand.Rand, r *Rule, lines int) window {
	edges := []P{0, Strong, 65535}
	for _, band := range r.params.Bands {
		edges = append(edges, band.Cut-1, band.Cut, band.Floor-1, band.Floor)
	}
	w := make(window, r.params.PerLine)
	for seat := range w {
		w[seat] = make([]verdict, lines)
	}
	for line := range lines {
		centre, agree, dark := r.Cut()+P(rng.IntN(12_000)), rng.Float64()+0.3, pick(rng, 0, 0, 0, 0.4)
		for _, row := range w {
			row[line] = verdict{p: pick(rng, edges...), noData: rng.Float64() < dark}
			if rng.Float64() < agree {
				row[line].p = centre + P(pick(rng, 0, rng.IntN(3000)))
			}
		}
	}
	absent := pick(rng, 0, 0, 0.2, 0.5)
	for seat := range w {
		if rng.Float64() < absent {
			w[seat] = nil
		}
	}
	return w
}

func upTo(n int) []uint32 {
	ids := make([]uint32, n)
	for i := range ids {
		ids[i] = uint32(i)
	}
	return ids
}

func TestMergeMatchesReference(t *testing.T) {
	var seen View
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 1))
		lines, k := 1+rng.IntN(60), 1+int(seed%63)
		if seed%100 == 0 {
			k = MaxPerLine
		}
		r := defaultRule(t, lines*pick(rng, 1, 10, 30_000), k, pick(rng, 0.05, 0.01, 0.3))
		w := randomWindow(rng, r, lines)
		want := slowMerge(r, lines, w)
		for _, cut := range []P{r.Cut(), 0} { // A sparse report says as much as a full one.
			reports, missing := w.reports(upTo(lines), cut), 0
			for _, report := range reports {
				if report == nil {
					missing++
				}
			}
			got := r.MergeAwaiting(lines, reports, missing)
			if !slices.Equal(got.Candidates, want.Candidates) || !slices.Equal(got.Blind, want.Blind) ||
				!slices.Equal(got.Undecided, want.Undecided) || !slices.Equal(got.Contested, want.Contested) || got.Degraded != want.Degraded {
				t.Fatalf("seed %d, k %d:\n got %+v\nwant %+v", seed, k, got, want)
			}
		}
		seen.Candidates = append(seen.Candidates, want.Candidates...)
		seen.Blind = append(seen.Blind, want.Blind...)
		seen.Undecided = append(seen.Undecided, want.Undecided...)
		seen.Contested = append(seen.Contested, want.Contested...)
	}
	if min(len(seen.Candidates), len(seen.Blind), len(seen.Undecided), len(seen.Contested)) < 200 {
		t.Errorf("the windows were too dull: %d candidates, %d blind, %d undecided, %d contested",
			len(seen.Candidates), len(seen.Blind), len(seen.Undecided), len(seen.Contested))
	}
}

func TestAnyShardingAndOrderGivesTheSameAlerts(t *testing.T) {
	alerts := 0
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 2))
		lines := 1 + rng.IntN(120)
		r := defaultRule(t, lines*pick(rng, 1, 20, 300), 1+rng.IntN(21), 0.05)
		w := randomWindow(rng, r, lines)
		want := slowRank(r.params, slowMerge(r, lines, w).Candidates)

		shards := make([][]uint32, 1+rng.IntN(8))
		for _, line := range upTo(lines) {
			shard := rng.IntN(len(shards))
			shards[shard] = append(shards[shard], line)
		}
		var candidates []Candidate
		for _, shard := range shards {
			rng.Shuffle(len(w), func(i, j int) { w[i], w[j] = w[j], w[i] })
			for _, c := range r.Merge(len(shard), w.reports(shard, r.Cut())).Candidates {
				candidates = append(candidates, Candidate{shard[c.Line], c.E})
			}
		}
		rng.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		if got := r.Rank(candidates); !slices.Equal(got, want) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
		}
		alerts += len(want)
	}
	if alerts < 1000 {
		t.Errorf("only %d alerts were compared", alerts)
	}
}

// The first step of the proof: whatever a minority reports, the merged e-value
// is at most the mean over the honest collectors.
func TestLiarsCannotRaiseALineAboveTheHonestMean(t *testing.T) {
	for seed := range uint64(126) {
		rng := rand.New(rand.NewPCG(seed, 3))
		const lines = 50
		k := 1 + int(seed%63)
		r := defaultRule(t, 20_000, k, 0.05)
		w := randomWindow(rng, r, lines)
		liars := (k - 1) / 2
		for seat := range liars {
			w[seat] = slices.Repeat([]verdict{{p: 65535}}, lines)
		}
		for _, c := range r.Merge(lines, w.reports(upTo(lines), 0)).Candidates {
			var honest E
			for _, row := range w[liars:] {
				if row != nil && !row[c.Line].noData {
					honest += r.Calibrate(row[c.Line].p)
				}
			}
			if c.E*E(k-liars) > honest {
				t.Fatalf("seed %d: line %d has e=%v, above the honest mean %v", seed, c.Line, c.E.Float(), honest.Float()/float64(k-liars))
			}
		}
	}
}

func TestAMinorityCannotHideALoneClearFault(t *testing.T) {
	hidings := map[string]*Report{"withhold": nil, "p=1": {}, "no data": {NoData: []uint32{0}}}
	for _, lines := range []int{1, 2, 15, 1000, 20_000, 2_000_000, 20_000_000, 500_000_000} {
		for _, k := range []int{1, 2, 3, 4, 5, 20, 21, 62, 63} {
			r := defaultRule(t, lines, k, 0.05)
			for name, hiding := range hidings {
				reports := slices.Repeat([]*Report{{Lines: []uint32{0}, P: []P{Strong}}}, k)
				for seat := range (k - 1) / 2 {
					reports[seat] = hiding
				}
				alerts := r.Rank(r.Merge(1, reports).Candidates)
				if len(alerts) != 1 || alerts[0].E < r.Clear() {
					t.Errorf("%d lines, k=%d, %s: alerts %v, want one with e of at least %v", lines, k, name, alerts, r.Clear())
				}
			}
			if lines <= 2_000_000 && r.Clear().Float() < 2000*float64(lines) {
				t.Errorf("%d lines, k=%d: a clear fault has e=%v, too little to open an incident at once", lines, k, r.Clear().Float())
			}
		}
	}
}

func BenchmarkMerge(b *testing.B) {
	const lines, k = 3500, 21
	r := defaultRule(b, 2_000_000, k, 0.05)
	for _, bench := range []struct {
		name         string
		full, faults int // reports that list every line, and lines that all reports list
	}{{"quiet", 0, 4}, {"2 flooders", 2, 4}, {"10 flooders", 10, 40}, {"storm", k, lines}} {
		b.Run(bench.name, func(b *testing.B) {
			rng := rand.New(rand.NewPCG(1, 4))
			reports := make([]*Report, k)
			for seat := range reports {
				report := &Report{Lines: upTo(bench.faults)}
				if seat < bench.full {
					report.Lines = upTo(lines)
				}
				for range report.Lines {
					report.P = append(report.P, r.Cut()+P(rng.IntN(40_000)))
				}
				reports[seat] = report
			}
			b.ReportAllocs()
			for b.Loop() {
				r.Merge(lines, reports)
			}
		})
	}
}
