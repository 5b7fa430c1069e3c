package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// nodes lists nodes of so many lines each, on ports of 16.
func nodes(previous *topology.Inventory, sizes ...int) *topology.Inventory {
	text := []byte("line,node,port\n")
	for node, size := range sizes {
		for i := range size {
			text = fmt.Appendf(text, "L%d-%d,n%d,%d\n", node, i, node, i/16)
		}
	}
	return must.Get(topology.ReadInventory(strings.NewReader(string(text)), previous))
}

func heaviest(e *Epoch) (load int) {
	for _, committee := range e.Committees {
		load = max(load, len(committee.Lines))
	}
	return load
}

func TestANodeIsOnAsFewCommitteesAsHoldIt(t *testing.T) {
	for name, c := range map[string]struct {
		sizes      []int
		committees int
		want       int // for the most divided node
	}{
		"small nodes":              {slices.Repeat([]int{96}, 73), 20, 1},
		"most of a committee each": {slices.Repeat([]int{256}, 27), 20, 2},
		"one of three committees":  {append([]int{1024}, slices.Repeat([]int{64}, 90)...), 20, 3},
		"a little over two":        {append([]int{768}, slices.Repeat([]int{64}, 90)...), 20, 2},
		"one node":                 {[]int{1600}, 10, 10},
	} {
		v := nodes(nil, c.sizes...)
		e := must.Get(dealt(v, SyntheticCollectors(3*c.committees), 3, Key{}))
		must.Do(checkRules(e))
		if _, most := e.Pollers(); most != 3*c.want || float64(heaviest(e)) > (1+slack)*float64(v.Count()/c.committees)+1 {
			t.Errorf("%s: a node has %d pollers, and a committee %d of %d lines", name, most, heaviest(e), v.Count())
		}
	}
}

func TestChangesKeepPortsAndNodesTogether(t *testing.T) {
	sizes := slices.Repeat([]int{72}, 100)
	e := must.Get(dealt(nodes(nil, sizes...), SyntheticCollectors(60), 3, Key{}))
	more := append(slices.Concat([]int{80, 100}, sizes[2:]), 30)
	for name, c := range map[string]struct {
		edit      func(*Draft) error
		mostMoved int
	}{
		"new lines, ports and nodes": {func(d *Draft) error { return d.SetInventory(nodes(e.Inventory, more...)) }, 0},
		"one more committee":         {enrol("new", 3), 360},
		"one fewer":                  {remove(func(c Collector) bool { return c.Name == "collector-0" }), 360},
	} {
		end := last(must.Get(settle(e, Constraints{}, c.edit)))
		must.Do(checkRules(end))
		if _, most := end.Pollers(); most != 3 || len(Compare(e, end).LinesMoved) > c.mostMoved || heaviest(end) > 432 {
			t.Errorf("%s: a node has %d pollers, a committee %d lines, and %d moved", name, most, heaviest(end), len(Compare(e, end).LinesMoved))
		}
	}
}

func TestARewiredLineFollowsItsPortOnceItIsFreeToMove(t *testing.T) {
	read := func(portOfA int, previous *topology.Inventory) *topology.Inventory {
		return must.Get(topology.ReadInventory(strings.NewReader(fmt.Sprintf("line,port\na,%d\nb,1\nc,1\nd,1\ne,2\nf,2\ng,2\n", portOfA)), previous))
	}
	e := must.Get(dealt(read(1, nil), SyntheticCollectors(6), 3, Key{}))
	held := last(must.Get(settle(e, pinned(e, 0), func(d *Draft) error { return d.SetInventory(read(2, e.Inventory)) })))
	end := last(must.Get(settle(held, Constraints{}, func(*Draft) error { return nil })))
	if len(Compare(e, held).LinesMoved) != 0 || !held.Change.Unfinished || !slices.Equal(Compare(e, end).LinesMoved, []uint32{0}) {
		t.Errorf("%v moved while it was pinned, and %v in the end", Compare(e, held).LinesMoved, Compare(e, end).LinesMoved)
	}
}

func TestLinesThatWereDealtOneByOneStayUntilTheyAreRegrouped(t *testing.T) {
	e := must.Get(Synthetic(19_200, 30, 3, Key{}))
	if next := must.Get(NewDraft(e, nil).Step(Constraints{})); !Compare(e, next).Empty() {
		t.Errorf("%d lines moved", len(Compare(e, next).LinesMoved))
	}
	end := last(must.Get(settle(e, Constraints{}, func(d *Draft) error { d.Regroup(); return nil })))
	before, _ := e.Pollers()
	if _, most := end.Pollers(); before != 30 || most != 3 || checkRules(end) != nil {
		t.Errorf("a node had %d pollers, and has %d", before, most)
	}
}
