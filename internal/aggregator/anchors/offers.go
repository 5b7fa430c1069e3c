package anchors

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// offers has the members' answers to one poll. It keeps its memory for the next, since a pass reads millions of lines.
type offers struct {
	members []offered
	used    int
	line    [][]anchor.Anchor
	seats   []int // of those in line
}

// offered is one member's answer. at is the place in lines of the last one that was looked for.
type offered struct {
	anchor.Unpacker
	lines []anchor.Line
	at    int
	seat  int
}

func (o *offers) reset() { o.used = 0 }

// add takes one more member's answer. A malformed one has no lines.
func (o *offers) add(seat int, pack []byte) {
	if o.used == len(o.members) {
		o.members = append(o.members, offered{})
	}
	m := &o.members[o.used]
	m.lines, _ = m.Unpack(pack)
	m.at, m.seat, o.used = 0, seat, o.used+1
}

// of returns the anchors of each member that has answered about a position. The list holds until
// the next call. It is quickest for positions in ascending order.
func (o *offers) of(position uint32) [][]anchor.Anchor {
	o.line, o.seats = o.line[:0], o.seats[:0]
	for i := range o.members[:o.used] {
		m := &o.members[i]
		if m.at > 0 && m.lines[m.at-1].Number >= position {
			m.at = 0
		}
		for m.at < len(m.lines) && m.lines[m.at].Number < position {
			m.at++
		}
		if m.at < len(m.lines) && m.lines[m.at].Number == position {
			o.line, o.seats = append(o.line, m.lines[m.at].Anchors), append(o.seats, m.seat)
		}
	}
	return o.line
}

// beyond returns the seats, as bits, that have offered the line last looked for a series which some anchors lack.
func (o *offers) beyond(agreed []anchor.Anchor) (seats uint64) {
	lacking := func(a anchor.Anchor) bool {
		_, found := slices.BinarySearchFunc(agreed, a.Key, anchor.Anchor.Compare)
		return !found
	}
	for i, offer := range o.line {
		if slices.ContainsFunc(offer, lacking) {
			seats |= 1 << o.seats[i]
		}
	}
	return seats
}
