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

// With slow polls, a page's lines show in different windows, and some are no longer young when the surge comes.
func TestASurgeTakesNoLineOfAPageWhoseLinesShowedOneByOne(t *testing.T) {
	const groups = 80
	for seed := range uint64(12) {
		random, s := rand.New(rand.NewPCG(seed, 81)), newScene(t, 400*node)
		labels, onsets, size := map[string][]uint32{}, map[int][]uint32{}, 2+random.IntN(2)
		spread := []int{4, 20, 45}[seed%3]
		for n := range groups {
			lines := every(2*port, 2*n*node, size)
			labels[fmt.Sprint("splitter=", n)] = lines
			for _, line := range lines {
				at := random.IntN(spread)
				onsets[at] = append(onsets[at], line)
			}
		}
		s.label("page: [{by: splitter, "+[]string{"lines: 2}]", "share: 100%}]"}[seed%2], labels)
		var down []uint32
		for window := range spread + 6 {
			if down = append(down, onsets[window]...); window >= spread {
				down = append(down, uint32((2*window+1)*node))
			}
			s.play(1, seen{clear: down})
		}
		rung := map[string]int{}
		for _, i := range s.saved {
			if !i.Ruled {
				continue
			}
			if rung[i.PagedFor] += i.pages; rung[i.PagedFor] != 1 || i.State != incident.Open || i.Lines != size {
				t.Fatalf("seed %d: %q is %s, and its splitter has rung %d times", seed, i.Title(), i.State, rung[i.PagedFor])
			}
		}
		if len(rung) != groups {
			t.Errorf("seed %d: %d of %d splitters have paged", seed, len(rung), groups)
		}
	}
}

// Lines that have paged for a rule are explained, so they are no background against which later ports would look like chance.
func TestPortsPageForALabelThoughOthersHaveJustDoneSo(t *testing.T) {
	const ports, size = 60, 4
	for seed := range uint64(8) {
		random, s := rand.New(rand.NewPCG(seed, 82)), newScene(t, 100*node)
		var labelled []uint32
		for n := range ports {
			labelled = append(labelled, span(n*node, size)...)
		}
		s.label("page: [{label: tier=vip, lines: 4}]", map[string][]uint32{"tier=vip": labelled})
		for failed := 0; failed < ports; {
			failed = min(ports, failed+1+random.IntN(4))
			s.play(1+random.IntN(2), seen{clear: labelled[:failed*size]})
			if s.pages() != failed {
				t.Fatalf("seed %d: %d ports have failed, and %d pages have rung: %q", seed, failed, s.pages(), s.titles())
			}
		}
	}
}
