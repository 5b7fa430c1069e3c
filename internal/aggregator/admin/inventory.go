package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/table"
)

// A patch is an edit of the inventory whose rows have been read.
type patch struct {
	put    []placement.Row
	retire []string
	keys   state.LineKeys
}

// Patch puts and retires lines, all or none.
func (o *Planner) Patch(ctx context.Context, request client.InventoryEdit, _ state.Mark) (client.InventoryResult, error) {
	p, err := readPatch(request)
	if err != nil {
		return client.InventoryResult{}, Invalid{err}
	}
	head := o.store.Head()
	lines := latest(head).Inventory
	var edits []facts.Edit
	var changed []string
	for i, row := range p.put {
		id, known := lines.Lookup(row.Line)
		if !known || !lines.Active(id) || row.Placed(lines.Place(id)) != lines.Place(id) {
			return client.InventoryResult{}, Invalid{putError(i, row.Line, errors.New("only apply can add a line, or change its place"))}
		}
		if head.Facts.Differs(id, row.Patch) {
			edits, changed = append(edits, facts.Edit{Line: id, Patch: row.Patch}), append(changed, row.Line)
		}
	}
	if len(p.retire) > 0 {
		return client.InventoryResult{}, Invalid{errors.New("only apply can retire a line")}
	}
	result := client.InventoryResult{Changed: listed(changed), Unchanged: len(p.put) - len(changed), NewLabels: head.Facts.NewLabels(edits)}
	if request.DryRun || len(p.keys) == 0 {
		return result, nil
	}
	var command state.Command = &state.Amend{Edits: facts.EncodeEdits(edits)}
	if len(edits) == 0 { // Asking for things as they are overtakes an older request too.
		command = &state.Touch{Topic: command.Kind()}
	}
	describePatch(ctx, result)
	_, err = o.cluster.Submit(state.WithEdited(ctx, p.keys), command)
	return result, err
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
	routine := 0
	if r.Retired.Count+len(r.Risks) == 0 {
		routine = r.Added.Count + r.Changed.Count
	}
	state.Routine(ctx, routine)
}

func putError(index int, line string, err error) error {
	return fmt.Errorf("put %d (line %.200q): %w", index+1, line, err)
}

func readPatch(request client.InventoryEdit) (p patch, _ error) {
	first := make(map[string]int, len(request.Put))
	for i, put := range request.Put {
		row, err := readPut(put)
		if earlier, twice := first[row.Line]; twice && err == nil {
			err = fmt.Errorf("it is %w, first in put %d", placement.ErrDuplicate, earlier+1)
		}
		if err != nil {
			return p, putError(i, put.Line, err)
		}
		p.put, p.keys, first[row.Line] = append(p.put, row), p.keys.Add(row.Line), i
	}
	for _, name := range request.Retire {
		name = table.Tidy(name)
		if i, both := first[name]; both {
			return p, putError(i, name, errors.New("the same edit retires it"))
		}
		p.retire, p.keys = append(p.retire, name), p.keys.Add(name)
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
	maps.Copy(cells, put.Labels)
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
