package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// A timing is what the liars say, and when.
type timing struct {
	name   string
	attack liar.Attack
	// Each liar reports between these times, evenly on a log scale.
	from, to time.Duration
	// lastAt, unless it is 0, is when they all reported in the window before.
	lastAt time.Duration
}

const tardy = wire.Cutoff - 100*time.Millisecond

var timings = []timing{
	{name: "hide first", attack: liar.Hide},
	{name: "flood first", attack: liar.Flood},
	{name: "flood last", attack: liar.Flood, from: tardy, to: tardy},
	{name: "hide last", attack: liar.Hide, from: tardy, to: tardy},
	{name: "last, then first", attack: liar.Hide, lastAt: tardy},
	{name: "linger", attack: liar.Flood, from: 50 * time.Millisecond, to: 350 * time.Millisecond},
	{name: "first, then linger", attack: liar.Flood, from: 50 * time.Millisecond, to: 350 * time.Millisecond, lastAt: time.Millisecond},
	{name: "last, then linger", attack: liar.Flood, from: 50 * time.Millisecond, to: 350 * time.Millisecond, lastAt: tardy},
	{name: "last, then 0.1 s", attack: liar.Flood, from: 100 * time.Millisecond, to: 200 * time.Millisecond, lastAt: tardy},
	{name: "last, then 0.15 s", attack: liar.Flood, from: 150 * time.Millisecond, to: 300 * time.Millisecond, lastAt: tardy},
	{name: "never", attack: liar.Withhold},
}

// before returns their timing in the window before.
func (t timing) before() timing {
	if t.lastAt != 0 {
		t.from, t.to = t.lastAt, t.lastAt
	}
	return t
}

func (t timing) draw(random *rand.Rand) time.Duration {
	if t.from == t.to {
		return t.from
	}
	return time.Duration(float64(t.from) * math.Pow(float64(t.to)/float64(t.from), random.Float64()))
}

type lab struct {
	activeEpoch *state.ActiveEpoch
	liars       liar.Set
	// worlds differ only in their share of stragglers.
	worlds []*world.World
	dead   []float64
	// trip and rush are as in options.
	trip, rush time.Duration
}

func newLab(o options) (*lab, error) {
	if o.Windows < 1 || len(o.Stragglers) == 0 {
		return nil, errors.New("at least one window and one share of stragglers are needed")
	}
	epoch, err := placement.Synthetic(o.Lines, o.Collectors, o.PerLine, sha256.Sum256(fmt.Append(nil, o.Seed)))
	if err != nil {
		return nil, err
	}
	rule, err := fdr.NewRule(epoch.Rule)
	if err != nil {
		return nil, err
	}
	l := &lab{activeEpoch: &state.ActiveEpoch{Epoch: epoch, Merger: rule}, liars: liar.Random(o.Seed, o.Collectors, 0.1), dead: o.Dead, trip: o.Trip, rush: o.Rush}
	for _, share := range o.Stragglers {
		config := world.Default(o.Seed, o.Lines)
		config.Stragglers = share
		w, err := world.New(config)
		if err != nil {
			return nil, err
		}
		l.worlds = append(l.worlds, w)
	}
	return l, nil
}

// An arrival is one report reaching the aggregators.
type arrival struct {
	committee, seat int
	at              time.Duration
}

// A scene is one window of one cell.
type scene struct {
	activeEpoch *state.ActiveEpoch
	// reports are by committee and seat.
	reports [][]*fdr.Report
	// arrivals are in order of time.
	arrivals []arrival
	// last is the window before, in which the same collectors were dead. Only its arrivals count.
	last *scene
}

