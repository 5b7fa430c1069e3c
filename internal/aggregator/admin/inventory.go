package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/table"
)

// Puts yields the rows of an edit, or why one cannot be read. There may be millions, so nobody keeps them.
type Puts = iter.Seq2[client.LinePut, error]

// A patch is an edit of the inventory.
type patch struct {
	put                            iter.Seq2[putRow, error]
	retire                         []string
	knownOnly, dryRun, acceptRisks bool
	// newer has the edits that it must go before, if it is a repeat.
	newer state.Newer
	// plan fills in the rest.
	numbers putNumbers
	keys    state.LineKeys
	// inSteps says that it is to be built beside the live table, where its risks to addresses then show.
	inSteps bool
	// renames says that some new line has copied the facts of one that it replaces.
	renames bool
}

func newPatch(request client.InventoryEdit, rows iter.Seq2[putRow, error]) *patch {
	p := &patch{put: rows, knownOnly: request.KnownOnly, dryRun: request.DryRun, acceptRisks: request.AcceptRisks}
	for _, name := range request.Retire {
		p.retire = append(p.retire, table.Tidy(name))
	}
	return p
}

// putNumbers has the number, from 1, of each line's put: by id if an inventory has issued one, and otherwise by name.
type putNumbers struct {
	lines  *topology.Inventory
	byID   paged.List[uint32]
	byName map[string]uint32
	// listed takes the place of byID once the numbers are forgotten.
	listed lineset.Bitmap
}

// forget keeps only which lines are put. A large edit holds that while it is built.
func (n *putNumbers) forget() {
	n.listed = lineset.NewBitmap(n.byID.Len())
	for id, number := range n.byID.All {
		if number != 0 {
			n.listed.Add(id)
		}
	}
	n.byID = paged.List[uint32]{}
}

func (n *putNumbers) has(name string) bool {
	id, issued := n.lines.Lookup(name)
	return issued && n.listed.Has(id) || n.of(name) != 0
}

func (n *putNumbers) of(name string) uint32 {
	if id, issued := n.lines.Lookup(name); issued {
		return n.byID.At(id)
	}
	return n.byName[name]
}

func (n *putNumbers) add(name string, number uint32) error {
	if first := n.of(name); first != 0 {
		return fmt.Errorf("it is %w, first in put %d", topology.ErrDuplicate, first)
	}
	if id, issued := n.lines.Lookup(name); issued {
		n.byID.Set(id, number)
	} else {
		n.byName[name] = number
	}
	return nil
}

// Edit puts and retires lines, all or none. The rows take the place of the request's own.
func (o *Planner) Edit(ctx context.Context, request client.InventoryEdit, rows Puts, mark state.Mark) (client.InventoryResult, error) {
	head := o.store.Head()
	newer, err := o.store.NewerThanFirstTry(ctx) // It has at least those of the head.
	if err != nil {
		return client.InventoryResult{}, err
	}
	p := newPatch(request, o.readAhead(ctx, head, rows))
	p.newer = newer
	lines, result, err := p.plan(head)
	_, refused := errors.AsType[state.Refusal](err)
	switch {
	case refused:
		return client.InventoryResult{}, err
	case err != nil:
		return client.InventoryResult{}, Invalid{err}
	case request.DryRun || len(p.keys) == 0:
		return result, nil
	case len(result.Risks) > 0 && !request.AcceptRisks:
		return result, state.Refusal(strings.Join(result.Risks, "; "))
	}
	if p.renames && head.LargeEdit != nil { // The new line would lack what that gives the old one.
		return client.InventoryResult{}, cmp.Or(o.awaitRelease(ctx, func(h *state.Head) bool { return h.LargeEdit != nil }), errHeld)
	}
	if !p.inSteps { // One in steps is checked as it begins.
		if err := o.spareNewerLeases(ctx, o.store.Head(), lines); err != nil {
			return client.InventoryResult{}, err
		}
	}
	describePatch(ctx, result)
	lines.why.By = mark.By
	keys, revision := p.keys, head.NextRevision()
	p.keys, p.put, p.newer = nil, nil, state.Newer{}
	var done state.Plan
	switch {
	case p.inSteps:
		p.numbers.forget()
		if lines.Empty() && len(lines.facts) == 0 {
			ctx = state.Unrecorded(ctx)
		}
		done, err = o.commitInSteps(ctx, head, intent{lines: lines}, keys.Sorted(), func(built *state.Head) error {
			result.Risks = append(result.Risks, addressRisks(built, built.LargeEdit.Shadow())...)
			if len(result.Risks) > 0 && !request.AcceptRisks {
				return state.Refusal(strings.Join(result.Risks, "; "))
			}
			describePatch(ctx, result)
			return nil
		})
	case !lines.Empty():
		if err = o.awaitRelease(ctx, (*state.Head).HoldsLines); err == nil {
			done, err = o.commit(state.WithEdited(ctx, keys), head, intent{lines: lines})
		}
	case len(lines.facts) > 0:
		err = o.amend(ctx, lines, keys)
	default: // Asking for things as they are overtakes an older request too.
		return result, o.submit(state.WithEdited(ctx, keys), &state.Touch{Topic: new(state.Amend).Kind()}, false)
	}
	if done.Edited != nil {
		result.Epoch, result.FirstWindow = done.Edited.Number, done.Edited.Edit.First
	}
	now := o.store.Head()
	result.Displaced = p.displaced(now.Facts, now.Newest().Inventory, revision)
	return result, err
}

