package admin

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// An edit renames a line if it retires that, and adds another whose label former_name names it. The new line gets the facts
// that the old one has by then. A sender that copied them would undo whatever was confirmed since it read them.

// leavingLines has, by name, the ids of the lines that an edit retires.
type leavingLines map[string]uint32

func (p *patch) leaving(lines *topology.Inventory) leavingLines {
	leaving := leavingLines{}
	for _, name := range p.retire {
		if id, issued := lines.Lookup(name); issued && lines.Active(id) {
			leaving[name] = id
		}
	}
	return leaving
}

// renamedBy returns the line that a new one's row renames, if any.
func (l leavingLines) renamedBy(row topology.Row) (old uint32, renames bool) {
	for _, label := range row.Labels {
		if label.Name == facts.FormerNameLabel {
			old, renames = l[label.Value]
		}
	}
	return old, renames
}

// inherit fills in what a row leaves out from the line that it renames, and not from a retired line that once had its name.
// The address follows only as the edit is made, with its claim. But a faulty line's is stated, since it is a risk to hand that on.
func inherit(row topology.Row, head *state.Head, old uint32) topology.Row {
	lines, had := head.Newest().Inventory, head.Facts.Of(old)
	place := row.Placed(lines.Place(old))
	row.Region, row.Node, row.Port = &place.Region, &place.Node, &place.Port
	if row.PingLimit == nil {
		row.PingLimit = &had.PingLimit
	}
	if _, displaced := head.Facts.TakenBy(old); row.Address == nil && head.Faults.Has(old) && !displaced {
		row.Address = &had.Address
	}
	if namesake, issued := lines.Lookup(row.Line); issued {
		for _, shelved := range head.Facts.Shelved(namesake) {
			had.Labels = append(had.Labels, facts.Label{Name: shelved.Name})
		}
	}
	row.Labels = slices.Clip(row.Labels)
	for _, label := range had.Labels {
		if !slices.ContainsFunc(row.Labels, func(l facts.Label) bool { return l.Name == label.Name }) {
			row.Labels = append(row.Labels, label)
		}
	}
	return row
}
