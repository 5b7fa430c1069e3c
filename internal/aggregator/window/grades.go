package window

import (
	"encoding/binary"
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

// gradedSet encodes the candidates from a level on, and returns their lines too. Each core takes some of the
// views, and notes their grades in a byte for each line. One pass over those then puts the alerts in order.
func (t *tally) gradedSet(least fdr.LogE, grades []wire.Strength) (packed []byte, alerted lineset.Bitmap) {
	var marks [fdr.LogEs]byte // 0 for no alert, and otherwise one more than the grade
	for level := least; level < fdr.LogEs; level++ {
		above, isGrade := slices.BinarySearch(grades, strengths()[level])
		marks[level] = byte(above)
		if isGrade {
			marks[level]++
		}
	}
	byLine := make([]byte, (t.activeEpoch.Inventory.Len()+63)/64*64)
	var workers sync.WaitGroup
	count := cores.Count()
	for worker := range count {
		workers.Go(func() {
			var positions []uint32
			for i := worker * len(t.committees) / count; i < (worker+1)*len(t.committees)/count; i++ {
				v, lines := t.committees[i].view, t.activeEpoch.Committees[i].Lines
				if v == nil {
					continue
				}
				positions, _, _ = lineset.DecodePacked(positions, v.candidates.positions, len(lines)) // unpack has checked them.
				for j, position := range positions {
					byLine[lines[position]] = marks[v.candidates.level(j)]
				}
			}
		})
	}
	workers.Wait()
	alerted, indexes := squeeze(byLine)
	return wire.AppendGraded(nil, alerted.AppendPacked(nil), indexes, grades), alerted
}

// squeeze returns which of some marks are not 0, and those marks less one, in the same memory. They come in whole words of 64, and are under 128.
func squeeze(marks []byte) (marked lineset.Bitmap, lessOne []byte) {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	marked, kept := lineset.NewBitmap(len(marks)), 0
	for at := 0; at < len(marks); at += 8 {
		eight := binary.LittleEndian.Uint64(marks[at:])
		set := (eight + 127*ones) & tops >> 7 // A one in each byte that is not 0
		marked[at/64] |= set * 0x0102040810204080 >> 56 << (at % 64)
		eight -= set
		if set == ones {
			binary.LittleEndian.PutUint64(marks[kept:], eight)
			kept += 8
			continue
		}
		for ; set != 0; set, eight = set>>8, eight>>8 {
			marks[kept] = byte(eight)
			kept += int(set & 1)
		}
	}
	return marked, marks[:kept]
}