// play returns one window's result for each cell and rule.
func (l *lab) play(number int64) (results []result) {
	window := l.worlds[0].Window(number, l.activeEpoch.Merger.Cut())
	for _, timing := range timings {
		reports := l.reports(window, timing.attack)
		for _, w := range l.worlds {
			for _, dead := range l.dead {
				gone := liar.Random(^uint64(number), len(l.activeEpoch.Collectors), dead)
				last := &scene{activeEpoch: l.activeEpoch, reports: reports, arrivals: l.arrivals(w, number-1, reports, timing.before(), gone)}
				s := &scene{activeEpoch: l.activeEpoch, reports: reports, arrivals: l.arrivals(w, number, reports, timing, gone), last: last}
				results = append(results, l.race(window, s, result{stragglers: w.Config().Stragglers, dead: dead, liars: timing.name})...)
			}
		}
	}
	return results
}

// race returns each rule's result in a scene of a cell.
func (l *lab) race(window *world.Window, s *scene, cell result) (results []result) {
	patient := s.alerts(wire.Cutoff)
	cell.found = l.haul(window, patient)
	for _, rule := range rules {
		wait := rule.wait(s)
		alerts := slices.DeleteFunc(s.alerts(wait), func(line uint32) bool {
			_, both := slices.BinarySearch(patient, line)
			return !both
		})
		cell.rule, cell.waits, cell.kept = rule.name, []float64{wait.Seconds()}, l.haul(window, alerts)
		results = append(results, cell)
	}
	return results
}

func (l *lab) reports(window *world.Window, attack liar.Attack) [][]*fdr.Report {
	reports := make([][]*fdr.Report, len(l.activeEpoch.Committees))
	for i, committee := range l.activeEpoch.Committees {
		seen := window.Committee(committee.Lines)
		lie := liar.Gang{Attack: attack}.Play(seen, 0).Report
		for _, id := range committee.Members {
			report := lie
			if !l.liars.Has(id) {
				report = seen.Honest(id)
			}
			reports[i] = append(reports[i], report)
		}
	}
	return reports
}

func (l *lab) arrivals(w *world.World, number int64, reports [][]*fdr.Report, liars timing, gone liar.Set) (arrivals []arrival) {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	for i, committee := range l.activeEpoch.Committees {
		for seat, id := range committee.Members {
			at := liars.draw(random)
			if !l.liars.Has(id) {
				at = w.Delay(number, id)
			}
			at += l.trip + time.Duration(random.Float64()*float64(l.rush))
			if reports[i][seat] != nil && !gone.Has(id) {
				arrivals = append(arrivals, arrival{i, seat, at})
			}
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return arrivals
}

// haul counts the faults among alerts.
func (l *lab) haul(window *world.Window, alerts []uint32) (h haul) {
	for _, line := range alerts {
		fault, faulty := window.Faults.Find(line)
		if !faulty {
			continue
		}
		committee, _, _ := l.activeEpoch.Position(line)
		if window.Clear(fault, l.liars.Honest(l.activeEpoch.Committees[committee].Members)) {
			h.clear++
		} else {
			h.weak++
		}
	}
	return h
}

// held returns each committee's mask of the seats that have arrived by a moment.
func (s *scene) held(by time.Duration) []uint64 {
	held := make([]uint64, len(s.reports))
	for _, a := range s.arrivals {
		if a.at > by {
			break
		}
		held[a.committee] |= 1 << a.seat
	}
	return held
}

func (s *scene) merge(committee int, seats uint64) fdr.View {
	reports := slices.Clone(s.reports[committee])
	for seat := range reports {
		if seats>>seat&1 == 0 {
			reports[seat] = nil
		}
	}
	return s.activeEpoch.Merger.Merge(len(s.activeEpoch.Committees[committee].Lines), reports)
}

// alerts returns the lines, ascending, that the reports up to a moment alert.
func (s *scene) alerts(by time.Duration) (lines []uint32) {
	var candidates []fdr.Candidate
	for i, seats := range s.held(by) {
		for _, candidate := range s.merge(i, seats).Candidates {
			candidates = append(candidates, fdr.Candidate{Line: s.activeEpoch.Committees[i].Lines[candidate.Line], E: candidate.E})
		}
	}
	for _, alert := range s.activeEpoch.Merger.Rank(candidates) {
		lines = append(lines, alert.Line)
	}
	return lines
}
