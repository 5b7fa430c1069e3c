package incident_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// A surge of scattered faults counts the lines of rules' pages. It must not take them, since their rules would page for them anew.
func TestScatteredFaultsThatKeepComingRingNoRulesPageTwice(t *testing.T) {
	for seed := range uint64(8) {
		random, s := rand.New(rand.NewPCG(seed, 80)), newScene(t, 400*node)
		labels, each := map[string][]uint32{}, 1+int(seed%2)
		for n := range 200 {
			label := []string{"tier=vip", fmt.Sprint("splitter=", n)}[seed%2]
			labels[label] = append(labels[label], every(port, 2*n*node, each)...)
		}
		s.label("page: [{label: tier=vip}, {by: splitter, lines: 2}]", labels)
		var down []uint32
		groups := 0
		for window := range 12 {
			more := random.IntN(3)
			if window == 0 {
				more = 60 + random.IntN(60)
			}
			for range more {
				down, groups = append(down, every(port, 2*groups*node, each)...), groups+1
			}
			if random.IntN(3) == 0 {
				down = append(down, uint32((2*window+1)*node))
			}
			s.play(1, seen{clear: down})
		}
		rung := 0
		for _, i := range s.saved {
			if i.Ruled {
				rung += i.pages
			}
			if i.Ruled && i.State != incident.Open {
				t.Fatalf("seed %d: %q is %s", seed, i.Title(), i.State)
			}
		}
		if rung != groups {
			t.Errorf("seed %d: %d pages have rung for %d groups", seed, rung, groups)
		}
	}
}
