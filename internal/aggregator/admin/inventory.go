package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/table"
)

// A patch is an edit of the inventory whose rows have been read.
type patch struct {
	put               []placement.Row
	retire            []string
	knownOnly, dryRun bool
	// index has each line's position in put.
	index map[string]int
	// keys is filled in by plan.
	keys state.LineKeys
}

// Patch puts and retires lines, all or none.
func (o *Planner) Patch(ctx context.Context, request client.InventoryEdit, mark state.Mark) (client.InventoryResult, error) {
	p, err := readPatch(request)
	if err != nil {
		return client.InventoryResult{}, Invalid{err}
	}
	head := o.store.Head()
	lines, result, err := p.plan(head)
	switch {
	case err != nil:
		return client.InventoryResult{}, Invalid{err}
	case request.DryRun || len(p.keys) == 0:
		return result, nil
	case len(result.Risks) > 0 && !request.AcceptRisks:
		return result, state.Refusal(strings.Join(result.Risks, "; "))
	}
	describePatch(ctx, result)
	ctx, lines.why.By = state.WithEdited(ctx, p.keys), mark.By
	if lines.Empty() && len(lines.facts) == 0 { // Asking for things as they are overtakes an older request too.
		_, err = o.cluster.Submit(ctx, &state.Touch{Topic: new(state.Amend).Kind()})
		return result, err
	}
	done, err := o.commit(ctx, head, intent{lines: lines})
	if done.Edited != nil {
		result.Epoch, result.FirstWindow = done.Edited.Number, done.Edited.Edit.First
	}
	now := o.store.Head()
	result.Displaced = p.displaced(now.Facts, now.Newest().Inventory, head.NextRevision())
	return result, err
}

// displaced names the lines that the patch, made at a revision or later, has left without their addresses.
func (p *patch) displaced(known *facts.Table, lines *placement.Inventory, revision uint64) client.Names {
	isPut := func(line uint32) bool { _, put := p.index[lines.Name(line)]; return put }
	return names(slices.DeleteFunc(known.DisplacedFrom(revision), func(line uint32) bool {
		owner, _ := known.TakenBy(line)
		return !lines.Active(line) || !lines.Active(owner) || !isPut(line) && !isPut(owner)
	}), lines.Name)
}

// renamed returns, by their new names, the lines that the patch retires and a put gives as its former name.
// It leaves out the faulty ones, whose addresses it is a risk to hand on.
func (p *patch) renamed(head *state.Head) map[string]uint32 {
	lines, leaving, renamed := head.Newest().Inventory, map[string]uint32{}, map[string]uint32{}
	for _, name := range p.retire {
		if id, issued := lines.Lookup(name); issued && lines.Active(id) && !head.Faults.Has(id) {
			leaving[name] = id
		}
	}
	for _, row := range p.put {
		for _, label := range row.Labels {
			if id, leaves := leaving[label.Value]; leaves && label.Name == facts.FormerNameLabel {
				renamed[row.Line] = id
			}
		}
	}
	return renamed
}

