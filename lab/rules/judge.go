package main

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/liar"
)

// Scores are tallied by their first eight significant bits, as fdr.Rank
// does, which are the top bits of a float64.
const (
	levelShift = 52 - 7
	firstLevel = 1023 << 7
	levels     = 64 << 7
)

// A judge runs one contender on the windows of a batch.
type judge struct {
	contender
	// The scores of the specimens, with the liars for and against them.
	flooded, backed, hidden []fdr.E

	all, faulty [levels]uint64
	used        [levels / 64]uint64
	ties        []fdr.Tie
	faultsIn    []uint64 // by tie
}

// outcome is one decided window.
type outcome struct{ alerts, found uint64 }

func (o outcome) fdp() float64 { return float64(o.alerts-o.found) / float64(max(o.alerts, 1)) }

func newJudge(c contender, s scene, b batch) *judge {
	return &judge{contender: c, flooded: c.merge(s.reported(b.normals, 0))}
}

// plant sets the pool of faults.
func (j *judge) plant(s scene, pool []specimen) {
	j.hidden, j.backed = j.merge(s.reported(pool, 1)), nil
	if s.liars.allKnowing {
		j.backed = j.merge(s.reported(pool, 0))
	}
}

// decide returns a window's outcome under the liars' best play.
func (j *judge) decide(w window) outcome {
	if j.backed == nil {
		return j.try(w, 0)
	}
	return j.try(w, liar.Worst(w.faultCount, func(backed int) float64 { return j.try(w, backed).fdp() }))
}

// try returns a window's outcome if the liars back so many of its faults.
func (j *judge) try(w window, backed int) outcome {
	for _, c := range w.normals {
		j.add(j.flooded[c.specimen], c.lines, 0)
	}
	left := uint64(backed)
	for _, c := range w.faults {
		up := min(left, c.lines)
		if left -= up; up > 0 {
			j.add(j.backed[c.specimen], up, up)
		}
		j.add(j.hidden[c.specimen], c.lines-up, c.lines-up)
	}
	j.drain()
	var o outcome
	for i, tie := range j.ties[:j.admit(j.ties, w.luck)] {
		o.alerts, o.found = o.alerts+tie.Lines, o.found+j.faultsIn[i]
	}
	return o
}

// add tallies lines, unless their score is too small for any rule to admit.
func (j *judge) add(score fdr.E, lines, faults uint64) {
	if lines == 0 || score < 1/alpha*fdr.One {
		return
	}
	level := math.Float64bits(float64(score))>>levelShift - firstLevel
	j.all[level] += lines
	j.faulty[level] += faults
	j.used[level/64] |= 1 << (level % 64)
}

// drain moves the tally into ties, strongest first.
func (j *judge) drain() {
	j.ties, j.faultsIn = j.ties[:0], j.faultsIn[:0]
	for word := len(j.used) - 1; word >= 0; word-- {
		for j.used[word] != 0 {
			bit := bits.Len64(j.used[word]) - 1
			level := 64*word + bit
			score := math.Float64frombits(uint64(level+firstLevel) << levelShift)
			j.ties = append(j.ties, fdr.Tie{E: fdr.E(score), Lines: j.all[level]})
			j.faultsIn = append(j.faultsIn, j.faulty[level])
			j.all[level], j.faulty[level] = 0, 0
			j.used[word] &^= 1 << bit
		}
	}
}

// play returns the mean FDP of a batch, and the share of its faults found.
func (j *judge) play(b batch) (fdp, recall float64) {
	var found, faults float64
	for _, w := range b.windows {
		o := j.decide(w)
		fdp, found, faults = fdp+o.fdp(), found+float64(o.found), faults+float64(w.faultCount)
	}
	return fdp / float64(len(b.windows)), found / max(faults, 1)
}

// dice returns the random numbers for one purpose in one batch.
func dice(seed uint64, purpose string, batch int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(chance.Key(seed).Named(purpose).At(uint64(batch))), 0))
}
