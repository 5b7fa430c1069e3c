package anchors

import "github.com/quorvet/quorvet/internal/model/anchor"

// offers has the members' answers to one poll. It keeps its memory for the next, since a pass reads millions of lines.
type offers struct {
	members []offered
	used    int
	line    [][]anchor.Anchor
}

// offered is one member's answer. at is the place in lines of the last one that was looked for.
type offered struct {
	anchor.Unpacker
	lines []anchor.Line
	at    int
}

func (o *offers) reset() { o.used = 0 }

// add takes one more member's answer. A malformed one has no lines.
func (o *offers) add(pack []byte) {
	if o.used == len(o.members) {
		o.members = append(o.members, offered{})
	}
	m := &o.members[o.used]
	m.lines, _ = m.Unpack(pack)
	m.at, o.used = 0, o.used+1
}

// of returns the anchors of each member that has answered about a position. The list holds until
// the next call. It is quickest for positions in ascending order.
func (o *offers) of(position uint32) [][]anchor.Anchor {
	o.line = o.line[:0]
	for i := range o.members[:o.used] {
		m := &o.members[i]
		if m.at > 0 && m.lines[m.at-1].Number >= position {
			m.at = 0
		}
		for m.at < len(m.lines) && m.lines[m.at].Number < position {
			m.at++
		}
		if m.at < len(m.lines) && m.lines[m.at].Number == position {
			o.line = append(o.line, m.lines[m.at].Anchors)
		}
	}
	return o.line
}
