// Package pooled ranks the evidence that collectors have pooled over whole ports and nodes.
//
// Places are ranked apart from lines, so they change no line's alert. They are ranked by the lines' rule, with the lines' m.
// The proof in package fdr then holds for them, with the same assumptions, if these two things are so:
//
//  1. There are at most m claims. [fdr.FewestInPlace] sees to that. The missing ones count as true nulls with an e-value of 0.
//  2. Each claim's e-value is at most some H that depends on no liar, and whose expectation is at most 1 if the claim is false.
//
// For a place in one committee, H is its honest members' mean, as for a line. A place in several has one part in each:
//
//   - It is not degraded if no part is. So it gets the mean of its parts' values, weighted by their lines.
//     The weights come from the window's inventory, which is fixed before the window closes, and add up to 1.
//   - It is not dead if any part lives. So it gets the least of its parts' values.
//
// A part with no view has 0. A committee has no say about a place in which it has no line.
package pooled

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// evidence is what the committees so far have said for one claim, and on how many of its lines.
type evidence struct {
	e     fdr.E
	lines int
}

// Part is what one committee's view says for a claim, on its own lines of that place.
type Part struct {
	claim wire.PlaceClaim
	lines int32
	e     fdr.E
}

// Parts finds the places that a committee has merged among its lines. They ascend by key. With none, it reads no line.
func Parts(epoch *placement.Epoch, committee int, said []fdr.PlaceCandidate) []Part {
	if len(said) == 0 {
		return nil
	}
	parts := make([]Part, 0, len(said))
	for claim, lines := range countLines(epoch.Inventory, epoch.Committees[committee].Lines) {
		key := Key(epoch.Inventory, claim)
		if e, ok := find(said, key); ok {
			parts = append(parts, Part{claim, int32(lines), e})
		}
		if e, ok := find(said, key.Dead()); ok {
			parts = append(parts, Part{claim.Dead(), int32(lines), e})
		}
	}
	return parts
}

// Rank returns a window's alerts on places, ascending by claim. It takes each committee's Parts.
func Rank(inventory *topology.Inventory, rule *fdr.Rule, committees [][]Part) []wire.PlaceAlert {
	var last wire.PlaceClaim
	for _, parts := range committees {
		for _, part := range parts {
			last = max(last, part.claim)
		}
	}
	claims := lineset.NewBitmap(int(last) + 1) // An outage has hundreds of thousands, for which a map takes ten times as long.
	for _, parts := range committees {
		for _, part := range parts {
			claims.Add(uint32(part.claim))
		}
	}
	index := claims.Positions()
	sums := make([]evidence, index.Len())
	for _, parts := range committees {
		for _, part := range parts {
			sum := &sums[index.Of(uint32(part.claim))]
			if part.claim.IsDead() {
				*sum = sum.withLeast(part.e, int(part.lines))
			} else {
				*sum = sum.withShare(part.e, int(part.lines), Size(inventory, part.claim))
			}
		}
	}
	candidates := make([]fdr.Candidate, 0, len(sums))
	for i, id := range claims.IDs() {
		claim := wire.PlaceClaim(id)
		size := Size(inventory, claim)
		partlyAlive := claim.IsDead() && sums[i].lines < size
		if size >= fdr.FewestInPlace && !partlyAlive {
			candidates = append(candidates, fdr.Candidate{Line: id, E: sums[i].e.LogE().E()})
		}
	}
	ranked := rule.Rank(candidates)
	alerts := slices.Grow([]wire.PlaceAlert(nil), len(ranked))
	for _, c := range ranked {
		alerts = append(alerts, wire.PlaceAlert{Place: wire.PlaceClaim(c.Line), E: wire.StrengthOf(c.E.Float())})
	}
	return alerts
}

// withShare adds a part's value, weighted by its share of the place's lines and rounded down.
func (sum evidence) withShare(e fdr.E, lines, size int) evidence {
	hi, lo := bits.Mul64(uint64(e), uint64(lines))
	share, _ := bits.Div64(hi, lo, uint64(max(size, lines)))
	return evidence{sum.e + fdr.E(share), sum.lines + lines}
}

func (sum evidence) withLeast(e fdr.E, lines int) evidence {
	if sum.lines > 0 {
		e = min(e, sum.e)
	}
	return evidence{e, sum.lines + lines}
}

func find(said []fdr.PlaceCandidate, key fdr.PlaceKey) (fdr.E, bool) {
	at, found := slices.BinarySearchFunc(said, key, func(c fdr.PlaceCandidate, key fdr.PlaceKey) int { return cmp.Compare(c.Key, key) })
	if !found {
		return 0, false
	}
	return said[at].E, true
}

// countLines counts some lines by port and by node.
func countLines(inventory *topology.Inventory, lines []uint32) map[wire.PlaceClaim]int {
	counts := make(map[wire.PlaceClaim]int, len(lines)/32)
	for len(lines) > 0 {
		place, run := inventory.PlaceIndex(lines[0]), 1
		for run < len(lines) && inventory.PlaceIndex(lines[run]) == place {
			run++
		}
		if port, named := inventory.Group(lines[0], topology.Port); named {
			counts[wire.DegradedPort(uint32(port))] += run
		}
		if node, named := inventory.Group(lines[0], topology.Node); named {
			counts[wire.DegradedNode(uint32(node))] += run
		}
		lines = lines[run:]
	}
	return counts
}
