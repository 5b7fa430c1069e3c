package handover

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Each owner of a committee goes round its healthy lines, and stores the [state.Reserve] of those that have changed.
// The owners start a third of the way apart. A member is asked any other question first.
const (
	// An aggregator opens so many polls in a window, each about so many lines. They bound what a large fleet's reserves cost.
	reservePolls, reserveLines = 8, 64
	// A round takes at least reserveRound windows, or hastyRound while its collectors cannot vouch for most of its lines.
	reserveRound, hastyRound = 32, 4
)

// A round is how far one aggregator has come with a committee.
type round struct {
	next int   // the position to start from
	due  int64 // the first window in which to ask again
}

// openReserves starts at a random committee, since a large fleet has more that are due than can be asked.
func (x *Exchange) openReserves(head *state.Head) {
	committees := head.Current.Committees
	opened, first := 0, rand.IntN(max(1, len(committees)))
	for i := 0; i < len(committees) && opened < reservePolls; i++ {
		c := (first + i) % len(committees)
		lines, r := committees[c].Lines, x.rounds[c]
		if len(lines) == 0 || r != nil && head.Last < r.due && r.due <= head.Last+reserveRound {
			continue
		}
		rank := slices.Index(head.Owners(c), x.ID)
		if rank < 0 || rank >= wire.Owners {
			continue
		}
		if r == nil { // The time moves the start, so that restarts keep no line out.
			r = &round{next: rank*len(lines)/wire.Owners + int(head.Last)}
			x.rounds[c] = r
		}
		var asked []uint32
		for step := 0; step < len(lines) && len(asked) < reserveLines; step++ {
			if position := (r.next + step) % len(lines); !head.Faults.Unwell().Has(lines[position]) {
				asked = append(asked, uint32(position))
			}
		}
		if x.ask(head, c, asked, forReserve) {
			opened++
		}
	}
}

// closeReserves ends the polls to which no more answers will come. It waits for all, or liars could answer first, and spoil the result.
func (x *Exchange) closeReserves(head *state.Head) *state.KeepReserves {
	command := &state.KeepReserves{Revision: head.Revision, Lines: map[uint32]state.Reserve{}}
	for c, p := range x.snapshot(true) {
		if p.open(head) {
			continue
		}
		if x.end(topic{c, true}); p.head.Revision != head.Revision {
			continue
		}
		committee := p.head.Current.Committees[c]
		lines, majority := committee.Lines, p.head.Current.Merger.Need()
		// An answer may be cut short to fit its frame, so the round goes on from the last line that a majority gave.
		last, known := p.question.Asked[len(p.question.Asked)-1], 0
		for _, position := range p.question.Asked {
			answers, _ := p.said(p.head, c, position)
			if len(answers) < majority {
				continue
			}
			last, known = position, known+1
			kept, ok := x.reserve(head, p.head.Current, lines[position])
			fresh := state.Reserve{Expected: agreeOnReserve(answers, majority, len(answers) == len(p.answers), kept.Baselines), Members: checksum(committee.Members)}
			fresh.Worked = stillWorked(fresh.Worked, kept.Worked, answers, majority)
			bySeat, excluded := make([]wire.Expected, len(p.answers)), p.head.Excluded(p.head.Current, c)
			for seat, said := range p.answers {
				if measuresAlike(said[position], fresh.Expected) {
					fresh.Seats |= 1 << seat
				}
				if excluded>>seat&1 == 0 {
					bySeat[seat] = said[position]
				}
			}
			if !fresh.Complete {
				fresh.Apart = levelsApart(fresh.Expected, bySeat, majority)
			}
			old := kept.Window > 0 && head.Last-kept.Window > int64(state.ReserveRenewal/head.Schedule.Window)
			if ok && len(fresh.Baselines) > 0 && (old || kept.Members != fresh.Members || fresh.Seats&^kept.Seats != 0 || !sameReserve(kept.Expected, fresh.Expected) || !sameApart(kept.Apart, fresh.Apart)) {
				command.Lines[lines[position]] = fresh
			}
		}
		windows := reserveRound
		if 2*known <= len(p.question.Asked) {
			windows = hastyRound
		}
		x.rounds[c] = &round{next: int(last) + 1, due: p.head.Last + int64(windows*reserveLines/max(reserveLines, len(lines)))}
	}
	return command
}

