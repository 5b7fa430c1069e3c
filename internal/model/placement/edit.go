package placement

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// Edited returns the epoch, under a new number, with the lines of an inventory that was built on its own.
// No line and no seat moves. If some should, as when a line is rewired to another port, the result is
// [Change.Unfinished], and a move follows. why is its reason, unless e has unfinished work of its own.
func (e *Epoch) Edited(inventory *topology.Inventory, number uint64, first int64, why Change) (*Epoch, error) {
	return e.EditedWithPast(func(uint64) *Epoch { return nil }, inventory, number, first, why)
}

// EditedWithPast is Edited, and gives a line that returns its last committee even long after its retirement.
func (e *Epoch) EditedWithPast(past Past, inventory *topology.Inventory, number uint64, first int64, why Change) (*Epoch, error) {
	next := e.derive()
	next.Number, next.Edit = number, Edit{Move: e.Move(), Epoch: number, First: first}
	if !e.Change.Unfinished {
		next.Change, next.Change.Learnt = why, e.Change.Learnt
	}
	return next, next.takeLines(e, inventory, e.lastHomes(inventory, past))
}

// Following returns a staged move, edited as the epoch before it has just been.
func (e *Epoch) Following(edited *Epoch) (*Epoch, error) {
	next := e.derive()
	next.Number, next.Edit = edited.Number+1, Edit{Move: e.Move(), Epoch: edited.Number, First: edited.Edit.First}
	return next, next.takeLines(e, edited.Inventory, edited.home)
}

// Rebased returns a move that is yet to be staged, with the lines of the epoch that it now follows.
// withdrawn lists the new lines that it was planned with, if their ids have gone to others since.
func (e *Epoch) Rebased(base *Epoch, withdrawn []uint32, number uint64) (*Epoch, error) {
	next := e.derive()
	next.Number, next.Change.After = number, base.Number
	if e.Inventory == base.Inventory {
		return next, nil
	}
	if len(withdrawn) > 0 {
		fewer, without := e.Inventory.Amend(), e.derive()
		for _, line := range withdrawn {
			fewer.Retire(line)
		}
		without.retireLines(e, fewer.Done(), withdrawn)
		e = without
	}
	return next, next.takeLines(e, base.Inventory, base.home)
}

// home returns a line's committee, or nowhere.
func (e *Epoch) home(line uint32) uint32 { return e.homeIndex().At(line) - 1 }

// retireLines gives e, which was derived from base, an inventory in which some of its lines are retired.
func (e *Epoch) retireLines(base *Epoch, inventory *topology.Inventory, lines []uint32) {
	e.Inventory, e.Committees = inventory, slices.Clone(base.Committees)
	e.shareSeats(base)
	e.linesOnce.Do(func() { e.homeOf = base.homeIndex().Fork() })
	e.rehouse(lines, slices.Repeat([]uint32{nowhere}, len(lines)))
}

// takeLines gives e, which was derived from base, another inventory. New lines go to their preferred committees, if they can.
func (e *Epoch) takeLines(base *Epoch, inventory *topology.Inventory, preferred func(line uint32) uint32) (err error) {
	if inventory.Count() == 0 {
		return errors.New("no line would be left")
	}
	if e.Rule, err = fdr.DefaultParams(inventory.Count(), base.Rule.PerLine, base.Rule.Alpha()); err != nil {
		return err
	}
	if _, err := fdr.NewRule(e.Rule); err != nil { // A lone clear fault must still alert among so many lines.
		return err
	}
	d := topology.Compare(base.Inventory, inventory)
	e.retireLines(base, inventory, d.LinesRetired)
	arrivals := e.newArrivals(slices.Concat(d.LinesAdded, d.LinesRewired))
	e.rehouse(d.LinesAdded, arrivals.house(len(d.LinesAdded), preferred))

	e.Change.ForceEnds = e.Change.ForceEnds || e.Change.Forced && !e.Change.Unfinished
	if e.Regional() && !maps.EqualFunc(base.Inventory.ByRegion(), inventory.ByRegion(), alikeInSize) {
		e.Quotas, e.Change.Unfinished = nil, true
	}
	e.Change.Unfinished = e.Change.Unfinished || arrivals.astray() || e.drifted() > base.drifted()
	return nil
}

// alikeInSize reports whether two counts of lines are on the same step of a scale that rises by slack.
func alikeInSize(a, b int) bool {
	step := func(lines int) int { return int(math.Log(float64(lines)) / math.Log(1+slack)) }
	return step(a) == step(b)
}

// rehouse retires some lines, or gives new ones their committees. The lines are ascending.
func (e *Epoch) rehouse(lines, homes []uint32) {
	changes := map[uint32][]uint32{}
	for i, line := range lines {
		c := min(homes[i], e.homeOf.At(line)-1) // The other is nowhere.
		changes[c] = append(changes[c], line)
		e.homeOf.Set(line, homes[i]+1)
	}
	for c, changed := range changes {
		e.Committees[c].Lines = lineset.Xor(e.Committees[c].Lines, changed)
	}
}

// drifted counts the open committees whose loads are too far from their region's mean.
func (e *Epoch) drifted() (count int) {
	loads := map[string][]int{}
	for _, c := range e.open() {
		loads[e.Committees[c].Region] = append(loads[e.Committees[c].Region], len(e.Committees[c].Lines))
	}
	for _, region := range loads {
		_, floor, ceiling := loadBounds(sum(region, func(load int) int { return load }), len(region))
		for _, load := range region {
			if load < floor || load > ceiling {
				count++
			}
		}
	}
	return count
}

