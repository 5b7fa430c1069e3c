package main

import (
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
)

// rival is a way to name suspects:
//
//	shipped  the cluster's
//	unsaid   the same, with collectors that do not say how often they poll
//	count    any contradiction of a majority, in 5 windows of 30
//	median   the same, where they are far more than the median member's
type rival string

type scorer interface {
	Observe(window int64, lines int, reports []*fdr.Report, rule *fdr.Rule)
	Opinion() suspects.Opinion
}

// scorer names a committee's collectors by their ids. The honest ones poll every
// so many windows. Liars claim whatever hurts: to be fast among slow ones, and slow among fast.
func (r rival) scorer(liars liar.Set, committee placement.Committee, every int) scorer {
	var names []string
	for _, id := range committee.Members {
		names = append(names, strconv.Itoa(int(id)))
	}
	if r == "count" || r == "median" {
		return &counter{names: names, relative: r == "median", past: make([][2]uint32, len(names))}
	}
	s := suspects.NewScorer(0, names)
	for seat, id := range committee.Members {
		switch {
		case r == "unsaid":
		case !liars.Has(id):
			s.Polls[seat] = every
		case every == 1:
			s.Polls[seat] = math.MaxInt16
		}
	}
	return s
}

// counter counts the lines on which a collector contradicts a majority. It ignores silence.
type counter struct {
	names    []string
	relative bool
	past     [][2]uint32 // by seat and in the order of counted, a bit for each window with a departure
}

var counted = [2]suspects.Behaviour{suspects.Flooding, suspects.Hiding}

func (c *counter) Observe(_ int64, lines int, reports []*fdr.Report, rule *fdr.Rule) {
	for behaviour, counts := range contradictions(lines, reports, rule) {
		limit := 0
		if c.relative {
			limit = 3 * slices.Sorted(slices.Values(counts))[rule.Need()-1]
		}
		for seat, count := range counts {
			past := &c.past[seat][behaviour]
			if *past = *past << 1 & (1<<suspects.Span - 1); count > limit {
				*past |= 1
			}
		}
	}
}

// contradictions counts, by seat, the strong entries that a majority passed, and
// the lines passed that a majority found strong.
func contradictions(lines int, reports []*fdr.Report, rule *fdr.Rule) (counts [2][]int) {
	spoken, strong := make([]uint64, lines), make([]uint64, lines)
	var present uint64
	for seat, r := range reports {
		if r == nil {
			continue
		}
		present |= 1 << seat
		for i, line := range r.Lines {
			if spoken[line] |= 1 << seat; r.P[i] >= fdr.Strong {
				strong[line] |= 1 << seat
			}
		}
		for _, line := range r.NoData {
			spoken[line] |= 1 << seat
		}
	}
	counts = [2][]int{make([]int, len(reports)), make([]int, len(reports))}
	for line := range lines {
		sides := [2]uint64{strong[line], present &^ spoken[line]}
		for behaviour, side := range sides {
			for ; side != 0 && bits.OnesCount64(sides[1-behaviour]) >= rule.Need(); side &= side - 1 {
				counts[behaviour][bits.TrailingZeros64(side)]++
			}
		}
	}
	return counts
}

func (c *counter) Opinion() (opinion suspects.Opinion) {
	for seat, past := range c.past {
		if behaviour := slices.IndexFunc(past[:], func(windows uint32) bool { return bits.OnesCount32(windows) >= 5 }); behaviour >= 0 {
			opinion.Findings = append(opinion.Findings, suspects.Finding{Collector: c.names[seat], Behaviour: counted[behaviour]})
		}
	}
	return opinion
}
