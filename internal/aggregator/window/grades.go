package window

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/cores"
)

// gradedFrom is how many alerts a set has when their strengths are rounded down to a few grades. A byte for each would then keep 40 readers waiting for about 10 ms.
const gradedFrom = 1 << 17

// grades returns the strengths to which a large set's are rounded down. counts has the levels of its alerts, from least on.
//
// Each decision that goes by a strength keeps its outcome, since a grade begins at each of their thresholds.
// And the set still passes the rule's test on the strengths that readers get, so they can repeat that.
func (t *tally) grades(counts *fdr.Histogram, least fdr.LogE, alerts int) []wire.Strength {
	rule, strength := t.activeEpoch.Merger, strengths()
	_, fewBackers := placement.BarelyClear(rule)
	ample, clear := wire.StrengthOf(rule.Ample(alerts).Float())+1, t.clearStrength()
	middle := ample
	if strength[least] >= ample { // No alert needs that grade, so it can tell the stronger from the weaker.
		middle = strength[least]/2 + clear/2
	}
	starts := []wire.Strength{middle, incident.DefaultPolicy().Decisive(rule, t.head.Schedule.Window), clear, wire.StrengthOf(fewBackers.Float()) + 1}
	grades, ties := grade(counts, least, func(s wire.Strength) bool { return slices.Contains(starts, s) })
	if rule.Admit(ties) < len(ties) { // Its weakest alerts only just pass.
		grades, _ = grade(counts, least, func(s wire.Strength) bool { return s < ample || slices.Contains(starts, s) })
	}
	return grades
}

// grade splits some alerts at the strengths that start a grade. It returns the weakest of each part, and the parts as ties, strongest first.
func grade(counts *fdr.Histogram, least fdr.LogE, starts func(wire.Strength) bool) (grades []wire.Strength, ties []fdr.Tie) {
	strength, begins := strengths(), true
	for level := least; level < fdr.LogEs; level++ {
		if level > least && strength[level] != strength[level-1] && starts(strength[level]) {
			begins = true
		}
		if counts[level] == 0 {
			continue
		}
		if begins {
			grades, ties, begins = append(grades, strength[level]), append(ties, fdr.Tie{E: level.E()}), false
		}
		ties[len(ties)-1].Lines += uint64(counts[level])
	}
	slices.Reverse(ties)
	return grades, ties
}

// noteGraded takes a storm's committed set. Later views may not raise an alert beyond the strength that readers were given, so it is enough to count each grade.
func (t *tally) noteGraded(set *wire.AlertList) {
	t.graded = map[wire.Strength]int{}
	for strength, lines := range set.Counts() {
		if lines > 0 {
			t.graded[wire.Strength(strength)] = lines
		}
	}
}

// gradedSet encodes the candidates from a level on, and returns their lines too. Each core takes a stretch of the board's lines.
func (t *tally) gradedSet(least fdr.LogE, grades []wire.Strength) (packed []byte, alerted lineset.Bitmap) {
	var marks gradeMarks
	for level := least; level < fdr.LogEs; level++ {
		grade, begins := slices.BinarySearch(grades, strengths()[level])
		if !begins {
			grade--
		}
		marks[level] = markOfAlert | uint16(byte(grade))
	}
	byLine := t.board.byLine
	alerted = lineset.NewBitmap(len(byLine))
	indexes, stretches := make([]byte, len(byLine)), make([][]byte, cores.Count())
	var workers sync.WaitGroup
	for i := range stretches {
		from, to := i*len(alerted)/len(stretches), (i+1)*len(alerted)/len(stretches)
		workers.Go(func() { stretches[i] = marks.sift(byLine[64*from:64*to], alerted[from:to], indexes[64*from:]) })
	}
	workers.Wait()
	indexes = stretches[0]
	for _, stretch := range stretches[1:] {
		indexes = append(indexes, stretch...) // That only closes a gap.
	}
	return wire.AppendGraded(nil, alerted.AppendPacked(nil), indexes, grades), alerted
}

// gradeMarks has 0 for each level that does not alert, and otherwise markOfAlert and its grade's index. Every index fits, so none is checked.
type gradeMarks [1 << 16]uint16

const markOfAlert = 1 << 8

// sift notes which of some lines alert, and returns their grades' indexes, at the start of some room. The lines come in whole words of 64.
func (marks *gradeMarks) sift(levels []fdr.LogE, alerted lineset.Bitmap, room []byte) (indexes []byte) {
	kept := 0
	for at := range alerted {
		some, out := (*[64]fdr.LogE)(levels[64*at:]), (*[64]byte)(room[kept:])
		if *some == [64]fdr.LogE{} {
			continue
		}
		var word, n uint64
		for _, level := range some { // A branch would be mispredicted.
			mark := uint64(marks[level])
			out[n%64] = byte(mark)
			n += mark / markOfAlert
			word = word>>1 | mark/markOfAlert<<63
		}
		alerted[at], kept = word, kept+int(n)
	}
	return room[:kept]
}
