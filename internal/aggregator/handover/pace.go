package handover

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A pace says how much one aggregator asks of one committee.
type pace struct {
	// every is how many windows pass between questions, and lines how many a question is about. They bound what a storm costs.
	every int64
	lines int
	// A line is asked about once it has been owed baselines for so many windows. Most faults and gaps are over sooner.
	faultyFor, blindFor int
	// Every so many questions, active faults are asked about again, since their lines drift.
	// One that has relapsed, or whose answer was early or incomplete, is asked about in every turn.
	refresh int64
}

// The pace is hurried while a change may be waiting for the answers.
var (
	calm    = pace{every: 32, lines: 16, faultyFor: state.RecoveryWindows, blindFor: state.RecoveryWindows, refresh: wire.Owners}
	hurried = pace{every: 8, lines: 64, faultyFor: 1, blindFor: 4, refresh: wire.Owners}
)

// wanted returns the positions to ask about, the most urgent first. Those that are owed start at a
// random place, so that lines which get no answer do not keep others out. The rest are renewed in order.
func (p pace) wanted(faults *state.ActiveFaults, lines []uint32, turn int64, unfinished func(line uint32) bool) []uint32 {
	var faulty, blind, relapsed, kept []uint32
	unwell := faults.Unwell()
	for position, line := range lines {
		if !unwell.Has(line) {
			continue
		}
		switch owed, active := faults.Owed(line), faults.Has(line); {
		case active && owed >= p.faultyFor:
			faulty = append(faulty, uint32(position))
		case owed >= p.blindFor:
			blind = append(blind, uint32(position))
		case active && owed == 0 && faults.Relapsed(line) && turn%p.refresh != 0:
			relapsed = append(relapsed, uint32(position))
		case active && owed == 0:
			kept = append(kept, uint32(position))
		}
	}
	next := func(positions []uint32, turn int64) []uint32 { return from(positions, turn*int64(p.lines)) }
	if turn%p.refresh == 0 {
		kept = next(kept, turn/p.refresh)
	} else {
		kept = slices.DeleteFunc(next(kept, turn)[:min(len(kept), p.lines)], func(position uint32) bool { return !unfinished(lines[position]) })
	}
	asked := slices.Concat(from(faulty, rand.Int64()), from(blind, rand.Int64()), next(relapsed, turn-turn/p.refresh), kept)
	return asked[:min(len(asked), p.lines)]
}

// from returns some positions in their order, starting at any and going round.
func from(positions []uint32, start int64) []uint32 {
	start %= int64(max(1, len(positions)))
	return slices.Concat(positions[start:], positions[:start])
}

// holds reports whether the log has what is expected of a line already, or near enough to spare a commit.
func (x *Exchange) holds(head *state.Head, line uint32, fresh wire.Expected) bool {
	found, _ := x.Store.Expected(head, []uint32{line}) // After an error it is committed again.
	kept, ok := found[line]
	return ok && kept.Complete == fresh.Complete && kept.Early == fresh.Early &&
		slices.Equal(kept.Worked, fresh.Worked) && slices.Equal(kept.Failing, fresh.Failing) && slices.EqualFunc(kept.Baselines, fresh.Baselines, alike)
}

func alike(a, b wire.Baseline) bool {
	noise := min(a.Noise, b.Noise)
	return a.Metric == b.Metric && a.Reading == b.Reading && a.Alerting == b.Alerting && a.Spare == b.Spare && a.Stopped == b.Stopped &&
		(a.Evidence > 0) == (b.Evidence > 0) &&
		math.Abs(a.Rate-b.Rate) <= rateShare/2*a.Rate && math.Abs(a.Beat-b.Beat) <= rateShare*a.Beat &&
		max(math.Abs(a.Usual-b.Usual), math.Abs(a.Noise-b.Noise), math.Abs(a.Wander-b.Wander)) <= noise/4 && math.Abs(a.Now-b.Now) <= 4*noise
}

// withSecondFault adds an incomplete answer to what the log has of a line. That is worth storing only if a majority
// need a baseline that the log lacks, or else it would go on saying that the line is healthy without one.
func (x *Exchange) withSecondFault(head *state.Head, line uint32, fresh wire.Expected) (_ wire.Expected, worthwhile bool) {
	found, _ := x.Store.Expected(head, []uint32{line})
	kept, ok := found[line]
	lacks := func(all []wire.Baseline, b wire.Baseline) bool {
		return !slices.ContainsFunc(all, func(other wire.Baseline) bool { return other.Metric == b.Metric })
	}
	worthwhile = ok && slices.ContainsFunc(fresh.Baselines, func(b wire.Baseline) bool { return !b.Spare && lacks(kept.Baselines, b) })
	for _, b := range kept.Baselines {
		if lacks(fresh.Baselines, b) {
			fresh.Baselines = append(fresh.Baselines, b)
		}
	}
	fresh.Worked = union(fresh.Worked, kept.Worked)
	return fresh, worthwhile
}
