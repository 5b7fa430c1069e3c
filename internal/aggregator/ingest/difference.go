package ingest

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// mostDifferences is how many are worked out for one revision of a committee. Its members nearly all
// hold the same, and one that lies about what it holds must not cause work without end.
const mostDifferences = 4

// answer returns the frame that answers a KindFetch: a difference if one can be had, or else the whole assignment.
func (a *assignments) answer(c caller, fetch []byte) ([]byte, error) {
	held, err := wire.DecodeHeld(fetch)
	if err != nil || !c.follows(held) {
		return a.frame(c)
	}
	a.mu.Lock()
	shared := a.shared(c)
	build := shared.differences[held]
	if build == nil && len(shared.differences) < mostDifferences {
		build = a.once(c.query(fetch), wire.KindDifference, func() ([]byte, error) { return wire.EncodeDifference(c.difference(held)) })
		shared.differences[held] = build
	}
	a.mu.Unlock()
	if build == nil {
		return a.frame(c)
	}
	return build()
}

// follows reports whether the caller's assignment is later than a held one, and has a list that derives from it.
func (c caller) follows(held wire.Held) bool {
	_, present := c.origin(c.head.Current, held)
	_, coming := c.origin(c.head.Next, held)
	return (present || coming) && held.Revision < c.head.RevisionsOf(c.id).Latest()
}

// origin finds the held duty from which only remembered edits lead to the caller's duty in an epoch.
func (c caller) origin(active *state.ActiveEpoch, held wire.Held) (_ wire.HeldDuty, found bool) {
	if committee := c.committee(active); committee >= 0 {
		for _, duty := range held.Duties {
			if _, known := active.EditsSince(committee, duty.Epoch); known {
				return duty, true
			}
		}
	}
	return wire.HeldDuty{}, false
}

// difference takes its digests from the whole assignment, so that a collector accepts nothing else.
func (c caller) difference(held wire.Held) *wire.Difference {
	d := &wire.Difference{Rest: *c.assignment()}
	for i, active := range []*state.ActiveEpoch{c.head.Current, c.head.Next} {
		if was, found := c.origin(active, held); found {
			d.Changes[i] = c.abridge(d.Rest.Duties()[i], active, was, held)
		}
	}
	return d
}

// abridge takes the lists out of a duty, and returns how to make them from those that are held.
func (c caller) abridge(duty *wire.Duty, active *state.ActiveEpoch, was wire.HeldDuty, held wire.Held) *wire.ListChange {
	change := &wire.ListChange{Was: was.Epoch, Amended: map[int]wire.LineFacts{}, Names: duty.NamesDigest(), Facts: duty.FactsDigest()}
	committee := c.committee(active)
	lines, kept := active.Committees[committee].Lines, 0
	old, _ := active.LinesAt(committee, was.Epoch)
	for position, line := range old {
		if kept < len(lines) && lines[kept] == line {
			kept++
		} else {
			change.Retired = append(change.Retired, position)
		}
	}
	for _, line := range c.head.Facts.RetargetedSince(held.Revision, lines[:kept]) {
		position, _ := slices.BinarySearch(lines, line)
		change.Amended[position] = c.head.LineFacts(duty.Lines[position], line)
	}
	for i, line := range lines[kept:] {
		change.Added = append(change.Added, c.head.LineFacts(duty.Lines[kept+i], line))
	}
	switch was.Nodes {
	case wire.NodesDigest(duty.Nodes):
		change.KeepsNodes, duty.Nodes = true, nil
	case wire.NodesDigest(active.Inventory.Nodes(lines[:kept])):
		change.KeepsNodes, duty.Nodes = true, active.Inventory.Nodes(lines[kept:])
	}
	switch held.Wirings[slices.Index(held.Duties[:], was)] {
	case 0:
		duty.Wiring = nil
	case wire.WiringDigest(wiring(active.Inventory, old)):
		change.KeepsWiring, duty.Wiring = true, wiring(active.Inventory, lines[kept:])
	}
	duty.Lines, duty.Addresses, duty.AddressesSinceMS, duty.PingLimits = nil, nil, nil, nil
	return change
}