// displaced names the lines that the patch, made at a revision or later, has left without their addresses.
func (p *patch) displaced(known *facts.Table, lines *topology.Inventory, revision uint64) client.Names {
	isPut := func(line uint32) bool { return p.numbers.has(lines.Name(line)) }
	return names(slices.DeleteFunc(known.DisplacedFrom(revision), func(line uint32) bool {
		owner, _ := known.TakenBy(line)
		return !lines.Active(line) || !lines.Active(owner) || !isPut(line) && !isPut(owner)
	}), lines.Name)
}

// plan returns what the patch changes of a head.
func (p *patch) plan(head *state.Head) (lines lineEdit, result client.InventoryResult, err error) {
	before := head.Newest().Inventory
	// Most patches change only facts, and need no other inventory.
	editor, edited := sync.OnceValue(func() *topology.Builder { return topology.NewEditor(before) }), len(p.retire) > 0
	var puts, retirements facts.Sorter
	var stamps paged.List[topology.Stamp]
	var rows uint32
	keys := state.KeyMaker{Adds: !p.knownOnly}
	leaving, live := p.leaving(before), head.Facts.Scanning()
	p.numbers = putNumbers{lines: before, byName: map[string]uint32{}}
	for put, err := range p.put {
		if err != nil {
			return lines, result, err
		}
		rows++
		row := put.Row
		if err := p.numbers.add(row.Line, rows); err != nil {
			return lines, result, putError(rows, put.sent, err)
		}
		var was topology.Place
		id, issued := before.Lookup(row.Line)
		known, former := issued && before.Active(id), id
		old, renames := leaving.renamedBy(row)
		var doubtful state.Aspects
		if known {
			doubtful = p.newer.Trim(&row)
		} else if renames {
			row, p.renames = inherit(row, head, old), true
		}
		stated := row.Address
		named := aspectsOf(row)
		switch {
		case !known && p.newer.CameOrWent(row.Line):
			addName(&result.Unknown, row.Line)
			continue
		case !known && p.knownOnly:
			addName(&result.Unknown, row.Line)
			keys.Keys = keys.Keys.Add(row.Line, state.PassingOver)
			continue
		case known && cmp.Or(row.Region, row.Node, row.Port) == nil: // It stays where it is, wherever that is.
		case issued:
			was = before.Place(id)
		default: // Its id may have been that of a line which 0.4.0 staged, and which was cancelled.
			row.Address = cmp.Or(row.Address, new(facts.Address))
		}
		placed := !known || row.Placed(was) != was
		if edited = edited || placed; placed {
			if id, err = editor().Add(row.Line, row.Placed(was)); err != nil {
				return lines, result, putError(rows, row.Line, err)
			}
		}
		if row.Stamp != 0 {
			stamps.Set(id, row.Stamp)
		}
		claim := state.Carrying(named)
		if known {
			relabelled := row.Labels != nil && live.Differs(id, facts.Patch{Labels: row.Labels})
			claim = state.LineClaim{Sets: named, Firm: when(placed, state.PlaceAspect) | when(relabelled, state.LabelsAspect)}
		}
		if claim.Firm&doubtful != 0 {
			return lines, result, state.MayUndo(row.Line)
		}
		keys.Put(&row, claim)
		differs := live.Differs(id, row.Patch)
		edit := facts.Edit{Line: id, Patch: row.Patch}
		if issued && !known {
			edit.Returns = new(former)
		}
		if renames && !known && !head.Faults.Has(old) {
			edit.Address, edit.Renames = stated, new(old)
		}
		if differs || cmp.Or(edit.Returns, edit.Renames) != nil || head.LargeEdit != nil { // It may differ from that edit, which it must overrule.
			puts.Add(edit)
		}
		if known && (differs || placed) {
			addName(&result.Changed, row.Line)
		}
	}
	for i, name := range p.retire {
		if number := p.numbers.of(name); number != 0 {
			return lines, result, putError(number, name, errors.New("the same edit retires it"))
		}
		if _, known := before.Lookup(name); !known {
			return lines, result, fmt.Errorf("retire %d: there is no line %.200q", i+1, name)
		}
		if p.newer.Listed(name) {
			continue
		}
		keys.Keys = keys.Keys.Add(name, state.Retiring)
		if id, active, twice := editor().Retire(name); active && twice == nil {
			retirements.Add(facts.Retiring(id))
		}
	}
	edits := append(puts.Batch(), retirements.Batch()...)
	if lines = (lineEdit{before: before, after: before, facts: edits}); edited {
		lines = newLineEdit(before, editor().Build(), edits)
	}
	result.Added, result.Retired = names(lines.LinesAdded, lines.after.Name), names(lines.LinesRetired, before.Name)
	result.Returned = lines.returned()
	result.Unchanged, result.NewLabels = int(rows)-result.Unknown.Count-result.Changed.Count-result.Added.Count, head.Facts.NewLabels(edits.All)
	result.Risks = slices.Concat(retirementRisk(len(lines.LinesRetired), before), placeRisk(lines), lines.identityRisks(head), lines.undoRisks(head, &stamps))
	refusedAnyway := len(result.Risks) > 0 && !p.acceptRisks
	p.inSteps = !p.dryRun && !refusedAnyway && (keys.Keys.Len() > state.StepRows || lines.inSteps())
	p.keys = keys.Finish(p.inSteps)
	if err = head.Facts.Admits(edits.All); err == nil && !p.inSteps && (p.dryRun || 100*edits.Cost().Rows > before.Count()) { // Trying them reads the whole table.
		var after *facts.Table
		var risks []string
		after, risks, err = tryFacts(head, edits)
		result.Risks, result.Displaced = append(result.Risks, risks...), p.displaced(after, lines.after, head.NextRevision())
	}
	return lines, result, cmp.Or(err, lines.check(head))
}

