package window

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	generations = flag.Int("generations", 0, "search for the plan that holds a window longest, for so many generations")
	searchSeed  = flag.Uint64("seed", 1, "seed of that search")
	fleets      = flag.Int("fleets", 2, "fleets that each plan is played against")
	absent      = flag.Float64("absent", 0.01, "share of the collectors that are hung or lost in that search")
)

// outcomes plays a plan against so many fleets, and sorts them by their time.
func (f *field) outcomes(p plan, first uint64, fleets int) []outcome {
	all := make([]outcome, fleets)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		group.Go(func() error {
			all[i] = f.besiege(p, first+uint64(i))
			return nil
		})
	}
	_ = group.Wait() // None fails.
	slices.SortFunc(all, func(a, b outcome) int { return cmp.Compare(a.ranked, b.ranked) })
	return all
}

func sum(all []outcome) (total outcome) {
	for _, o := range all {
		total = outcome{total.ranked + o.ranked, total.prompt + o.prompt, total.missed + o.missed, total.dark + o.dark, total.asks + o.asks}
	}
	return total
}

func describe(all []outcome) string {
	total, n := sum(all), len(all)
	return fmt.Sprintf("ranked p50 %v, p99 %v, worst %v; %d of %d prompt faults not in the set; a window has %.2f dark committees and %d asks",
		all[n/2].ranked, all[n*99/100].ranked, all[n-1].ranked, total.missed, total.prompt, float64(total.dark)/float64(n), total.asks/n)
}

// mutate redraws each of a ploy's fields with some chance.
func (p ploy) mutate(random *rand.Rand, chance float64) ploy {
	span := func() time.Duration { return time.Duration(random.IntN(1<<random.IntN(10))) * ms }
	for _, redraw := range []func(){
		func() { p.Cue = []cue{onTime, inRush, inReplies, inTurn}[random.IntN(4)] },
		func() { p.At = span() },
		func() { p.Span = span() },
		func() { p.Flood = random.IntN(2) == 0 },
		func() { p.Crowd = max(0, random.IntN(16)-7); p.Sparse = p.Crowd > 0 && random.IntN(2) == 0 },
		func() { p.Ranks = min(15, random.IntN(30)) },
		func() { p.To = max(0, random.IntN(7)-2) },
		func() { p.Fan = max(1, random.IntN(7)-2) },
	} {
		if random.Float64() < chance {
			redraw()
		}
	}
	return p
}

// TestSearchForTheWorstPlan breeds plans of four ploys. journal/worst-attack.md has what it found.
//
//	go test ./internal/aggregator/window -run SearchForTheWorstPlan -v -generations 30
func TestSearchForTheWorstPlan(t *testing.T) {
	if *generations == 0 {
		t.Skip("it is a search, which -generations starts")
	}
	const population, parents = 32, 6
	type entry struct {
		plan plan
		harm time.Duration
	}
	f, random := newField(t, *absent), rand.New(rand.NewPCG(*searchSeed, 1))
	f.crowd = 9 // Or few of these fleets would show the tail.
	var entries []entry
	for range *generations {
		for bred := len(entries); len(entries) < population; {
			child := make(plan, 4)
			for i := range child {
				if child[i] = (ploy{}).mutate(random, 1); bred > 0 && random.IntN(5) > 0 {
					child[i] = entries[random.IntN(bred)].plan[i].mutate(random, 0.1)
				}
			}
			// A prompt fault that is kept out of the set counts as a delay too.
			total := sum(f.outcomes(child, *searchSeed<<32, *fleets))
			entries = append(entries, entry{child, total.ranked + time.Duration(total.missed)*10*ms})
		}
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.harm, a.harm) })
		entries = entries[:parents]
	}
	f.crowd = 0
	t.Logf("%+v\non 500 new fleets: %s", entries[0].plan, describe(f.outcomes(entries[0].plan, 0, 500)))
}

func TestTheWorstKnownPlansHoldNoWindow(t *testing.T) {
	// The commit and the read add 60 ms to a ranking.
	limits := map[float64]time.Duration{0.01: 290 * ms, 0.3: 940 * ms}
	for absent, limit := range limits {
		f := newField(t, absent)
		f.crowd = 9
		for name, p := range map[string]plan{
			"linger":           {{Cue: inRush, Ranks: 15, Fan: 1}},
			"linger and split": {{Cue: inRush, Sparse: true, Crowd: 8, Ranks: 15, Fan: 1}, {Cue: onTime, Crowd: 8, Ranks: 15, To: 3, Fan: 2}},
			"drip":             {{Cue: inReplies, Ranks: 15, To: 3, Fan: 1}, {Cue: inReplies, Ranks: 15, To: 4, Fan: 1}},
			"relay":            {{Cue: inTurn, Span: 30 * ms, Ranks: 15, To: 3, Fan: 2}},
		} {
			if all := f.outcomes(p, 0, *fleets); all[len(all)-1].ranked > limit || sum(all).missed > 0 {
				t.Errorf("%s, with %g absent: %s", name, absent, describe(all))
			} else {
				t.Logf("%s, with %g absent: %s", name, absent, describe(all))
			}
		}
	}
}
