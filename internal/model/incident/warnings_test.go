package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// newSmallPortsOf has forty nodes.
func newSmallPortsOf(t *testing.T, linesPerPort, ports uint32) *scene {
	perNode := linesPerPort * ports
	s, builder := newScene(t, int(40*perNode)), topology.NewBuilder(nil)
	for line := range 40 * perNode {
		must.Get(builder.Add(s.epoch.Inventory.Name(line), topology.Place{Region: "r", Node: fmt.Sprint("n", line/perNode), Port: fmt.Sprint("p", line/linesPerPort%ports)}))
	}
	s.epoch = epochOf(t, builder.Build())
	return s
}

func TestASmallPortPagesOnceWhateverWarningsItsNodeHas(t *testing.T) {
	lengthy.Test(t)
	for _, old := range [][]uint32{every(12, 0, 3), span(0, 4), span(36, 1), every(6, 0, 8)} {
		for after := 1; after < 70; after += 4 {
			for _, poll := range []int{3, 6, 30} {
				for seed := range uint64(5) {
					s := newSmallPortsOf(t, 12, 4)
					s.play(40, seen{})
					s.play(after, seen{clear: old})
					dying := slices.DeleteFunc(span(36, 12), func(line uint32) bool { return slices.Contains(old, line) })
					live := s.failPolledAtRandom(old, dying, poll, seed)
					if pages := len(slices.DeleteFunc(live, func(i saved) bool { return !i.Paging() })); pages != 1 {
						t.Errorf("%d windows after %v, polled every %d, seed %d: %q", after, old, poll, seed, s.titles())
					}
				}
			}
		}
	}
}