// arrivals are the lines that an edit puts at some place. They are housed by the rules of any
// step, in a model whose inventory has only them, so that the cost does not grow with the other lines.
type arrivals struct {
	epoch *Epoch
	// lines has the real id of each of the model's lines.
	lines  []uint32
	model  *housing
	takers map[string][]int
}

func (e *Epoch) newArrivals(lines []uint32) *arrivals {
	v, few, placeIn := e.Inventory, new(topology.Inventory).Amend(), map[uint32]uint32{}
	for _, line := range lines {
		place := v.PlaceIndex(line)
		if _, known := placeIn[place]; !known {
			placeIn[place] = few.AddPlace(v.PlaceAt(place))
		}
		few.Put(few.Issue(""), placeIn[place])
	}
	model := e.derive()
	model.Inventory = few.Done()
	s := newStep(model, slices.Repeat([]uint32{nowhere}, len(lines)), Constraints{})
	for c, committee := range e.Committees {
		s.loads[c] = len(committee.Lines)
	}
	a := &arrivals{epoch: e, lines: lines, model: newHousing(s), takers: s.takers()}
	if slices.ContainsFunc(a.model.node, func(node topology.GroupID) bool { return node != topology.NoGroup }) {
		a.findNeighbours(placeIn)
	}
	return a
}

// findNeighbours tells the model which committees have the other lines of its ports and nodes.
func (a *arrivals) findNeighbours(placeIn map[uint32]uint32) {
	v, h, nodeIn := a.epoch.Inventory, a.model, map[topology.GroupID]topology.GroupID{}
	near, arriving := lineset.NewBitmap(v.PlaceCount()), lineset.NewBitmap(v.Len())
	for real, place := range placeIn {
		if h.whole[place] = indivisible(v, real); h.whole[place] {
			near.Add(real)
		}
		if node := groupAt(v, real, topology.Node); node != topology.NoGroup {
			nodeIn[node] = h.node[place]
		}
	}
	for real := range uint32(v.PlaceCount()) {
		if _, wanted := nodeIn[groupAt(v, real, topology.Node)]; wanted {
			near.Add(real)
		}
	}
	arriving.Add(a.lines...)
	ports := map[uint32]*vote{}
	neighbour := func(real, home uint32) {
		if place, wanted := placeIn[real]; wanted {
			h.home[place] = home
		}
		if node, wanted := nodeIn[groupAt(v, real, topology.Node)]; wanted && !slices.Contains(h.nodeHomes[node], int(home)) {
			h.nodeHomes[node] = append(h.nodeHomes[node], int(home))
		}
	}
	for line, real := range v.PlaceIndexes {
		if !near.Has(real) || arriving.Has(line) {
			continue
		}
		switch home := a.epoch.homeOf.At(line) - 1; {
		case !a.takes(home, served(v, real, h.regional)):
		case !indivisible(v, real):
			neighbour(real, home)
		case ports[real] == nil:
			ports[real] = &vote{home, 1}
		default: // A line that was rewired to the port may still be elsewhere.
			ports[real].cast(home)
		}
	}
	for _, real := range slices.Sorted(maps.Keys(ports)) {
		neighbour(real, ports[real].home)
	}
}

func (a *arrivals) takes(committee uint32, region string) bool {
	_, found := slices.BinarySearch(a.takers[region], int(committee))
	return found
}

// house returns the committees of the first so many lines.
func (a *arrivals) house(count int, preferred func(line uint32) uint32) []uint32 {
	h, homeless := a.model, map[string][]uint32{}
	for line := range uint32(count) {
		if home := preferred(a.lines[line]); home != nowhere && a.suits(line, home) {
			h.homes[line] = home
			h.loads[home]++
			if place := h.placeOf(line); h.whole[place] { // The rest of its port follows it.
				h.home[place] = home
			}
			continue
		}
		homeless[h.regionOf(line)] = append(homeless[h.regionOf(line)], line)
	}
	for _, region := range slices.Sorted(maps.Keys(homeless)) {
		takers := a.takers[region]
		if len(takers) == 0 { // They wait there for the move that gives their region a committee.
			open := h.open()
			takers = []int{slices.MaxFunc(open, func(a, b int) int { return h.reachers(a, region) - h.reachers(b, region) })}
		}
		h.newDistrict(takers, len(homeless[region])).house(homeless[region])
	}
	return h.homes[:count]
}

// suits reports whether a committee takes the region of one of the model's lines, and has its port or node if any does.
func (a *arrivals) suits(line, committee uint32) bool {
	h := a.model
	place := h.placeOf(line)
	if !a.takes(committee, h.regionOf(line)) {
		return false
	}
	if h.whole[place] && h.home[place] != nowhere {
		return h.home[place] == committee
	}
	homes := h.nodeHomes[h.node[place]]
	return len(homes) == 0 || slices.Contains(homes, int(committee))
}

// astray reports whether some line, once all are housed, is on a committee of another region, or apart from its port.
func (a *arrivals) astray() bool {
	h := a.model
	for i, line := range a.lines {
		home, place := a.epoch.homeOf.At(line)-1, h.placeOf(uint32(i))
		if h.home[place] == nowhere {
			h.home[place] = home
		}
		if !a.takes(home, h.regionOf(uint32(i))) || h.whole[place] && h.home[place] != home {
			return true
		}
	}
	return false
}
