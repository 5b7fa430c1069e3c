package admin

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// identityRisks lists the ways in which an edit may be taking a line that the cluster knows for a new one.
func (e lineEdit) identityRisks(head *state.Head) []string {
	var twins, renamed []string
	for _, line := range e.LinesAdded {
		if twin, found := e.before.NumberTwin(e.after.Name(line)); found {
			twins = append(twins, twin)
		}
	}
	faultyAt := map[facts.Address]uint32{}
	for _, line := range e.LinesRetired {
		if address := head.Facts.Target(line).Address; address != (facts.Address{}) && head.Faults.Has(line) {
			faultyAt[address] = line
		}
	}
	for edit := range e.facts.All {
		if edit.Address == nil || int(edit.Line) < e.before.Len() {
			continue
		}
		if line, faulty := faultyAt[*edit.Address]; faulty {
			renamed = append(renamed, e.before.Name(line))
		}
	}
	return append(riskTo(twins, "it adds names that are these without their first zeros or plus sign, as a spreadsheet saves numbers"),
		riskTo(renamed, "it retires faulty lines and gives their addresses to new ones, so their incidents would end with no repair")...)
}

// riskTo words a risk to some lines, if there are any.
func riskTo(lines []string, what string) []string {
	const shown = 5
	if len(lines) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s: %d, such as %q", what, len(lines), lines[:min(len(lines), shown)])}
}

// undoRisks lists the ways in which an edit made from an export departs from what its author saw. The stamps are by the lines' ids after it.
func (e lineEdit) undoRisks(head *state.Head, stamps *paged.List[topology.Stamp]) []string {
	var undone, mangled []string
	changedSince := func(line uint32) topology.Stamp {
		if stamps.At(line) == 0 {
			return 0
		}
		return stamps.At(line) ^ topology.StampOf(e.before.Name(line), e.before.Place(line), head.Facts.Of(line))
	}
	for edit := range e.facts.All {
		if edit.Retire || !e.before.Active(edit.Line) {
			continue
		}
		changed, address, rest := changedSince(edit.Line), facts.Patch{Address: edit.Address}, facts.Patch{PingLimit: edit.PingLimit, Labels: edit.Labels}
		undoesAddress := changed&topology.StampedAddress != 0 && head.Facts.Differs(edit.Line, address)
		if undoesRest := changed&topology.StampedRest != 0 && head.Facts.Differs(edit.Line, rest); undoesAddress || undoesRest {
			undone = append(undone, e.before.Name(edit.Line))
		}
	}
	for _, line := range e.LinesRewired {
		if changedSince(line)&topology.StampedRest != 0 {
			undone = append(undone, e.before.Name(line))
		}
	}
	for _, line := range e.LinesAdded {
		name, stamp := e.after.Name(line), stamps.At(line)
		if stamp == 0 {
			continue
		}
		if _, retired := e.before.Lookup(name); retired {
			undone = append(undone, name)
		} else if (stamp^topology.StampOf(name, topology.Place{}, facts.Line{}))&topology.StampedName != 0 {
			mangled = append(mangled, name)
		}
	}
	slices.Sort(undone)
	return append(riskTo(slices.Compact(undone), "it overwrites lines that have been edited since the file was exported"),
		riskTo(mangled, "it adds lines whose rows were exported under other names, which a spreadsheet may have changed")...)
}