// agreeOnReserve is agree for a reserve, in which each metric stands by itself. One on which the members
// do not agree is only named, unless those who gave no answer may be why: then it stays as it was.
func agreeOnReserve(answers []wire.Expected, majority int, everyone bool, before []wire.Baseline) wire.Expected {
	offered := make([][]wire.Baseline, len(answers))
	for i, answer := range answers {
		offered[i] = answer.Baselines
	}
	whole := agree(answers, majority)
	result := wire.Expected{Complete: whole.Complete, Worked: whole.Worked}
	byMetric, kept := fdr.ByName(offered, func(b wire.Baseline) string { return b.Metric }), map[string]wire.Baseline{}
	for _, b := range before {
		if len(answers)-len(byMetric[b.Metric]) < majority {
			kept[b.Metric] = b
		}
	}
	for metric, all := range byMetric {
		if len(all) < majority {
			continue
		}
		levels := slices.DeleteFunc(slices.Clone(all), func(b wire.Baseline) bool { return b.Unknown })
		needsNone := len(all)-len(levels) >= majority
		b, agreed := agreedLevel(levels, majority)
		old, had := kept[metric]
		switch {
		case agreed && (everyone || !had || !thinned(b, old, levels, majority)):
		case had && !everyone && !needsNone:
			b = old
		case b.Valid() && !needsNone: // Its level can still show a newcomer how far away that is.
			b = wire.Baseline{Metric: metric, Unknown: true, Usual: b.Usual, Now: b.Usual, Noise: b.Noise, Reading: b.Reading}
		default:
			b = wire.Baseline{Metric: metric, Unknown: true}
		}
		result.Complete = result.Complete && (!b.Unknown || needsNone)
		stopped := count(all, func(b wire.Baseline) bool { return b.Stopped })
		b.Stopped = len(all)-stopped < majority && (!had || old.Stopped || everyone || stopped >= majority)
		kept[metric] = b
	}
	for _, metric := range slices.Sorted(maps.Keys(kept)) {
		result.Baselines = append(result.Baselines, kept[metric])
	}
	return result
}

// thinned reports whether a fresh level lacks something that the kept one has, and that no majority of the answers lack.
func thinned(fresh, kept wire.Baseline, answers []wire.Baseline, majority int) bool {
	lost := func(lacks func(wire.Baseline) bool) bool {
		return lacks(fresh) && !lacks(kept) && count(answers, lacks) < majority
	}
	return lost(func(b wire.Baseline) bool { return b.Rate == 0 }) || lost(func(b wire.Baseline) bool { return b.Beat == 0 }) ||
		lost(func(b wire.Baseline) bool { return b.Reading == "" })
}

