package placement

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// SetInventory edits the lines under a draft, as the log does for a change that has both lines and a move.
func (d *Draft) SetInventory(inventory *topology.Inventory) (err error) {
	if d.current, err = d.current.Edited(inventory, d.current.Number, 1, Change{}); err != nil {
		return err
	}
	next, err := d.next.Following(d.current)
	if err == nil {
		next.Number, next.Edit = d.next.Number-1, Edit{}
		d.next, d.homes = next.successor(), next.homes()
	}
	return err
}

// editLines returns the epochs that a replica has after an edit. staged may be nil.
func editLines(current, staged *Epoch, inventory *topology.Inventory) (_, _ *Epoch) {
	number := current.Number + 1
	if staged != nil {
		number = staged.Number + 1
	}
	next := must.Get(current.Edited(inventory, number, int64(number), Change{}))
	if staged != nil {
		staged = must.Get(staged.After(must.Get(must.Get(staged.Following(next)).MarshalAfter(staged))))
	}
	return must.Get(current.After(must.Get(next.MarshalAfter(current)))), staged
}

// throughLog returns an epoch as a replica has it, after a difference and then a checkpoint.
func throughLog(t rapid.TB, base, e *Epoch) *Epoch {
	got := must.Get(UnmarshalEpoch(must.Get(must.Get(base.After(must.Get(e.MarshalAfter(base)))).MarshalBinary())))
	sameCommittee := func(a, b Committee) bool {
		return reflect.DeepEqual(a.seating(), b.seating()) && slices.Equal(a.Lines, b.Lines)
	}
	if !Compare(e, got).Empty() || !slices.EqualFunc(e.Committees, got.Committees, sameCommittee) || got.key != e.key || got.Change != e.Change {
		t.Fatalf("epoch %d changed on its way through the log", e.Number)
	}
	return got
}

func anyEdit(t *rapid.T, v *topology.Inventory) *topology.Inventory {
	b := topology.NewEditor(v)
	for _, n := range rapid.SliceOfNDistinct(rapid.IntRange(1, 2600), 1, 30, rapid.ID).Draw(t, "lines") {
		if port := rapid.IntRange(-20, 60).Draw(t, "port"); port < 0 {
			_, _, err := b.Retire(fmt.Sprint("line-", n))
			must.Do(err)
		} else {
			must.Get(b.Add(fmt.Sprint("line-", n), topology.Place{Region: "region-0", Node: fmt.Sprint("node-", port/topology.PortsPerNode), Port: fmt.Sprint("port-", port%topology.PortsPerNode)}))
		}
	}
	return b.Build()
}

func TestDifferencesGiveTheSameEpochOneByOneAndAllAtOnceAndRememberThePast(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	first := must.Get(NewEpoch(topology.SyntheticInventory(2100), SyntheticCollectors(30), must.Get(fdr.DefaultParams(2100, 5, DefaultAlpha)), Key{}))
	whole := must.Get(first.MarshalBinary())
	first = must.Get(UnmarshalEpoch(whole))
	rapid.Check(t, func(t *rapid.T) {
		history := []*Epoch{first}
		var differences [][]byte
		for range 8 {
			e := last(history)
			next := must.Get(e.Edited(anyEdit(t, e.Inventory), e.Number+1, 1, Change{}))
			if rapid.IntRange(0, 5).Draw(t, "move") == 5 {
				next = must.Get(CarryOn(e, nil).Step(Constraints{}))
			}
			differences = append(differences, must.Get(next.MarshalAfter(e)))
			history = append(history, throughLog(t, e, next))
		}
		end := must.Get(first.After(differences...))
		if !slices.Equal(must.Get(end.MarshalBinary()), must.Get(last(history).MarshalBinary())) || !slices.Equal(must.Get(first.MarshalBinary()), whole) {
			t.Fatal("all at once, they give another epoch, or change their base")
		}
		for line := range uint32(end.Inventory.Len()) {
			node, _ := end.Inventory.Group(line, topology.Node)
			if found, _ := end.Inventory.Lookup(end.Inventory.Name(line)); end.Inventory.Active(line) && found != line ||
				end.Inventory.GroupSize(topology.Node, node) != last(history).Inventory.GroupSize(topology.Node, node) {
				t.Fatalf("line %d is not found, or its node has the wrong size", line)
			}
		}
		for _, past := range history {
			wasActive, known := end.Inventory.ActiveIn(past.Number)
			for line := range uint32(end.Inventory.Len()) {
				if !known || wasActive(line) != past.Inventory.Active(line) {
					t.Fatalf("line %d is misremembered in epoch %d", line, past.Number)
				}
			}
			for c, committee := range past.Committees {
				if lines, known := end.LinesAt(c, past.Revision(c)); known != (past.Move() == end.Move()) || known && !slices.Equal(lines, committee.Lines) {
					t.Fatalf("committee %d's list is misremembered in epoch %d", c, past.Number)
				}
			}
		}
	})
}

