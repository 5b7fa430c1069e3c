package window

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// weather says what a committee's view is like: so many of its lines are candidates, between two e-values.
type weather struct{ share, weakest, strongest float64 }

func randomWeather(random *rand.Rand, rule *fdr.Rule) weather {
	least, most, clear := 1/rule.Params().Alpha(), rule.Calibrate(fdr.Strong).Float(), rule.Clear().Float()
	w := weather{share: []float64{0.002, 0.3, 0.9, 1, 1}[random.IntN(5)]}
	w.weakest = []float64{least, least, 5 * least, 1e3, 1e5, clear * 0.9, most}[random.IntN(7)]
	w.strongest = max(w.weakest, []float64{3 * least, 30 * least, 1e6, clear * 1.1, most, most}[random.IntN(6)])
	return w
}

func (w weather) view(random *rand.Rand, lines int) (v fdr.View) {
	e := func(value float64) fdr.E { return fdr.E(value * float64(fdr.One)).LogE().E() }
	span, troubled := math.Log(w.strongest/w.weakest), random.IntN(2) == 0
	for position := range uint32(lines) {
		value := w.weakest
		if random.Float64() < w.share {
			value *= math.Exp(span * random.Float64())
			v.Candidates = append(v.Candidates, fdr.Candidate{Line: position, E: e(value)})
		}
		if !troubled || random.IntN(20) > 0 {
			continue
		}
		if random.IntN(2) == 0 {
			v.Possible = append(v.Possible, fdr.Candidate{Line: position, E: e(value * (1 + 3*random.Float64()))})
		}
		for _, list := range []*[]uint32{&v.Undecided, &v.Contested, &v.BarelyContested} {
			if random.IntN(8) == 0 {
				*list = append(*list, position)
			}
		}
	}
	if random.IntN(2) == 0 {
		v.Contested, v.BarelyContested = v.Undecided, v.Undecided
	}
	return v
}

// plainSet ranks views that were never packed, a line at a time. It takes only the choice of grades from the tally.
func plainSet(t *tally, views []*fdr.View) (set rankedSet) {
	epoch, rule := t.activeEpoch, t.activeEpoch.Merger
	var candidates []fdr.Candidate
	var counts fdr.Histogram
	for i, v := range views {
		for _, c := range cmp.Or(v, new(fdr.View)).Candidates {
			candidates = append(candidates, fdr.Candidate{Line: epoch.Committees[i].Lines[c.Line], E: c.E})
			counts[c.E.LogE()]++
		}
	}
	var alerts []wire.Alert
	var lines []uint32
	for _, c := range rule.Rank(candidates) {
		alerts, lines = append(alerts, wire.Alert{Line: c.Line, E: wire.StrengthOf(c.E.Float())}), append(lines, c.Line)
	}
	set.Packed, set.Alerts = wire.AppendAlerts(nil, alerts), len(alerts)
	if len(alerts) >= gradedFrom {
		least, _ := rule.Threshold(&counts)
		grades, indexes := t.grades(&counts, least, len(alerts)), make([]byte, len(alerts))
		for i, alert := range alerts {
			for _, grade := range grades[1:] {
				if alert.E >= grade {
					indexes[i]++
				}
			}
		}
		set.Packed = wire.AppendGraded(nil, lineset.AppendPacked(nil, lines), indexes, grades)
	}
	plainRest(t, views, linesOf(alerts, epoch.Inventory.Len()), &set)
	return set
}

