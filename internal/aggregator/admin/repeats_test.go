package admin

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// drawEdit puts or retires some of six lines. Its values end in a tag.
func drawEdit(random *rand.Rand, tag int, retires bool) client.InventoryEdit {
	edit := client.InventoryEdit{AcceptRisks: true}
	maybe := func(value string) *string {
		if random.IntN(3) == 0 {
			return &value
		}
		return nil
	}
	for _, i := range random.Perm(6)[:1+random.IntN(4)] {
		put := client.LinePut{Line: fmt.Sprint("line-", i), Node: maybe(fmt.Sprint("n", tag)), Port: maybe(fmt.Sprint("p", tag)), Address: maybe(fmt.Sprintf("192.0.%d.%d", tag, 1+i))}
		for _, name := range []string{"cable", "duct"} {
			if value := maybe(fmt.Sprint(name, tag)); value != nil {
				put.Labels = map[string]string{name: *value}
			}
		}
		if retires && random.IntN(4) == 0 {
			edit.Retire = append(edit.Retire, put.Line)
		} else {
			edit.Put = append(edit.Put, put)
		}
	}
	return edit
}

func placesAndFacts(head *state.Head) map[string]string {
	lines, all := head.Newest().Inventory, map[string]string{}
	for i := range 6 {
		if line, issued := lines.Lookup(fmt.Sprint("line-", i)); issued && lines.Active(line) {
			known := head.Facts.Of(line)
			all[lines.Name(line)] = fmt.Sprint(lines.Place(line), known.Address, known.Labels)
		}
	}
	return all
}

func TestARepeatEndsAsIfItHadComeBeforeEveryNewerEdit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		older, repeated, inTurn := drawEdit(random, 1, true), newDesk(t, 14, 7), newDesk(t, 14, 7)
		repeated.cluster = guardedDesk{repeated}
		must.Get(inTurn.Patch(t.Context(), older, state.Mark{}))
		first := repeated.store.Position()
		must.Do(repeated.putAt(repeated.now(), client.LinePut{Line: "line-9"}))
		for tag := range 1 + random.IntN(3) {
			newer := drawEdit(random, 2+tag, true)
			must.Get(inTurn.Patch(t.Context(), newer, state.Mark{}))
			must.Get(repeated.Patch(repeated.now(), newer, state.Mark{}))
		}
		must.Get(repeated.Patch(state.WithFirstTry(repeated.now(), first), older, state.Mark{}))
		if got, want := placesAndFacts(repeated.store.Head()), placesAndFacts(inTurn.store.Head()); !maps.Equal(got, want) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
		}
	}
}

func TestARepeatOfALargePutUndoesNoNewerPlaceOrRetirement(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	large := make([]client.LinePut, stepLines)
	for i := range large {
		large[i] = client.LinePut{Line: fmt.Sprint("line-", i), Port: new(fmt.Sprint("large-", i/32)), Labels: map[string]string{"cable": "large"}}
	}
	d := meddledDesk(t, func(*desk, int) error { return nil })
	first, newer := d.store.Position(), client.LinePut{Line: "line-1", Port: new("small"), Labels: map[string]string{"cable": "small"}}
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
	must.Get(d.Patch(d.now(), client.InventoryEdit{Put: []client.LinePut{newer}, Retire: []string{"line-2"}}, state.Mark{}))
	result := must.Get(d.Patch(state.WithFirstTry(d.now(), first), client.InventoryEdit{Put: large, AcceptRisks: true}, state.Mark{}))
	if wrong := d.differing(append([]client.LinePut{newer}, large[2:]...)); len(wrong) != 1 || wrong[0] != "line-2" || result.Unknown.Count != 1 {
		t.Errorf("these lines differ: %v, and these were passed over: %v", wrong, result.Unknown)
	}
}

// The newer edit is too large to name each line's parts.
func TestARepeatYieldsJustTheColumnsOfANewerLargePut(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		rows              int
		knownOnly, uneven bool
	}{"one command": {rows: 30_000}, "known only": {rows: 30_000, knownOnly: true}, "in steps": {rows: stepLines}, "uneven": {rows: stepLines, uneven: true}} {
		large := make([]client.LinePut, c.rows)
		for i := range large {
			large[i] = client.LinePut{Line: fmt.Sprint("line-", i), Labels: map[string]string{"tier": "newer"}}
		}
		if c.uneven {
			large[0].Labels = map[string]string{"duct": "newer"}
		}
		d := meddledDesk(t, func(*desk, int) error { return nil })
		first, line, leaving := d.store.Position(), large[c.rows-1].Line, large[c.rows-2]
		repeat := func(edit client.InventoryEdit) error {
			_, err := d.Patch(state.WithFirstTry(d.now(), first), edit, state.Mark{})
			return err
		}
		must.Do(d.putAt(d.now(), client.LinePut{Line: "line-0"}))
		must.Get(d.Patch(d.now(), client.InventoryEdit{Put: large, KnownOnly: c.knownOnly}, state.Mark{}))
		must.Do(repeat(client.InventoryEdit{Put: []client.LinePut{{Line: line, Port: new("older"), Labels: map[string]string{"cable": "older"}}}}))
		err := repeat(client.InventoryEdit{Put: []client.LinePut{{Line: line, Labels: map[string]string{"tier": "older"}}}})
		if _, refused := errors.AsType[state.Refusal](err); refused != c.uneven {
			t.Errorf("%s: an older put of the same label gave %v", name, err)
		}
		if len(d.differing([]client.LinePut{{Line: line, Port: new("older"), Labels: map[string]string{"cable": "older", "tier": "newer"}}})) > 0 {
			t.Errorf("%s: the line lacks a part of some edit", name)
		}
		must.Do(repeat(client.InventoryEdit{Retire: []string{leaving.Line}}))
		if retired := len(d.differing([]client.LinePut{leaving})) > 0; retired != c.knownOnly {
			t.Errorf("%s: after an older retirement, the line is retired: %v", name, retired)
		}
	}
}

