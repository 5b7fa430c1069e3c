package placement

import (
	"cmp"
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
	idle []bool
	// relabelled says which committees were given another region in this step.
	relabelled []bool
	// before has the committees of the epoch in force. A rehearsal has none.
	before []Committee

	regional bool
	quotas   map[string]Quota // by region
	// regrouping says that every line is to be housed afresh, and housedBy which committees last took lines.
	regrouping bool
	housedBy   map[string][]int
	heirOf     map[string]uint32
	vacant     uint32 // see vacancy
	changed    bool
	// preparations counts the steps that made room for wider committees, or for a new one.
	preparations int
	// awaited has the regions for whose first committee this step is making room.
	awaited []string
}

// Step returns the next epoch. The draft must not be edited or stepped again.
func (d *Draft) Step(constraints Constraints) (*Epoch, error) {
	e := d.next
	if err := CheckRegions(d.Roster(), e.Inventory); err != nil {
		return nil, err
	}
	s := newStep(e, d.homes, constraints)
	// When regions first bind, nearly every line moves anyway.
	s.before, s.regrouping = d.current.Committees, d.regroup || s.regional && !d.wasRegional
	e.Whole = e.Whole || s.regrouping
	for c, committee := range d.current.Committees {
		s.idle[c] = len(committee.Lines) == 0
		s.worn[c] = newcomers(committee, e.Committees[c])
		s.frozen[c] = slices.ContainsFunc(committee.Lines, s.Fragile.Has)
	}
	if err := s.plan(); err != nil {
		return nil, err
	}
	s.advance()
	if err := s.checkServed(); err != nil {
		return nil, err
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
		relabelled: make([]bool, count), regional: e.Regional(), vacant: nowhere,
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
	s.heirOf, s.awaited = s.heirs(), nil
	s.retireSpares()
	s.meetQuotas()
	s.freezeLeftBehind()
	s.handOver()
	s.mend()
	switch {
	case s.leavers():
	case s.Widening():
		s.widen()
	case !slices.ContainsFunc(s.open(), func(c int) bool { return s.strays(c) > 0 }): // Else it could undo what mend has closed.
		s.grow()
	}
	s.rotate()
	s.moveLines()
}

func (s *step) leavers() bool {
	return slices.ContainsFunc(s.Collectors, func(c Collector) bool { return c.Leaving })
}

// regionOf returns the region whose committees test a line.
func (s *step) regionOf(line uint32) string {
	return served(s.Inventory, s.Inventory.PlaceIndex(line), s.regional)
}

// freezeLeftBehind keeps a committee's members while it has a pinned line of another region, which new ones might not reach.
// It also does in the step that gives it to another region, since its lines may be pinned by the time that takes effect.
func (s *step) freezeLeftBehind() {
	for c, committee := range s.before {
		handedOver := s.relabelled[c] && !s.idle[c] && !s.regrouping && !s.Change.Forced
		s.frozen[c] = s.frozen[c] || handedOver || slices.ContainsFunc(committee.Lines, func(line uint32) bool {
			return s.Pinned.Has(line) && s.Inventory.Active(line) && s.regionOf(line) != s.Committees[c].Region
		})
	}
}

// checkServed refuses a step that leaves some lines without a committee.
func (s *step) checkServed() error {
	open, trust := s.openByRegion(), ""
	if s.Departed > 0 { // Newcomers are doubtful, and could not sit together.
		trust = ", and trust the new ones with apply --trust"
	}
	for _, quota := range s.Quotas {
		switch {
		case len(open[quota.Region]) > 0, slices.Contains(s.awaited, quota.Region):
		case s.regional:
			return fmt.Errorf("no committee would be left to take the lines of region %q: let any change under way end first, or enrol more collectors that reach it, on other hosts%s", quota.Region, trust)
		default:
			return fmt.Errorf("no committee would be left to take the lines: enrol more collectors first%s", trust)
		}
	}
	return nil
}

func (s *step) openByRegion() map[string][]int {
	open := map[string][]int{}
	for _, c := range s.open() {
		open[s.Committees[c].Region] = append(open[s.Committees[c].Region], c)
	}
	return open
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
	return worn == s.worn[c] || s.idle[c] && s.loads[c] == 0 || bits.OnesCount64(worn) <= SeatsPerStep(s.Rule.PerLine) ||
		s.Excluded[s.Committees[c].Members[seat]]
}

// nextStep returns a step that follows e if no line is pinned.
func (e *Epoch) nextStep(excluded map[uint32]bool) (*step, error) {
	s := newStep(e.successor(), e.homes(), Constraints{Excluded: excluded})
	s.begin()
	return s, s.plan()
}

// begin readies a rehearsal for its next step.
func (s *step) begin() {
	for c, load := range s.loads {
		s.idle[c], s.worn[c], s.relabelled[c] = load == 0, 0, false
	}
	s.changed = false
}

func (e *Epoch) markUnfinished(constraints Constraints) {
	s, err := e.nextStep(constraints.Excluded)
	if err == nil {
		s.advance()
	}
	e.Change.Unfinished = s.changed
}

// maxSteps is far more than any change takes, besides its rotation. It keeps a fault in the rules from hanging an aggregator.
const maxSteps = 1000

var errEndless = errors.New("the change would never end: make it in smaller parts")

// Finish returns where the work begun by e ends if no line is pinned, and the number of further
// steps. It fails if some collector could never leave, or some line never be measured by all its members.
func (e *Epoch) Finish(excluded map[uint32]bool) (*Epoch, int, error) {
	s, err := e.nextStep(excluded)
	steps := 0
	if e.Change.Unfinished { // No step follows a cancel, even if its spares could form a committee.
		if err != nil {
			return nil, 0, err
		}
		most := maxSteps + sum(e.Committees, func(c Committee) int { return bits.OnesCount64(c.Stale) })
		for s.advance(); s.changed; s.advance() {
			s.begin()
			if steps++; steps > most {
				return nil, 0, errEndless
			}
		}
	}
	if at := slices.IndexFunc(s.Collectors, func(c Collector) bool { return c.Leaving }); at >= 0 {
		return nil, 0, fmt.Errorf("too few collectors would be left to fill the committee of %q: enrol others first, and say which ones they replace", s.Collectors[at].Name)
	}
	if s.Widening() {
		return nil, 0, fmt.Errorf("too few collectors can sit together in a committee of %d: enrol others on more hosts, or trust the new ones with apply --trust", s.Change.PerLine)
	}
	s.awaited = nil
	if err := cmp.Or(s.checkServed(), s.checkReach()); err != nil && e.Quotas != nil { // A cancel leaves everything where it is.
		return nil, 0, err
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
		// A committee that had no lines may have lost its members in staged, and been given a new line since.
		if after := staged.Committees[c]; after.Evacuated || slices.ContainsFunc(after.Members, func(id uint32) bool { return staged.Collectors[id].Retired }) {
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
