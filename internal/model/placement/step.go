package placement

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// SeatsPerStep is the most seats of a committee of k that change in one step: half of the minority that a committee can outvote.
func SeatsPerStep(k int) int { return max(1, (k-1)/4) }

// step is one bounded move towards what a draft wants.
type step struct {
	*Epoch
	Constraints
	random *rand.Rand
	homes  []uint32
	loads  []int // by committee
	// worn masks, by committee, the seats that count against SeatsPerStep.
	worn []uint64
	// frozen says which committees have a fragile line.
	frozen []bool
	// idle says which committees had no lines before this step.
	idle    []bool
	heirOf  map[string]uint32
	changed bool
}

// Step returns the next epoch. The draft must not be edited or stepped again.
func (d *Draft) Step(constraints Constraints) (*Epoch, error) {
	e := d.next
	s := newStep(e, d.homes, constraints)
	for c, committee := range d.current.Committees {
		s.idle[c] = len(committee.Lines) == 0
		s.worn[c] = newcomers(committee, e.Committees[c])
		s.frozen[c] = slices.ContainsFunc(committee.Lines, s.Fragile.Has)
	}
	if s.advance(); len(e.open()) == 0 {
		return nil, errors.New("no committee would be left to take the lines: enrol more collectors first")
	}
	for c, committee := range d.current.Committees {
		e.Committees[c].Newcomers = newcomers(committee, e.Committees[c])
	}
	e.setLines(s.homes)
	e.markUnfinished(constraints)
	d.moved = s.changed
	return e, e.check()
}

// Moved reports whether Step changed any seat, or any line's committee.
func (d *Draft) Moved() bool { return d.moved }

func newStep(e *Epoch, homes []uint32, constraints Constraints) *step {
	count := len(e.Committees)
	s := &step{
		Epoch: e, Constraints: constraints, random: e.key.stream("step", e.Number), homes: homes,
		loads: make([]int, count), worn: make([]uint64, count), idle: make([]bool, count), frozen: make([]bool, count),
	}
	if e.Change.Forced {
		s.Pinned, s.Fragile = nil, nil
	}
	for _, c := range homes {
		if c != nowhere {
			s.loads[c]++
		}
	}
	return s
}

func (s *step) advance() {
	s.heirOf = s.heirs()
	s.retireSpares()
	switch leavers := s.handOver(); {
	case leavers:
	case s.Widening():
		s.widen()
	default:
		s.grow()
	}
	s.rotate()
	s.moveLines()
}

func (s *step) openAtRandom() []int {
	open := s.open()
	shuffle(s.random, open)
	return open
}

// openBy returns the open committees by ascending rank, with ties in random order.
func (s *step) openBy(rank func(c int) int) []int {
	open := s.openAtRandom()
	slices.SortStableFunc(open, func(a, b int) int { return rank(a) - rank(b) })
	return open
}

func (s *step) close(c int) {
	s.Committees[c].Closed, s.Committees[c].Stale = true, 0
	s.changed = true
}

// newcomers masks the seats whose members differ.
func newcomers(before, after Committee) (seats uint64) {
	for seat, id := range after.Members {
		if seat >= len(before.Members) || id != before.Members[seat] {
			seats |= 1 << seat
		}
	}
	return seats
}

// mayChange reports whether a seat can get a new member in this step.
func (s *step) mayChange(c, seat int) bool {
	if s.frozen[c] && !s.spared(s.Committees[c].Members[seat], s.Epoch) {
		return false
	}
	worn := s.worn[c] | 1<<seat
	return worn == s.worn[c] || bits.OnesCount64(worn) <= SeatsPerStep(s.Rule.PerLine) ||
		s.Excluded[s.Committees[c].Members[seat]]
}

// nextStep returns a step that follows e if no line is pinned.
func (e *Epoch) nextStep(excluded map[uint32]bool) *step {
	s := newStep(e.successor(), e.homes(), Constraints{Excluded: excluded})
	s.begin()
	return s
}

// begin readies a rehearsal for its next step.
func (s *step) begin() {
	for c, load := range s.loads {
		s.idle[c], s.worn[c] = load == 0, 0
	}
	s.changed = false
}

func (e *Epoch) markUnfinished(constraints Constraints) {
	s := e.nextStep(constraints.Excluded)
	s.advance()
	e.Change.Unfinished = s.changed
}

// Finish returns where the work begun by e ends if no line is pinned, and
// the number of further steps. It fails if some collector could never leave.
func (e *Epoch) Finish(excluded map[uint32]bool) (*Epoch, int, error) {
	s, steps := e.nextStep(excluded), 0
	if e.Change.Unfinished { // No step follows a cancel, even if its spares could form a committee.
		for s.advance(); s.changed; s.advance() {
			s.begin()
			steps++
		}
	}
	if slices.ContainsFunc(s.Collectors, func(c Collector) bool { return c.Leaving }) {
		return nil, 0, errors.New("too few collectors would be left to fill a committee: enrol others first, and say which ones they replace")
	}
	if s.Widening() {
		return nil, 0, fmt.Errorf("too few collectors can sit together in a committee of %d: enrol others on more hosts, or trust the doubtful ones", s.Change.PerLine)
	}
	s.setLines(s.homes)
	return s.Epoch, steps, nil
}

// HoldBack returns staged, or else an epoch to stage in its place in which the
// lines that are pinned by now stay where they are.
func HoldBack(current, staged *Epoch, during Constraints) *Epoch {
	if staged.Change.Forced {
		return staged
	}
	homes, held := staged.homes(), false
	for c, committee := range current.Committees {
		if staged.Committees[c].Evacuated {
			continue
		}
		for _, line := range committee.Lines {
			if homes[line] != uint32(c) && homes[line] != nowhere && during.Pinned.Has(line) {
				homes[line], held = uint32(c), true
			}
		}
	}
	if !held {
		return staged
	}
	next := staged.successor()
	next.setLines(homes)
	next.markUnfinished(during)
	return next
}