// Newer edits retire a line beside many puts, pass over it, and put it back. None of them sets its label or port.
func TestARepeatYieldsNothingToAnEditThatOnlyRetiredOrPassedOverItsLine(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	row := func(line int, value string) client.LinePut {
		return client.LinePut{Line: fmt.Sprint("line-", line), Port: &value, Labels: map[string]string{"tier": value}}
	}
	for _, others := range []int{1, 20_000} {
		d, puts := meddledDesk(t, func(*desk, int) error { return nil }), make([]client.LinePut, others)
		for i := range puts {
			puts[i] = row(100+i, "newer")
		}
		first := d.store.Position()
		for _, edit := range []client.InventoryEdit{
			{Put: []client.LinePut{{Line: "line-0"}}},
			{Put: puts, Retire: []string{"line-7"}, AcceptRisks: true},
			{Put: append(puts, row(7, "newer")), KnownOnly: true},
			{Put: []client.LinePut{{Line: "line-7"}}},
		} {
			must.Get(d.Patch(d.now(), edit, state.Mark{}))
		}
		must.Do(d.putAt(state.WithFirstTry(d.now(), first), row(7, "older")))
		if len(d.differing([]client.LinePut{row(7, "older")})) > 0 {
			t.Errorf("beside %d puts, the repeat was left out", others)
		}
	}
}

// The first edit yields to the second. The third began after that was confirmed, and is sent again once the first has been.
func TestARepeatClaimsNothingThatItHasLeftToANewerEdit(t *testing.T) {
	t.Parallel()
	put := func(value string) client.InventoryEdit {
		return client.InventoryEdit{Put: []client.LinePut{{Line: "line-0", Address: new("192.0.2." + value), PingLimit: new(float64(len(value))), Labels: map[string]string{"cable": value}}}}
	}
	retire := client.InventoryEdit{Retire: []string{"line-0"}}
	for name, edits := range map[string][3]client.InventoryEdit{"puts": {put("1"), put("22"), put("133")}, "retirements": {retire, put("22"), retire}} {
		d, inTurn := newDesk(t, 14, 7), newDesk(t, 14, 7)
		d.cluster = guardedDesk{d}
		begin := func() state.Position {
			defer func() { must.Do(d.putAt(d.now(), client.LinePut{Line: "line-9"})) }()
			return d.store.Position()
		}
		first := begin()
		must.Get(d.Patch(d.now(), edits[1], state.Mark{}))
		third := begin()
		must.Get(d.Patch(state.WithFirstTry(d.now(), first), edits[0], state.Mark{}))
		must.Get(d.Patch(state.WithFirstTry(d.now(), third), edits[2], state.Mark{}))
		must.Get(inTurn.Patch(t.Context(), edits[2], state.Mark{}))
		if got, want := placesAndFacts(d.store.Head()), placesAndFacts(inTurn.store.Head()); !maps.Equal(got, want) {
			t.Errorf("%s:\n got %v\nwant %v", name, got, want)
		}
	}
}

// Lines share and take each other's addresses. Some are then left out of a whole file, and the old file is applied again.
func TestALineReturnsInTheSameWayByPutAndByApply(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		byPut, byApply, rows := newDesk(t, 14, 7), newDesk(t, 14, 7), make([]client.LinePut, 280)
		for i := range rows {
			rows[i] = client.LinePut{Line: fmt.Sprint("line-", i), Address: new("")}
		}
		for range 6 {
			var puts []client.LinePut
			for _, i := range random.Perm(6)[:1+random.IntN(2)] {
				rows[i].Address = new(fmt.Sprint("192.0.2.", 1+random.IntN(3)))
				puts = append(puts, rows[i])
			}
			must.Do(errors.Join(byPut.putAt(t.Context(), puts...), byApply.putAt(t.Context(), puts...)))
		}
		apply := func(rows []client.LinePut) {
			file := []byte("line,address\n")
			for _, row := range rows {
				file = fmt.Appendf(file, "%s,%s\n", row.Line, *row.Address)
			}
			must.Do(byApply.change(client.ChangeRequest{Lines: file, AcceptRisks: true}))
		}
		leaving := rows[:1+random.IntN(3)]
		edit := client.InventoryEdit{AcceptRisks: true}
		for _, row := range leaving {
			edit.Retire = append(edit.Retire, row.Line)
		}
		must.Get(byPut.Patch(t.Context(), edit, state.Mark{}))
		must.Do(byPut.putAt(t.Context(), leaving...))
		apply(rows[len(leaving):])
		apply(rows)
		for _, row := range rows[:6] {
			probed := func(d *desk) any {
				line, _ := d.store.Head().Newest().Inventory.Lookup(row.Line)
				_, displaced := d.store.Head().Facts.TakenBy(line)
				return fmt.Sprint(d.store.Head().Facts.Target(line).Address, " displaced: ", displaced)
			}
			if got, want := probed(byApply), probed(byPut); got != want {
				t.Fatalf("seed %d: %s has %v, and after a put %v", seed, row.Line, got, want)
			}
		}
	}
}