// plainRest names the lines that neither alert nor pass.
func plainRest(t *tally, views []*fdr.View, alerted lineset.Bitmap, set *rankedSet) {
	size := t.activeEpoch.Inventory.Len()
	blind, undecided, highest := lineset.NewBitmap(size), lineset.NewBitmap(size), make([]fdr.LogE, size)
	var unknown int
	var strongestGain fdr.LogE
	for i, v := range views {
		lines, heldUp := t.activeEpoch.Committees[i].Lines, t.committees[i].heldUp()
		if v == nil {
			blind.Add(lines...)
			undecided.Add(lines...)
			unknown += len(lines)
			continue
		}
		reachable := slices.Clone(v.Candidates)
		if heldUp {
			reachable = append(reachable, v.Possible...)
		}
		for _, position := range v.Undecided {
			if !alerted.Has(lines[position]) {
				undecided.Add(lines[position])
			}
			if heldUp {
				reachable = append(reachable, fdr.Candidate{Line: position, E: math.MaxUint64})
			}
		}
		for _, c := range reachable {
			if line := lines[c.Line]; !alerted.Has(line) {
				highest[line] = max(highest[line], c.E.LogE())
				if heldUp {
					strongestGain = max(strongestGain, highest[line])
				}
			}
		}
		for _, position := range v.Contested {
			if line := lines[position]; !alerted.Has(line) && !undecided.Has(line) {
				blind.Add(line)
			}
		}
		for _, position := range v.BarelyContested {
			if !alerted.Has(lines[position]) {
				set.Degraded++
			}
		}
	}
	var counts fdr.Histogram
	for _, level := range highest {
		counts[level]++
	}
	counts[0], set.Degraded = 0, set.Degraded+unknown
	reach := t.activeEpoch.Merger.Reach(&counts, set.Alerts+unknown)
	for id, level := range highest {
		if line := uint32(id); level >= reach && (unknown > 0 || strongestGain >= reach) {
			if !blind.Has(line) && !undecided.Has(line) {
				set.Degraded++
			}
			undecided.Add(line)
		}
	}
	set.Blind, set.Undecided = blind.IDs(), undecided.IDs()
}

func randomHead(random *rand.Rand) *state.Head {
	lines, perLine := gradedFrom+random.IntN(gradedFrom), []int{1, 5, 21}[random.IntN(3)]
	rule := must.Get(fdr.DefaultParams(lines, perLine, []float64{0.01, 0.05, 0.05, 0.4}[random.IntN(4)]))
	deal := placement.NewEpoch
	if random.IntN(2) == 0 {
		deal = placement.NewScatteredEpoch
	}
	epoch := must.Get(deal(topology.SyntheticInventory(lines), placement.SyntheticCollectors(perLine*(10+random.IntN(60))), rule, placement.Key{}))
	schedule := wire.Schedule{Window: []time.Duration{10 * time.Second, time.Minute}[random.IntN(2)]}
	return &state.Head{Setup: state.Setup{Schedule: schedule}, Current: &state.ActiveEpoch{Epoch: epoch, Merger: must.Get(fdr.NewRule(rule))}}
}

// Views are rounded, packed, posted as they come, replaced and taken away. None of that may change a bit of the set.
func TestASetIsThatOfAPlainRankOfUnpackedViews(t *testing.T) {
	var graded, cut int
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 80))
		head := randomHead(random)
		rule, all := head.Current.Merger, allSeats(head.Current)
		leader, views := newTally(head, reports.Key{}, 1), make([]*fdr.View, len(head.Current.Committees))
		usual := randomWeather(random, rule)
		deliver := func(i int, seats uint64) {
			w := usual
			if random.IntN(6) == 0 {
				w = randomWeather(random, rule)
			}
			views[i] = new(w.view(random, len(head.Current.Committees[i].Lines)))
			must.Do(leader.takeView(pack(rule, reports.Pick{Committee: i, Seats: seats}, all, *views[i])))
		}
		for _, i := range random.Perm(len(views)) {
			deliver(i, all>>1|1)
		}
		for round := range 2 { // A failed commit is ranked again.
			for i := range views {
				switch c := &leader.committees[i]; random.IntN(len(views)) {
				case 0, 1, 2:
					if c.merged != all {
						deliver(i, all)
					}
				case 3:
					c.away = all
				case 4:
					*c, views[i] = committee{counted: c.counted}, nil // as recount does
				}
			}
			got, want := leader.rank(), plainSet(leader, views)
			if !bytes.Equal(got.Packed, want.Packed) || got.Alerts != want.Alerts {
				t.Fatalf("seed %d, round %d: %d alerts in %d bytes differ from the plain %d in %d", seed, round, got.Alerts, len(got.Packed), want.Alerts, len(want.Packed))
			}
			if !slices.Equal(got.Blind, want.Blind) || !slices.Equal(got.Undecided, want.Undecided) || got.Degraded != want.Degraded {
				t.Fatalf("seed %d, round %d: %d blind, %d undecided and %d degraded lines differ from the plain %d, %d and %d", seed, round,
					len(got.Blind), len(got.Undecided), got.Degraded, len(want.Blind), len(want.Undecided), want.Degraded)
			}
			if wire.Graded(got.Packed) {
				graded++
			}
			if got.Alerts < leader.board.candidates {
				cut++
			}
		}
	}
	if graded < 10 || cut < 10 {
		t.Errorf("only %d sets were graded, and %d left a candidate out", graded, cut)
	}
}
