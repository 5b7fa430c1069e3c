package fdr

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func histogramOf(values []E) *Histogram {
	var counts Histogram
	for _, e := range values {
		counts[e.LogE()]++
	}
	return &counts
}

// Candidates come in waves, as late reports would bring them.
func TestAlertsPassTheTestAfterEveryExtension(t *testing.T) {
	extended := 0
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 9))
		count := 1 + rng.IntN(60)
		r := mustRule(t, randomParams(rng, count*pick(rng, 1, 10, 1000)))
		coming := slices.DeleteFunc(randomCandidates(rng, r, count), func(c Candidate) bool { return c.E < r.least })
		var all, alerts, waiting []E
		for _, c := range coming {
			all = append(all, c.E.rounded())
		}
		once, _ := r.Threshold(histogramOf(all))
		if got := r.Extend(new(Histogram), histogramOf(all)); got != once {
			t.Fatalf("seed %d: an extension of no alerts begins at level %d, and a ranking at %d", seed, got, once)
		}
		for wave := range slices.Chunk(all, 1+rng.IntN(20)) {
			waiting = append(waiting, wave...)
			least, before := r.Extend(histogramOf(alerts), histogramOf(waiting)), len(alerts)
			slices.Sort(waiting)
			for len(waiting) > 0 && waiting[len(waiting)-1].LogE() >= least {
				alerts, waiting = append(alerts, waiting[len(waiting)-1]), waiting[:len(waiting)-1]
			}
			if len(alerts) > before && !slowSafe(r.params, slices.Clone(alerts)) {
				t.Fatalf("seed %d: %v do not pass", seed, alerts)
			}
			if before > 0 && len(alerts) > before {
				extended++
			}
		}
		for i, e := range waiting {
			if e >= r.Ample(len(alerts)+len(waiting)-i) {
				t.Errorf("seed %d: %v is left out beside %d alerts", seed, e, len(alerts))
			}
		}
		if len(alerts) > 0 && slices.Min(alerts).LogE() < r.Reach(histogramOf(all), 0) {
			t.Errorf("seed %d: a line that was out of reach alerts", seed)
		}
	}
	if extended < 100 {
		t.Errorf("only %d extensions", extended)
	}
}

func TestNoAwaitedReportLiftsALineBeyondWhatWasPossible(t *testing.T) {
	lifted := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 10))
		lines, k := 1+rng.IntN(60), 3+rng.IntN(19)
		r := defaultRule(t, lines*pick(rng, 1, 10, 30_000), k, 0.05)
		all := randomWindow(rng, r, lines).reports(upTo(lines), r.Cut())
		some, awaited := slices.Clone(all), 1+rng.IntN(k/2)
		clear(some[:awaited])
		early := r.MergeAwaiting(lines, some, awaited)
		for _, c := range r.Merge(lines, all).Candidates {
			if slices.Contains(early.Undecided, c.Line) {
				continue
			}
			if lifted++; !slices.ContainsFunc(early.Possible, func(p Candidate) bool { return p.Line == c.Line && p.E >= c.E }) {
				t.Fatalf("seed %d: %+v, after %+v", seed, c, early)
			}
		}
	}
	if lifted < 100 {
		t.Errorf("only %d weak candidates", lifted)
	}
}

func TestAStormsViewLeavesOutOfPossibleOnlyWhatAlertsAnyway(t *testing.T) {
	const lines, awaited = 3000, 3
	r := must.Get(NewRule(must.Get(DefaultParams(2_000_000, 21, 0.05))))
	random := rand.New(rand.NewPCG(6, 2))
	reports := make([]*Report, 21)
	for seat := range 21 - awaited {
		reports[seat] = new(Report)
		for line := range uint32(lines) {
			reports[seat].Lines, reports[seat].P = append(reports[seat].Lines, line), append(reports[seat].P, r.cut+P(8*line)+P(random.IntN(3000)))
		}
	}
	early := r.MergeAwaiting(lines, reports, awaited)
	covered := map[uint32]bool{}
	for _, c := range slices.Concat(early.Possible, r.Rank(early.Candidates)) {
		covered[c.Line] = true
	}
	for seat := 21 - awaited; seat < 21; seat++ {
		reports[seat] = &Report{Lines: reports[0].Lines, P: slices.Repeat([]P{Strong}, lines)}
	}
	late := r.Merge(lines, reports).Candidates
	for _, c := range late {
		if !covered[c.Line] {
			t.Fatalf("line %d becomes a candidate, and neither was possible nor alerted", c.Line)
		}
	}
	if 3*len(early.Possible) > 2*len(late) {
		t.Errorf("%d of %d lines are listed as possible", len(early.Possible), len(late))
	}
}

func TestAViewIsUnsureOnlyIfASetCouldNameOneOfItsLines(t *testing.T) {
	const lines, awaited = 3000, 3
	r := must.Get(NewRule(must.Get(DefaultParams(2_000_000, 21, 0.05))))
	// On each of the first lines, ten members are strong. On the first few of those, the others all but agree.
	merge := func(first, backed int) View {
		reports := make([]*Report, 21)
		for seat := range 21 - awaited {
			p, listed := Strong, first
			if seat >= 10 {
				p, listed = Strong-1, backed
			}
			reports[seat] = new(Report)
			for line := range uint32(listed) {
				reports[seat].Lines, reports[seat].P = append(reports[seat].Lines, line), append(reports[seat].P, p)
			}
		}
		return r.MergeAwaiting(lines, reports, awaited)
	}
	if storm := merge(lines, lines); storm.Unsure || len(storm.Undecided) != lines || len(r.Rank(storm.Candidates)) != lines {
		t.Errorf("a storm of %d undecided lines that all alert is unsure: %v", len(storm.Undecided), storm.Unsure)
	}
	if !merge(lines, lines-1).Unsure || !merge(1, 0).Unsure {
		t.Error("an undecided line that does not alert leaves its view sure")
	}
}
