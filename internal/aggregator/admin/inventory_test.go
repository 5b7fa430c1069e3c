package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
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

func (d *desk) now() context.Context { return state.WithPosition(d.t.Context(), d.store.Position()) }

func (d *desk) putAt(ctx context.Context, rows ...client.LinePut) error {
	_, err := d.Patch(ctx, client.InventoryEdit{Put: rows}, state.Mark{})
	return err
}

// differing names the lines that are not as some rows have them.
func (d *desk) differing(rows []client.LinePut) []string {
	result := must.Get(d.Patch(d.t.Context(), client.InventoryEdit{Put: rows, DryRun: true}, state.Mark{}))
	return append(result.Changed.First, result.Added.First...)
}

// A large put is slow enough for leases to change during each try, and it sets every line's address.
func TestAPutOfAWholeExportGoesThroughWhileAddressesChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows   int
		change func(int, *client.LinePut)
	}{
		"nothing":       {0, nil},
		"a label":       {1, func(_ int, row *client.LinePut) { row.Labels = map[string]string{"cable": "c12"} }},
		"a new line":    {1, func(_ int, row *client.LinePut) { row.Line = "new" }},
		"every label":   {280, func(_ int, row *client.LinePut) { row.Labels = map[string]string{"cable": "c12"} }},
		"every port":    {280, func(_ int, row *client.LinePut) { row.Port = new("x" + *row.Port) }},
		"every address": {280, func(i int, row *client.LinePut) { row.Address = new(fmt.Sprint("2001:db8:1::", 1+i)) }},
	} {
		d := newDesk(t, 14, 7)
		export := d.addressed()
		d.cluster = guardedDesk{d}
		for i := range c.rows {
			c.change(i, &export[i])
		}
		want, leases, first := slices.Clone(export), 0, d.store.Position()
		try := func(ctx context.Context) error {
			for range 3 {
				leases++
				lease := client.LinePut{Line: export[leases].Line, Address: new(fmt.Sprint("192.0.2.", leases))}
				if must.Do(d.putAt(d.now(), lease)); leases > 1 { // The first may have been sent before the put.
					want[leases].Address = lease.Address
				}
			}
			return d.putAt(ctx, export...)
		}
		if err := try(d.now()); !errors.Is(err, state.ErrOvertaken) {
			t.Errorf("%s changed: the first try gave %v", name, err)
		}
		if err := try(state.WithFirstTry(d.now(), first)); err != nil || len(d.differing(want)) > 0 {
			t.Errorf("%s changed: the second try gave %v, and these lines are wrong: %v", name, err, d.differing(want))
		}
	}
}

func TestARepeatOfOneLabelGoesBeforeANewerEditOfAnother(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	d.cluster = guardedDesk{d}
	first := d.store.Position()
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-1"}))
	repeat := state.WithFirstTry(d.now(), first)
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0", Labels: map[string]string{"card": "newer"}}))
	must.Do(d.putAt(repeat, client.LinePut{Line: "line-0", Labels: map[string]string{"cable": "older", "card": "older"}}))
	line, _ := d.store.Head().Newest().Inventory.Lookup("line-0")
	if known := d.store.Head().Facts; known.Differs(line, facts.Patch{Labels: []facts.Label{{Name: "cable", Value: "older"}, {Name: "card", Value: "newer"}}}) {
		t.Errorf("got %+v", known.Of(line))
	}
}

func TestARepeatGivesWayOnlyToANewerEditThatReplacesIt(t *testing.T) {
	t.Parallel()
	label := func(name string) client.LinePut {
		return client.LinePut{Line: "line-0", Labels: map[string]string{name: "x"}}
	}
	address := func(a string) client.LinePut { return client.LinePut{Line: "line-0", Address: &a} }
	for name, c := range map[string]struct {
		repeat, other client.LinePut
		heldUp        bool
	}{
		"an older edit that was held up":  {address("192.0.2.1"), address("192.0.2.2"), true},
		"an older label that was held up": {label("cable"), label("cable"), true},
		"another part of the place":       {client.LinePut{Line: "line-0", Node: new("n")}, client.LinePut{Line: "line-0", Port: new("p")}, false},
	} {
		d := newDesk(t, 14, 7)
		d.cluster = guardedDesk{d}
		first, other := d.store.Position(), d.now()
		if must.Do(d.putAt(d.now(), client.LinePut{Line: "line-1"})); !c.heldUp {
			other = d.now()
		}
		repeat := state.WithFirstTry(d.now(), first)
		must.Do(d.putAt(other, c.other))
		if err := d.putAt(repeat, c.repeat); !errors.Is(err, state.ErrOvertaken) {
			t.Errorf("%s: a repeat that had not seen it gave %v", name, err)
		}
		if err := d.putAt(state.WithFirstTry(d.now(), first), c.repeat); err != nil || len(d.differing([]client.LinePut{c.repeat})) > 0 {
			t.Errorf("%s: a repeat that had seen it gave %v, or was left out", name, err)
		}
	}
}

func TestARepeatGivesAReturnedLineWhateverItsReturnLeftOut(t *testing.T) {
	t.Parallel()
	repeat := client.LinePut{Line: "line-0", Address: new("192.0.2.1"), PingLimit: new(2.0), Labels: map[string]string{"cable": "older"}}
	for name, c := range map[string]struct{ back, want client.LinePut }{
		"nothing":      {want: repeat},
		"a ping limit": {client.LinePut{PingLimit: new(3.0)}, client.LinePut{Address: repeat.Address, PingLimit: new(3.0), Labels: repeat.Labels}},
		"an address":   {client.LinePut{Address: new("192.0.2.2")}, client.LinePut{Address: new("192.0.2.2"), PingLimit: repeat.PingLimit, Labels: repeat.Labels}},
		"a label":      {client.LinePut{Labels: map[string]string{"cable": "newer"}}, client.LinePut{Address: repeat.Address, PingLimit: repeat.PingLimit, Labels: map[string]string{"cable": "newer"}}},
	} {
		d := newDesk(t, 14, 7)
		d.cluster = guardedDesk{d}
		first := d.store.Position()
		must.Do(d.putAt(d.now(), client.LinePut{Line: "line-1"}))
		must.Get(d.Patch(d.now(), client.InventoryEdit{Retire: []string{"line-0"}, AcceptRisks: true}, state.Mark{}))
		c.back.Line = "line-0"
		must.Do(d.putAt(d.now(), c.back))
		must.Do(d.putAt(state.WithFirstTry(d.now(), first), repeat))
		c.want.Line = "line-0"
		line, _ := d.store.Head().Newest().Inventory.Lookup("line-0")
		if known := d.store.Head().Facts; known.Differs(line, must.Get(readPut(c.want)).Patch) {
			t.Errorf("after a return that names %s, got %+v", name, known.Of(line))
		}
	}
}