func TestAnEditRevisesOnlyItsCommitteeAndCallsForAMoveOnlyIfALineIsAstray(t *testing.T) {
	t.Parallel()
	e := must.Get(NewEpoch(topology.SyntheticInventory(20_000), SyntheticCollectors(30), must.Get(fdr.DefaultParams(20_000, 5, DefaultAlpha)), Key{}))
	neighbour, stranger := e.Committees[3].Lines[0], e.Committees[4].Lines[0]
	put := func(name string) *Epoch {
		b := topology.NewEditor(e.Inventory)
		must.Get(b.Add(name, e.Inventory.Place(neighbour)))
		next, _ := editLines(e, nil, b.Build())
		return next
	}
	added := put("new")
	if home, _, _ := added.Position(20_000); home != 3 || added.Change.Unfinished || added.Rule.Lines != 20_001 {
		t.Errorf("a new line is on committee %d, with %+v and a rule for %d lines", home, added.Change, added.Rule.Lines)
	}
	for c := range e.Committees {
		if revised := added.Revision(c) != e.Revision(c); revised != (c == 3) {
			t.Errorf("committee %d has revision %d", c, added.Revision(c))
		}
	}
	rewired := put(e.Inventory.Name(stranger))
	end, _, err := rewired.Finish(nil)
	must.Do(err)
	before, _, _ := rewired.Position(stranger)
	if after, _, _ := end.Position(stranger); before != 4 || after != 3 {
		t.Errorf("a rewired line is on committee %d, and then on %d", before, after)
	}
}

func TestTheLinesOfANewRegionAwaitItsCommittee(t *testing.T) {
	t.Parallel()
	e := must.Get(dealt(carrier(nil, 40), ring(0, 5, 5), 5, Key{}))
	e, _ = editLines(e, nil, carrier(e.Inventory, 40, 40))
	end, _, err := e.Finish(nil)
	if must.Do(err); e.AwaitsRegion(39) || !e.AwaitsRegion(40) || end.AwaitsRegion(40) || checkRules(end) != nil {
		t.Errorf("a new line waits: %v, and in the end %v", e.AwaitsRegion(40), checkRules(end))
	}
}

func TestAnEditIsRefusedIfALoneClearFaultWouldNoLongerAlert(t *testing.T) {
	t.Parallel()
	e := must.Get(NewEpoch(topology.SyntheticInventory(100), SyntheticCollectors(63), must.Get(fdr.DefaultParams(100, 63, 1e-6)), Key{}))
	_, err := e.Edited(must.Get(topology.ReadInventory(lineList(0, 50_000), e.Inventory)), 2, 1, Change{})
	wantError(t, err, "a lone clear fault would not alert")
}

func FuzzDifference(f *testing.F) {
	e := must.Get(Synthetic(100, 10, 5, Key{}))
	data := must.Get(must.Get(e.Edited(must.Get(topology.ReadInventory(lineList(50, 120), e.Inventory)), 2, 1, Change{})).MarshalAfter(e))
	_, packed, _ := splitDifference(data)
	f.Add(must.Get(differenceUnpacker.DecodeAll(packed, nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		next, err := e.After(must.Get(appendPacked(slices.Clone(data[:len(data)-len(packed)]), body)))
		if err == nil && sum(next.Committees, func(c Committee) int { return len(c.Lines) }) != next.Inventory.Count() {
			t.Error("the committees do not have the active lines")
		}
	})
}

func TestForceDoesNotPassToAMoveThatAnEditCallsFor(t *testing.T) {
	current := must.Get(NewEpoch(topology.SyntheticInventory(20_000), SyntheticCollectors(30), must.Get(fdr.DefaultParams(20_000, 5, DefaultAlpha)), Key{}))
	draft := NewDraft(current, nil)
	draft.Force()
	staged := must.Get(draft.Step(Constraints{}))
	if staged.Change.Unfinished {
		t.Fatal("the forced step is not its change's last")
	}
	editor := topology.NewEditor(current.Inventory)
	for _, committee := range current.Committees { // A port's lines belong on one committee.
		must.Get(editor.Add(current.Inventory.Name(committee.Lines[0]), topology.Place{Region: "region-0", Node: "node-0", Port: "new"}))
	}
	if _, staged = editLines(current, staged, editor.Build()); !staged.Change.Forced || !staged.Change.Unfinished {
		t.Fatalf("after the edit, the staged change is %+v", staged.Change)
	}
	if next := must.Get(CarryOn(staged, nil).Step(Constraints{})); next.Change.Forced {
		t.Error("the edit's move is forced")
	}
	again := NewDraft(staged, nil)
	if again.Force(); must.Get(again.Step(Constraints{})).Change.ForceEnds {
		t.Error("a second force ends with its first step")
	}
}