// stillWorked adds, to the probes and links that a majority say have worked, the earlier ones that no majority denies.
func stillWorked(agreed, before []string, answers []wire.Expected, majority int) []string {
	votes := map[string]int{}
	for _, answer := range answers {
		vote(votes, answer.Worked)
	}
	before = slices.DeleteFunc(slices.Clone(before), func(metric string) bool { return len(answers)-votes[metric] >= majority })
	return union(agreed, before)
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// agreedLevel is middle for healthy levels. A majority must also agree on how far the line drifts, which could hide any fault.
func agreedLevel(levels []wire.Baseline, majority int) (b wire.Baseline, agreed bool) {
	if len(levels) < majority {
		return b, false
	}
	b, agreed = middle(levels, majority)
	var below, above float64
	b.Below, below = fdr.Median(levels, majority, func(b wire.Baseline) float64 { return b.Below })
	b.Above, above = fdr.Median(levels, majority, func(b wire.Baseline) float64 { return b.Above })
	b.Since, _ = fdr.Median(levels, majority, func(b wire.Baseline) float64 { return b.Since })
	b.Now, b.Evidence, b.Alerting = b.Usual, 0, false
	return b, agreed && b.Valid() && below <= 2*b.Noise+b.Below/2 && above <= 2*b.Noise+b.Above/2
}

func count(baselines []wire.Baseline, is func(wire.Baseline) bool) (n int) {
	for _, b := range baselines {
		if is(b) {
			n++
		}
	}
	return n
}

// measuresAlike reports whether a member's answer has each level of a reserve, and each probe that has worked.
func measuresAlike(answer, reserve wire.Expected) bool {
	unreached := slices.ContainsFunc(reserve.Worked, func(metric string) bool { return !slices.Contains(answer.Worked, metric) })
	return answer.Complete && !unreached && !slices.ContainsFunc(reserve.Baselines, func(b wire.Baseline) bool {
		return !b.Unknown && !slices.ContainsFunc(answer.Baselines, func(own wire.Baseline) bool {
			return own.Metric == b.Metric && math.Abs(own.Usual-b.Usual) <= near(b)
		})
	})
}

// near returns how far two levels of a metric may be apart and still count as one.
func near(b wire.Baseline) float64 { return 2 * max(b.Noise, levelShare*math.Abs(b.Usual)) }

func checksum(members []uint32) uint32 {
	encoded, _ := binary.Append(nil, binary.BigEndian, members) // It fails only on other types.
	return crc32.ChecksumIEEE(encoded)
}

// sameReserve reports whether one is near enough to another to spare a commit. A level may move within its range.
func sameReserve(kept, fresh wire.Expected) bool {
	return kept.Complete == fresh.Complete && slices.Equal(kept.Worked, fresh.Worked) && slices.EqualFunc(kept.Baselines, fresh.Baselines, sameLevel)
}

func sameLevel(a, b wire.Baseline) bool {
	return a.Metric == b.Metric && a.Reading == b.Reading && a.Unknown == b.Unknown && a.Stopped == b.Stopped &&
		math.Abs(a.Rate-b.Rate) <= rateShare*a.Rate && max(a.Noise, b.Noise) <= 2*min(a.Noise, b.Noise) &&
		max(math.Abs(a.Usual-a.Below-b.Usual+b.Below), math.Abs(a.Usual+a.Above-b.Usual-b.Above)) <= near(a)
}

// reserve reads that of one of an epoch's lines.
func (x *Exchange) reserve(head *state.Head, active *state.ActiveEpoch, line uint32) (_ state.Reserve, ok bool) {
	found, err := x.Store.Reserve(head, active.Inventory.Name(line))
	if err != nil {
		x.Logger.Warn("cannot read baselines", "error", err)
	}
	return found, err == nil
}

// withReserve adds a faulty line's reserve to the little that its committee could hand over. After an evacuation the reserve has no baselines.
func withReserve(expected, reserve wire.Expected) wire.Expected {
	if expected.Blamed = reserve.Blamed; len(reserve.Baselines) == 0 {
		return expected
	}
	expected.Earlier, expected.Complete, expected.Own = true, reserve.Complete, reserve.Own
	later := slices.Concat(expected.Worked, expected.Failing)
	for _, b := range expected.Baselines {
		later = append(later, b.Metric)
	}
	// Series that read alike have one name, until a fault parts them.
	parted := func(metric string) bool {
		return slices.ContainsFunc(later, func(name string) bool { return strings.HasPrefix(name, metric+"{") })
	}
	expected.Worked = union(expected.Worked, slices.DeleteFunc(reserve.Worked, parted))
	for _, b := range reserve.Baselines {
		switch {
		case parted(b.Metric), slices.ContainsFunc(expected.Baselines, func(own wire.Baseline) bool { return own.Metric == b.Metric }):
		case !b.Unknown:
			expected.Baselines = append(expected.Baselines, b)
		case !b.Stopped && !slices.Contains(expected.Failing, b.Metric): // The fault may be past this metric's limit.
			expected.Failing = append(expected.Failing, b.Metric)
		}
	}
	return expected
}
