package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

const errStagesLines = state.Refusal("a change of lines from before the upgrade is still staged: wait for it, or cancel it and apply it again")

// A lineEdit is what a request does to the lines and their facts. The zero value does nothing.
type lineEdit struct {
	before, after *topology.Inventory
	topology.Difference
	facts facts.Batch
	// why is the reason of its epoch, and of any move that it calls for.
	why placement.Change
}

func newLineEdit(before, after *topology.Inventory, edits facts.Batch) lineEdit {
	return lineEdit{before, after, topology.Compare(before, after), edits, placement.Change{What: "lines", WarmUp: DefaultWarmUp}}
}

// on returns the same edit, by name, of an inventory that other edits have changed since. New lines get other ids there.
func (e lineEdit) on(lines *topology.Inventory) (lineEdit, error) {
	if e.before == nil || e.before == lines {
		return e, nil
	}
	editor := topology.NewEditor(lines)
	for _, line := range slices.Concat(e.LinesRewired, e.LinesAdded) {
		if _, err := editor.Add(e.after.Name(line), e.after.Place(line)); err != nil {
			return e, err
		}
	}
	for _, line := range e.LinesRetired {
		if _, _, err := editor.Retire(e.after.Name(line)); err != nil {
			return e, err
		}
	}
	after := editor.Build()
	var puts, retirements facts.Sorter
	for edit := range e.facts.All {
		if !e.before.Active(edit.Line) || !lines.Active(edit.Line) {
			edit.Line, _ = after.Lookup(e.after.Name(edit.Line))
		}
		if edit.Retire {
			retirements.Add(edit)
		} else {
			puts.Add(edit)
		}
	}
	again := newLineEdit(lines, after, append(puts.Batch(), retirements.Batch()...))
	again.why = e.why
	return again, nil
}

// plan returns the epochs that the edit makes of those of the head that it is on.
func (e lineEdit) plan(head *state.Head) (plan state.Plan, err error) {
	if len(e.facts) > 0 {
		plan.Facts = e.facts.Bytes()
	}
	if e.Empty() {
		return plan, nil
	}
	if head.StagesLines() {
		return plan, errStagesLines
	}
	plan.Edited, err = head.Newest().EditedWithPast(head.EpochBefore, e.after, head.NextNumber(), head.FirstEditable(), e.why)
	if staged := head.Staged(); staged != nil && err == nil {
		plan.Staged, err = staged.Following(plan.Edited)
	}
	return plan, err
}

// check refuses an edit that no file could make. It rehearses a move only for a new region, since that takes a look at every line.
func (e lineEdit) check(head *state.Head) error {
	if e.Empty() {
		return nil
	}
	plan, err := e.plan(head)
	if err = cmp.Or(topology.CheckSpelling(e.before, e.after), err); err != nil {
		return err
	}
	firsts := e.firstsInRegion()
	if len(firsts) == 0 || !cmp.Or(plan.Staged, plan.Edited).Regional() {
		return nil
	}
	constraints := placement.Constraints{Excluded: excluded(head)}
	next, err := placement.NewDraft(plan.Edited, plan.Staged).Step(constraints)
	if err == nil {
		_, _, err = next.Finish(constraints.Excluded)
	}
	if err != nil {
		const shown = 5
		return fmt.Errorf("lines %q: %w", firsts[:min(len(firsts), shown)], err)
	}
	return nil
}

// firstsInRegion names one line of each region that had none before the edit.
func (e lineEdit) firstsInRegion() (names []string) {
	served, seen := e.before.ByRegion(), map[string]bool{}
	for _, line := range slices.Concat(e.LinesAdded, e.LinesRewired) {
		if region := e.after.Place(line).Region; served[region] == 0 && !seen[region] {
			names, seen[region] = append(names, e.after.Name(line)), true
		}
	}
	return names
}