// plan returns what the patch changes of a head.
func (p *patch) plan(head *state.Head) (lines lineEdit, result client.InventoryResult, err error) {
	before := head.Newest().Inventory
	// Most patches change only facts, and need no other inventory.
	editor, edited := sync.OnceValue(func() *placement.Builder { return placement.NewEditor(before) }), len(p.retire) > 0
	var edits []facts.Edit
	var changed, unknown []string
	var stamps paged.List[placement.Stamp]
	renamed := p.renamed(head)
	for i, row := range p.put {
		var was placement.Place
		id, issued := before.Lookup(row.Line)
		known, former := issued && before.Active(id), id
		switch {
		case !known && p.knownOnly:
			unknown, p.keys = append(unknown, row.Line), p.keys.Add(row.Line, state.LineClaim{Sets: aspectsOf(row)})
			continue
		case issued:
			was = before.Place(id)
		default: // Its id may have been that of a line which 0.4.0 staged, and which was cancelled.
			row.Address = cmp.Or(row.Address, new(facts.Address))
		}
		placed := !known || row.Placed(was) != was
		if edited = edited || placed; placed {
			if id, err = editor().Add(row.Line, row.Placed(was)); err != nil {
				return lines, result, putError(i, row.Line, err)
			}
		}
		if row.Stamp != 0 {
			stamps.Set(id, row.Stamp)
		}
		claim := state.WholeLine // Adding a line sets even what its put leaves out.
		if known {
			claim = state.LineClaim{Sets: aspectsOf(row), Firm: when(placed, state.PlaceAspect) | when(head.Facts.Differs(id, facts.Patch{Labels: row.Labels}), state.LabelsAspect)}
		}
		p.keys = p.keys.Add(row.Line, claim)
		differs := head.Facts.Differs(id, row.Patch)
		edit := facts.Edit{Line: id, Patch: row.Patch}
		if issued && !known {
			edit = head.Facts.Returning(id, former, row.Patch)
		}
		if old, renames := renamed[row.Line]; renames && !known {
			edit.Address = p.put[i].Address
			edit = head.Facts.WithClaimOf(old, edit)
		}
		if differs || edit.Former != nil {
			edits = append(edits, edit)
		}
		if known && (differs || placed) {
			changed = append(changed, row.Line)
		}
	}
	for i, name := range p.retire {
		if _, known := before.Lookup(name); !known {
			return lines, result, fmt.Errorf("retire %d: there is no line %.200q", i+1, name)
		}
		p.keys = p.keys.Add(name, state.WholeLine)
		if id, active, twice := editor().Retire(name); active && twice == nil {
			edits = append(edits, facts.Retiring(id))
		}
	}
	if lines = (lineEdit{before: before, after: before, facts: edits}); edited {
		lines = newLineEdit(before, editor().Build(), edits)
	}
	result = client.InventoryResult{
		Added: names(lines.LinesAdded, lines.after.Name), Changed: listed(changed), Retired: names(lines.LinesRetired, before.Name),
		Unknown: listed(unknown), Unchanged: len(p.put) - len(unknown) - len(changed) - len(lines.LinesAdded), NewLabels: head.Facts.NewLabels(edits),
		Risks: slices.Concat(retirementRisk(len(lines.LinesRetired), before), placeRisk(lines), lines.identityRisks(head), lines.undoRisks(head, &stamps)),
	}
	if err = head.Facts.Admits(edits); err == nil && (p.dryRun || 100*len(edits) > before.Count()) { // Trying them reads the whole table.
		var after *facts.Table
		var risks []string
		after, risks, err = tryFacts(head, edits)
		result.Risks, result.Displaced = append(result.Risks, risks...), p.displaced(after, lines.after, head.NextRevision())
	}
	return lines, result, cmp.Or(err, lines.check(head))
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
	state.Describe(ctx, "edited lines ("+strings.Join(done, ", ")+")", strings.Join(slices.Concat(r.Risks, detail), "; "))
	if r.Retired.Count+len(r.Risks) == 0 {
		state.Routine(ctx, r.Added.Count+r.Changed.Count, slices.Concat(r.Added.First, r.Changed.First))
	} else {
		state.Routine(ctx, 0, nil)
	}
}

func putError(index int, line string, err error) error {
	return fmt.Errorf("put %d (line %.200q): %w", index+1, line, err)
}

func readPatch(request client.InventoryEdit) (p patch, _ error) {
	p.knownOnly, p.dryRun = request.KnownOnly, request.DryRun
	p.index = make(map[string]int, len(request.Put))
	for i, put := range request.Put {
		row, err := readPut(put)
		if earlier, twice := p.index[row.Line]; twice && err == nil {
			err = fmt.Errorf("it is %w, first in put %d", placement.ErrDuplicate, earlier+1)
		}
		if err != nil {
			return p, putError(i, put.Line, err)
		}
		p.put, p.index[row.Line] = append(p.put, row), i
	}
	for _, name := range request.Retire {
		name = table.Tidy(name)
		if i, both := p.index[name]; both {
			return p, putError(i, name, errors.New("the same edit retires it"))
		}
		p.retire = append(p.retire, name)
	}
	return p, nil
}

func readPut(put client.LinePut) (placement.Row, error) {
	var limit *string
	if put.PingLimit != nil {
		if limit = new(""); *put.PingLimit != 0 {
			*limit = strconv.FormatFloat(*put.PingLimit, 'g', -1, 64)
		}
	}
	cells := map[string]string{}
	if maps.Copy(cells, put.Labels); put.ExportStamp != "" {
		cells[placement.StampColumn] = put.ExportStamp
	}
	if put.AddressSince != "" {
		cells["address_since"] = put.AddressSince
	}
	for i, cell := range []*string{put.Region, put.Node, put.Port, put.Address, limit} {
		if column := placement.LineColumns[1+i].Name; cell != nil {
			if _, twice := cells[column]; twice {
				return placement.Row{}, fmt.Errorf("%s is given twice", column)
			}
			cells[column] = *cell
		}
	}
	return placement.NewRow(put.Line, cells)
}

func aspectsOf(row placement.Row) state.Aspects {
	set := when(row.Address != nil || row.Since != 0, state.AddressAspect) | when(row.PingLimit != nil, state.PingLimitAspect) | when(row.Labels != nil, state.LabelsAspect)
	return set | when(set == 0 || cmp.Or(row.Region, row.Node, row.Port) != nil, state.PlaceAspect)
}

func when(set bool, aspect state.Aspects) state.Aspects {
	if set {
		return aspect
	}
	return 0
}
