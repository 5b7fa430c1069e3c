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
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// evidence is what the committees so far have said for one claim, and on how many of its lines.
type evidence struct {
	e     fdr.E
	lines int
}

// Rank returns a window's alerts on places, ascending by claim. backed gives each committee's merged places, ascending by key.
// It reads the lines of only those committees that back any.
func Rank(epoch *placement.Epoch, rule *fdr.Rule, backed func(committee int) []fdr.PlaceCandidate) []wire.PlaceAlert {
	inventory, claims := epoch.Inventory, map[wire.PlaceClaim]evidence{}
	for i := range epoch.Committees {
		said := backed(i)
		if len(said) == 0 {
			continue
		}
		for claim, lines := range parts(inventory, epoch.Committees[i].Lines) {
			key := Key(inventory, claim)
			if e, ok := find(said, key); ok {
				claims[claim] = claims[claim].withShare(e, lines, Size(inventory, claim))
			}
			if e, ok := find(said, key.Dead()); ok {
				claims[claim.Dead()] = claims[claim.Dead()].withLeast(e, lines)
			}
		}
	}
	var candidates []fdr.Candidate
	for claim, sum := range claims {
		size := Size(inventory, claim)
		partlyAlive := claim.IsDead() && sum.lines < size
		if size >= fdr.FewestInPlace && !partlyAlive {
			candidates = append(candidates, fdr.Candidate{Line: uint32(claim), E: sum.e.LogE().E()})
		}
	}
	var alerts []wire.PlaceAlert
	for _, c := range rule.Rank(candidates) {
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

// parts counts some lines by port and by node.
func parts(inventory *topology.Inventory, lines []uint32) map[wire.PlaceClaim]int {
	counts := map[wire.PlaceClaim]int{}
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
