package placement

import (
	"crypto/hmac"
	secure "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Key is the secret from which committees are drawn.
type Key [32]byte

// NewKey returns a random key.
func NewKey() Key {
	var key Key
	secure.Read(key[:]) //nolint:errcheck // It never fails.
	return key
}

// stream returns random numbers that cannot be predicted without the key.
func (k Key) stream(purpose string, epoch uint64) *rand.Rand {
	mac := hmac.New(sha256.New, k[:])
	fmt.Fprintf(mac, "%s/%d", purpose, epoch)
	return rand.New(rand.NewChaCha8([32]byte(mac.Sum(nil))))
}

// NewEpoch returns epoch 1: it deals the collectors into committees of rule.PerLine
// as [Fleet.Size] plans them, and each region's lines among its committees.
func NewEpoch(inventory *topology.Inventory, collectors []Collector, rule fdr.Params, key Key) (*Epoch, error) {
	return deal(&Epoch{Inventory: inventory, Collectors: slices.Clone(collectors), Rule: rule, Whole: true, key: key})
}

// NewScatteredEpoch is NewEpoch with each line dealt by itself, as in a cluster from before format 4 that has not
// been regrouped. Its loads are equal however few the ports, which tests and simulations rely on.
func NewScatteredEpoch(inventory *topology.Inventory, collectors []Collector, rule fdr.Params, key Key) (*Epoch, error) {
	return deal(&Epoch{Inventory: inventory, Collectors: slices.Clone(collectors), Rule: rule, key: key})
}

func deal(e *Epoch) (*Epoch, error) {
	if e.Inventory.Count() == 0 {
		return nil, errors.New("the inventory has no lines")
	}
	if err := CheckRegions(e.Collectors, e.Inventory); err != nil {
		return nil, err
	}
	l, err := e.Fleet().layOut(e.Rule.PerLine, nil)
	if err != nil {
		return nil, err
	}
	for id := range e.Collectors {
		e.Collectors[id].Succeeds = "" // There is nobody to replace yet.
	}
	e.Number, e.Compromised, e.Committees = 1, DefaultCompromised, l.dealSeats(e.key.stream("seats", 1))
	s := newStep(e, slices.Repeat([]uint32{nowhere}, e.Inventory.Len()), Constraints{})
	s.mixSeats()
	s.moveLines()
	e.setLines(s.homes)
	return e, nil
}

// dealSeats draws the collectors that fill each share, and deals them round their region's committees.
// A host's are dealt one after another and number at most the committees, so none meets one twice.
func (l *layout) dealSeats(random *rand.Rand) (committees []Committee) {
	drawn := make([]int, len(l.fleet.groups)) // A group's hosts give one collector each, in turn.
	for _, g := range l.fleet.groups {
		shuffle(random, g.hosts)
		for _, host := range g.hosts {
			shuffle(random, host)
		}
	}
	for _, r := range l.regions {
		own, next := slices.Repeat([]Committee{{Region: r.region}}, r.Committees), 0
		for _, s := range r.shares {
			for _, link := range s.links {
				hosts, from, seats := l.fleet.groups[link.group].hosts, drawn[link.group], l.arcs[link.arc].flow
				for first := from; first < from+min(seats, len(hosts)); first++ {
					for turn := first; turn < from+seats; turn += len(hosts) {
						c := &own[next%len(own)]
						c.Members, next = append(c.Members, hosts[turn%len(hosts)][turn/len(hosts)]), next+1
					}
				}
				drawn[link.group] += seats
			}
		}
		committees = append(committees, own...)
	}
	return committees
}

// mixSeats shuffles the members that one region lends to another. Dealt in turn, two
// large hosts would meet in all their committees or in none.
func (s *step) mixSeats() {
	open := s.openByRegion()
	for _, region := range slices.Sorted(maps.Keys(open)) {
		var all []seat
		for _, c := range open[region] {
			for index := range s.Committees[c].Members {
				all = append(all, seat{c, index})
			}
		}
		s.redraw(all)
	}
}

// nowhere is the committee of a line that has none.
const nowhere = ^uint32(0)

// setLines fills the committees' lists from each line's committee.
func (e *Epoch) setLines(home []uint32) { e.setLinesByRuns(paged.RunsIn(home)) }

// setLinesByRuns is quick because a port's lines mostly have one committee, and ids that follow each other.
func (e *Epoch) setLinesByRuns(homes iter.Seq2[paged.Run, uint32]) {
	sizes := make([]uint32, len(e.Committees))
	for run, c := range homes {
		if c != nowhere {
			sizes[c] += run.To - run.From
		}
	}
	for c, size := range sizes {
		e.Committees[c].Lines = make([]uint32, 0, size)
	}
	for run, c := range homes {
		if c == nowhere {
			continue
		}
		lines := e.Committees[c].Lines
		for id := run.From; id < run.To; id++ {
			lines = append(lines, id)
		}
		e.Committees[c].Lines = lines
	}
}

// homes is the inverse of setLines.
func (e *Epoch) homes() []uint32 {
	home := slices.Repeat([]uint32{nowhere}, e.Inventory.Len())
	for c, committee := range e.Committees {
		for _, id := range committee.Lines {
			home[id] = uint32(c)
		}
	}
	return home
}
