package placement

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A line that followed the stray would need a move of its own, and so would the next: the port might never be whole.
func TestANewLineJoinsMostOfItsPortAndNotALineThatWasRewiredToIt(t *testing.T) {
	const lines = 4000
	first := must.Get(NewEpoch(topology.SyntheticInventory(lines), SyntheticCollectors(30), must.Get(fdr.DefaultParams(lines, 5, DefaultAlpha)), Key{}))
	put := func(e *Epoch, name string, place topology.Place) (*Epoch, uint32) {
		b := topology.NewEditor(e.Inventory)
		line := must.Get(b.Add(name, place))
		e, _ = editLines(e, nil, b.Build())
		return e, line
	}
	for _, stray := range []uint32{0, lines - 1} {
		for native := uint32(topology.LinesPerPort); native < lines-2*topology.LinesPerPort; native += 5 * topology.LinesPerPort {
			port := first.Inventory.Place(native)
			e, _ := put(first, first.Inventory.Name(stray), port)
			for i := range 3 {
				var added uint32
				if e, added = put(e, fmt.Sprint("new-", i), port); e.home(added) != first.home(native) {
					t.Fatalf("a new line of %v is on committee %d, and the port on %d", port, e.home(added), first.home(native))
				}
			}
		}
	}
}
