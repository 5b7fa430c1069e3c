package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// addressed gives each line an address of its own, and returns the rows of an export.
func (d *desk) addressed() (rows []client.LinePut) {
	lines := d.store.Head().Current.Inventory
	for _, id := range lines.ActiveIDs() {
		at := lines.Place(id)
		rows = append(rows, client.LinePut{Line: lines.Name(id), Region: &at.Region, Node: &at.Node, Port: &at.Port, Address: new(fmt.Sprint("2001:db8::", 1+id))})
	}
	must.Get(d.Patch(d.t.Context(), client.InventoryEdit{Put: rows}, state.Mark{}))
	return rows
}

func TestASpoiltColumnIsARisk(t *testing.T) {
	t.Parallel()
	filledDown := func(_ int, row *client.LinePut) { row.Address = new("192.0.2.1") }
	emptied := func(_ int, row *client.LinePut) { row.Region, row.Node, row.Port = new(""), new(""), new("") }
	for name, c := range map[string]struct {
		rows  int // of 280
		spoil func(int, *client.LinePut)
		risk  string
	}{
		"one address for all":   {280, filledDown, "gives 280 lines an address"},
		"one address for many":  {29, filledDown, "gives 29 lines an address"},
		"one address for a few": {28, filledDown, ""},
		"a gateway's ports":     {280, func(i int, row *client.LinePut) { row.Address = new(fmt.Sprint("192.0.2.1:", 1+i)) }, ""},
		"no places":             {280, emptied, "port of 280 lines"},
		"no places for a few":   {28, emptied, ""},
		"no ports for many":     {29, func(_ int, row *client.LinePut) { row.Port = new("") }, "port of 29 lines"},
		"a node is renamed":     {280, func(_ int, row *client.LinePut) { row.Node = new("other") }, ""},
	} {
		for _, whole := range []bool{false, true} {
			d := newDesk(t, 14, 7)
			rows, file := d.addressed(), []byte("line,region,node,port,address\n")
			for i := range c.rows {
				c.spoil(i, &rows[i])
			}
			for _, r := range rows {
				file = fmt.Appendf(file, "%s,%s,%s,%s,%s\n", r.Line, *r.Region, *r.Node, *r.Port, *r.Address)
			}
			send := func(accept bool) error {
				if whole {
					return d.change(client.ChangeRequest{Lines: file, AcceptRisks: accept})
				}
				_, err := d.Patch(t.Context(), client.InventoryEdit{Put: rows, AcceptRisks: accept}, state.Mark{})
				return err
			}
			if err := send(false); (err != nil) != (c.risk != "") || !strings.Contains(fmt.Sprint(err), c.risk) {
				t.Errorf("%s, as a file %v: got %v, want %q", name, whole, err, c.risk)
			}
			if err := send(true); err != nil {
				t.Errorf("%s, as a file %v, with its risks accepted: %v", name, whole, err)
			}
		}
	}
}

func TestAFileWithoutTheColumnsOfPlacesKeepsThem(t *testing.T) {
	t.Parallel()
	d, file := newDesk(t, 14, 7), []byte("line\n")
	for id := range 280 {
		file = fmt.Appendf(file, "line-%d\n", id)
	}
	plan := must.Get(d.Change(t.Context(), client.ChangeRequest{Lines: file, DryRun: true}, state.Mark{}))
	if plan.LinesRewired.Count > 0 || len(plan.Risks) > 0 {
		t.Errorf("%d lines lose their places, and the risks are %q", plan.LinesRewired.Count, plan.Risks)
	}
}

// A large put is slow enough for a lease to change during each try, and it sets every line's address.
func TestKnownIssueAPutOfAWholeExportIsOvertakenWhileAddressesChange(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	export := d.addressed()
	d.cluster = guardedDesk{d}
	export[0].Labels = map[string]string{"cable": "c12"}
	const tries = 50 // as the client makes
	overtaken := 0
	for try := range tries {
		ctx := state.WithPosition(t.Context(), d.store.Position())
		lease := client.LinePut{Line: export[1+try].Line, Address: new(fmt.Sprint("192.0.2.", 1+try))}
		must.Get(d.Patch(ctx, client.InventoryEdit{Put: []client.LinePut{lease}}, state.Mark{}))
		if _, err := d.Patch(ctx, client.InventoryEdit{Put: export}, state.Mark{}); !errors.Is(err, state.ErrOvertaken) {
			must.Do(err)
			break
		}
		overtaken++
	}
	knownbug.Shows(t, overtaken == tries, "an export with one new label was overtaken in %d tries of %d", overtaken, tries)
}
