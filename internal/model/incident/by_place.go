package incident

import (
	"iter"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A storm has millions of lines, but dozens of them share each place. So what follows from a line's place is worked out once for each.

// worthAList reports whether some lines are enough to pay for a list of all places.
func (t wiring) worthAList(lines lineset.Set) bool { return lines.Len() > t.PlaceCount()/4 }

// counts yields some of a set's lines in order, each with how many lines of its own place it stands for.
// Every place's first line is among them, and the counts add up to the set's size.
func (t wiring) counts(lines lineset.Set) iter.Seq2[uint32, int] {
	return func(yield func(uint32, int) bool) {
		if !t.worthAList(lines) {
			for line := range lines.All() {
				if !yield(line, 1) {
					return
				}
			}
			return
		}
		counts, firsts := t.countByPlace(lines)
		for _, line := range firsts {
			if !yield(line, int(counts[t.PlaceIndex(line)])) {
				return
			}
		}
	}
}

func (t wiring) countByPlace(lines lineset.Set) (counts, firsts []uint32) {
	counts = make([]uint32, t.PlaceCount())
	for line := range lines.All() {
		place := t.PlaceIndex(line)
		if counts[place] == 0 {
			firsts = append(firsts, line)
		}
		counts[place]++
	}
	return counts, firsts
}

// distribute pushes each line of a part to the cluster that its place has, and returns the lines of places that have none.
// It first asks about places in the order of their first lines.
func (t wiring) distribute(source int, p part, clusterOf func(line uint32) *cluster) (others lineset.Set) {
	if t.worthAList(p.Lines) {
		byPlace, first, alike := make([]*cluster, t.PlaceCount()), clusterOf(p.Lines.First()), true
		for line := range t.counts(p.Lines) {
			c := clusterOf(line)
			byPlace[t.PlaceIndex(line)], alike = c, alike && c == first
		}
		switch {
		case alike && first == nil:
			return p.Lines
		case alike:
			first.last, first.parts = source+1, append(first.parts, p)
			return nil
		}
		clusterOf = func(line uint32) *cluster { return byPlace[t.PlaceIndex(line)] }
	}
	for line := range p.Lines.All() {
		if c := clusterOf(line); c != nil {
			c.push(source, p, line)
		} else {
			others.Push(line)
		}
	}
	return others
}