// returned names the added lines that had been retired.
func (e lineEdit) returned() (lines client.Names) {
	if noneRetired := e.before.Count() == e.before.Len(); noneRetired {
		return lines
	}
	for _, line := range e.LinesAdded {
		name := e.after.Name(line)
		if _, known := e.before.Lookup(name); known {
			addName(&lines, name)
		}
	}
	return lines
}

func listed(lines []string) client.Names {
	return names(lines, func(name string) string { return name })
}

// describePatch words an edit's event. One that retires lines or takes a risk always has its own.
func describePatch(ctx context.Context, r client.InventoryResult) {
	var done, detail []string
	for i, lines := range []client.Names{r.Added, r.Changed, r.Retired} {
		if verb := [...]string{"added", "changed", "retired"}[i]; lines.Count > 0 {
			done, detail = append(done, fmt.Sprint(lines.Count, " ", verb)), append(detail, verb+" "+strings.Join(lines.First, ", "))
		}
	}
	if done == nil {
		done = []string{"none changed"}
	}
	state.Describe(ctx, "edited lines ("+strings.Join(done, ", ")+")", strings.Join(slices.Concat(r.Risks, detail), "; "))
	if r.Retired.Count+len(r.Risks) == 0 {
		state.Routine(ctx, r.Added.Count+r.Changed.Count, slices.Concat(r.Added.First, r.Changed.First))
	} else {
		state.Routine(ctx, 0, nil)
	}
}

func putError(number uint32, line string, err error) error {
	return fmt.Errorf("put %d (line %.200q): %w", number, line, err)
}

func readPut(put client.LinePut) (topology.Row, error) {
	var limit *string
	if put.PingLimit != nil {
		if limit = new(""); *put.PingLimit != 0 {
			*limit = strconv.FormatFloat(*put.PingLimit, 'g', -1, 64)
		}
	}
	cells := make([]topology.Cell, 0, 8)
	for name, value := range put.Labels {
		cells = append(cells, topology.Cell{Column: name, Text: value})
	}
	if put.ExportStamp != "" {
		cells = append(cells, topology.Cell{Column: topology.StampColumn, Text: put.ExportStamp})
	}
	if put.AddressSince != "" {
		cells = append(cells, topology.Cell{Column: "address_since", Text: put.AddressSince})
	}
	for i, cell := range [...]*string{put.Region, put.Node, put.Port, put.Address, limit} {
		if cell != nil {
			cells = append(cells, topology.Cell{Column: topology.LineColumns[1+i].Name, Text: *cell})
		}
	}
	slices.SortFunc(cells, func(a, b topology.Cell) int { return strings.Compare(a.Column, b.Column) })
	return topology.RowOf(put.Line, cells)
}

func aspectsOf(row topology.Row) state.Aspects {
	set := when(row.Address != nil || row.Since != 0, state.AddressAspect) | when(row.PingLimit != nil, state.PingLimitAspect) | when(row.Labels != nil, state.LabelsAspect)
	return set | when(set == 0 || cmp.Or(row.Region, row.Node, row.Port) != nil, state.PlaceAspect)
}

func when(set bool, aspect state.Aspects) state.Aspects {
	if set {
		return aspect
	}
	return 0
}
