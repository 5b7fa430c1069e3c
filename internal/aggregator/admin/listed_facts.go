package admin

import (
	"fmt"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
)

// factsPlan is what a whole list of lines does to their facts.
type factsPlan struct {
	edits []facts.Edit
	after *facts.Table
	// changed lists the lines that stay, and get other facts.
	changed []uint32
	risks   []string
}

// planFacts takes the facts that were listed with an inventory, and compares them with the cluster's.
func planFacts(head *state.Head, next *placement.Inventory) (p factsPlan, _ error) {
	listed, before := next.TakeListed(), latest(head).Inventory
	for line := range uint32(max(next.Len(), before.Len())) {
		if !next.Active(line) {
			if before.Active(line) {
				p.edits = append(p.edits, facts.Edit{Line: line, Retire: true})
			}
		} else if patch, differs := head.Facts.PatchTo(listed, line); differs {
			if p.edits = append(p.edits, facts.Edit{Line: line, Patch: patch}); head.Current.Inventory.Active(line) {
				p.changed = append(p.changed, line)
			}
		}
	}
	var err error
	p.after, p.risks, err = tryFacts(head, p.edits)
	return p, err
}

// tryFacts returns the table that some edits would make, and what an operator must accept of it. It reads the whole table.
func tryFacts(head *state.Head, edits []facts.Edit) (_ *facts.Table, risks []string, _ error) {
	if err := head.Facts.Admits(edits); err != nil || len(edits) == 0 {
		return head.Facts, nil, err
	}
	amended, err := head.Facts.Amend(facts.NewIndex(head.Facts), head.NextRevision(), edits)
	lost := 0
	for _, line := range amended.Retargeted {
		if head.Facts.Target(line).Address != (facts.Address{}) && amended.Table.Target(line).Address == (facts.Address{}) {
			lost++
		}
	}
	if lost > 1 && float64(lost) > massRetirement*float64(latest(head).Inventory.Count()) {
		risks = append(risks, fmt.Sprintf("it takes away the addresses of %d lines, which collectors then cannot probe", lost))
	}
	return amended.Table, risks, err
}
