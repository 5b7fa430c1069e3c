package facts

import (
	"bytes"
	"slices"

	"github.com/quorvet/quorvet/internal/support/paged"
)

// partLines is how many lines one step of a settlement covers.
const partLines = 1 << 18

// A Settlement works out who owns each address of a shadow, in bounded steps. To do that after each of a large
// edit's steps would judge the lines behind one gateway, and rewrite their pages, again and again.
//
// It goes through the lines three times: to index them, to judge the claims, and to write the outcomes. Only the last changes
// the table, and it changes no claim. So a settlement is not stored: the first two passes can be made again.
type Settlement struct {
	parts     int
	index     *Index
	standings paged.List[standing]
}

// SettlementSteps returns how many there are for a table with so many line ids.
func SettlementSteps(lines int) int { return 3 * (lines/partLines + 1) }

// NewSettlement returns that of a table, as it is after so many of its steps.
func NewSettlement(t *Table, lines, steps int) *Settlement {
	s := &Settlement{parts: SettlementSteps(lines) / 3, index: emptyIndex(lines)}
	for step := range min(steps, 2*s.parts) {
		s.Step(t, step)
	}
	return s
}

// Index returns the table's, once all the steps are made.
func (s *Settlement) Index() *Index { return s.index }

// Step makes the next step, which has that number.
func (s *Settlement) Step(t *Table, step int) Amendment {
	part := step % s.parts
	from, to := uint32(part*partLines), uint32((part+1)*partLines)
	switch step / s.parts {
	case 0:
		s.index.addLines(t, from, to)
	case 1:
		chains := s.index.first
		s.judge(t, chains[part*len(chains)/s.parts:(part+1)*len(chains)/s.parts])
	default:
		d := newDraft(t)
		for line, r := range t.rowsIn(from, to) {
			if standing := s.standings.At(line); r.competes() && r.standing != standing {
				r.standing = standing
				d.set(line, r)
			}
		}
		return d.pagesWritten()
	}
	return Amendment{Table: t}
}

// judge finds the standings of the lines in some chains. It reads only the rows of those that have the same tag as another.
func (s *Settlement) judge(t *Table, chains []uint32) {
	x, d := s.index, newDraft(t)
	var claims []claim
	var outcomes []outcome
	for some := range slices.Chunk(chains, chainsAtOnce) {
		x.fetch(some)
		for _, first := range some {
			claims, outcomes = x.likelyRivals(claims[:0], t, first), outcomes[:0]
			slices.SortFunc(claims, func(a, b claim) int { return bytes.Compare(a.address[:16], b.address[:16]) })
			for rest := claims; len(rest) > 0; {
				rivals := 1
				for rivals < len(rest) && rest[rivals].address.ip() == rest[0].address.ip() {
					rivals++
				}
				if rivals > 1 {
					outcomes = d.judge(outcomes, rest[:rivals])
				}
				rest = rest[rivals:]
			}
			for _, o := range outcomes {
				s.standings.Set(o.line, o.standing)
			}
		}
	}
}

// likelyRivals appends the claims of a chain's lines whose tags are not unique in it. It gives each the standing of an only owner.
func (x *Index) likelyRivals(claims []claim, t *Table, first uint32) []claim {
	var once, twice [4]uint64
	for link := first; link != 0; link = *x.after(link - 1) {
		tag := *x.tag(link - 1)
		twice[tag/64] |= once[tag/64] & (1 << (tag % 64))
		once[tag/64] |= 1 << (tag % 64)
	}
	for link := first; link != 0 && twice != [4]uint64{}; link = *x.after(link - 1) {
		if tag := *x.tag(link - 1); twice[tag/64]>>(tag%64)&1 == 1 {
			r := t.row(link - 1)
			r.standing = standing{}
			claims = append(claims, claim{line: link - 1, row: r})
		}
	}
	return claims
}
