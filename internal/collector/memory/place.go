package memory

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

// A delay or a probe depends on who measures it. So a line that is worse than
// its anchor may only be far from this collector, or out of its reach. The collector's other lines tell which it is.

const (
	// A place is known once fewestPlaced lines are well on a metric, and they are most of those that have been compared.
	fewestPlaced = 4
	// One line in oddLines at either end is left out of a place.
	oddLines = 10
	// mostOf a fault's size counts as all of it.
	mostOf = 0.75
	// A successor in the same place gets leewayShare of the allowance.
	leewayShare = 0.1
)

// A place says how far over their anchors a collector measures its healthy lines, on one metric.
type place struct {
	Least float32 `json:"least"`
	Usual float32 `json:"usual"`
	Most  float32 `json:"most"`
	// single says that it is a guess for one line, which cannot show a fault by itself: see locate.
	single bool
}

// places holds them by metric. The offsets are not saved.
type places struct {
	known map[string]*place
	// offsets has each line's, or NaN if it is not well.
	offsets map[string]map[string]float32
	// misfits counts the series that were outside their anchors while others saw them well, less those that were within.
	misfits map[string]int
	// shifts has how far over their anchors the last few of those were that have become Own, if their metric may depend on the place.
	shifts map[string][]float32
	stale  map[string]bool
	// ownWell counts the collector's Own series that are calm, less the others. It is nil until it is needed in a window.
	ownWell map[string]int
}

func newPlaces() places {
	return places{map[string]*place{}, map[string]map[string]float32{}, map[string]int{}, map[string][]float32{}, map[string]bool{}, nil}
}

// note takes a series that is being checked. Vouched says that others see its line well, so any level is a healthy one.
func (ps places) note(name string, s detect.Series, told *anchor.Anchor, vouched bool) {
	if !s.Placed() && !s.Probes() || s.Own() || !s.Current() || told.Has(anchor.Blamed|anchor.Pending|anchor.Distrusted) {
		return
	}
	offset, measured := s.Offset(told)
	moved := *told
	ps.known[told.Metric].move(&moved)
	switch fit := s.Fit(told); {
	case fit == detect.Undecided || fit == detect.Void:
		return
	case fit == detect.Within || vouched && measured:
	case s.Fit(&moved) == detect.Within: // It must not take the place any further.
		return
	default:
		offset = float32(math.NaN())
	}
	if ps.offsets[told.Metric] == nil {
		ps.offsets[told.Metric] = map[string]float32{}
	}
	ps.offsets[told.Metric][name], ps.stale[told.Metric] = offset, true
}

// foreign counts a check, and reports whether this collector is sent its metric in other units, or the like.
// Most healthy lines then do not fit their anchors, so one more that does not is no sign of a fault.
func (ps places) foreign(c *check, s detect.Series, fit detect.Fit) bool {
	if s.Placed() || s.Probes() || c.told.Kind == anchor.NoLevel {
		return false
	}
	// It votes at once, or a line that is tested against its anchor could alert first.
	// The others may only be slow to find a fault, so the vote is taken back if they stop passing the line before the check is done.
	vote := oneIf(c.outvoted > 0 && (fit == detect.Outside || c.vote > 0)) - oneIf(fit == detect.Within)
	ps.misfits[c.told.Metric] += vote - c.vote
	c.vote = vote
	return ps.misfits[c.told.Metric] >= fewestPlaced
}

// noteShift takes a foreign series that the others have long seen well.
func (ps places) noteShift(s detect.Series, told *anchor.Anchor) {
	if shifts := ps.shifts[told.Metric]; !s.Alerts(told, false) && !told.Has(anchor.Distrusted) {
		ps.shifts[told.Metric] = append(shifts[max(len(shifts)-2*fewestPlaced, 0):], float32(s.Level())-told.Level)
	}
}

// shiftedAlike reports whether a foreign series is as far from its anchor as most of those are. The collector's place then explains it.
func (ps places) shiftedAlike(s detect.Series, a anchor.Anchor) bool {
	level, alike := a.Level, 0
	for _, shift := range ps.shifts[a.Metric] {
		a.Level = level + shift
		alike += oneIf(s.Fit(&a) == detect.Within)
	}
	return alike >= fewestPlaced && 2*alike > len(ps.shifts[a.Metric])
}

func (ps places) forget(name string) {
	for _, offsets := range ps.offsets {
		delete(offsets, name)
	}
}

// update follows the notes of a window. After a restart only the doubtful lines are compared, so too few leave a place as it is.
func (ps places) update(lines int) {
	for metric := range ps.stale {
		var well []float32
		for _, offset := range ps.offsets[metric] {
			if !math.IsNaN(float64(offset)) {
				well = append(well, offset)
			}
		}
		slices.Sort(well)
		switch n, all := len(well), len(ps.offsets[metric]); {
		case n >= fewestPlaced && 2*n > all:
			ps.known[metric] = &place{Least: well[n/oddLines], Usual: well[n/2], Most: well[n-1-n/oddLines]}
		case 2*all > lines:
			delete(ps.known, metric)
		}
	}
	clear(ps.stale)
}

// placeFor returns the collector's place on a metric of a line, or nil. A few lines that come alone are too few to show it.
// But if its own committee measured their anchors, and its other lines are as they were, it stands where it did then.
func (m *Memory) placeFor(l *line, s detect.Series, told *anchor.Anchor) *place {
	if known := m.places.known[told.Metric]; known != nil || l.past&anchor.Familiar == 0 || s.Own() || !s.Placed() && !s.Probes() {
		return known
	}
	if m.places.ownWell == nil {
		m.places.ownWell = map[string]int{}
		for position := range m.detector.Lines() {
			for _, other := range m.detector.Survey(position) {
				if other.Own() && other.Current() {
					m.places.ownWell[other.Key.Metric] += 2*oneIf(other.Calm()) - 1
				}
			}
		}
	}
	if m.places.ownWell[told.Metric] < fewestPlaced {
		return nil
	}
	return &place{Least: -told.Sizes[anchor.Below], Most: told.Sizes[anchor.Above]}
}

// locate gives a check its place. That is the collector's, unless this leaves it open whether a fault that the cluster has found is still there.
// The first level that was measured here may then be that of a repaired line, or have the fault on a shorter path. So the line
// is blind at that level, unless others still find its fault. A fall from it by about the size of the fault is a repair.
func (c *check) locate(l *line, s detect.Series, common *place) {
	c.leeway = s.Allowance(&c.told) * leewayShare
	c.place, c.near, c.hidden = common, common.near(s, &c.told, c.leeway), false
	offset, measured := s.Offset(&c.told)
	size := c.told.Sizes[anchor.Fault]
	if !measured || size == 0 || s.Own() || c.told.Has(anchor.Distrusted) {
		return
	}
	outside := s.Fit(c.anchor(l)) == detect.Outside
	seen := l.seen[s.Name]
	if seen.Met == nil {
		seen.Met = new(offset * float32(oneIf(outside)))
		l.seen[s.Name] = seen
	}
	met := *seen.Met
	surelyFaulty := common != nil && outside && common.fault(s, &c.told, s.Allowance(&c.told)) > 0
	mayBeFurther := common != nil && outside && met-c.told.Sizes[anchor.Above] >= mostOf*size
	mayBeNearer := met == 0 && c.mayBeNearer(l, common)
	if mayBeNearer && common != nil {
		met = common.Usual
	}
	fallen := (met - offset) / size
	switch {
	case surelyFaulty:
	case mayBeNearer, mayBeFurther && (fallen < 1-mostOf || fallen > mostOf):
		c.place, c.near, c.hidden = &place{met - size, met - size, met - size, true}, false, mayBeNearer
	}
}

// mayBeNearer reports whether a shorter path could hide the whole of a delay's fault from this collector, which has never seen it.
// No path takes less than no time, so a fault that is larger than the delay here cannot be hidden.
func (c *check) mayBeNearer(l *line, common *place) bool {
	level := c.told.Level
	if common != nil {
		level += common.Usual
	}
	measuredItself := !l.moved && l.past&anchor.Familiar != 0
	wouldSeeIt := measuredItself || c.fitted || c.witnessed || c.shifted
	return !wouldSeeIt && c.told.Sizes[anchor.Fault] < level
}

// move makes an anchor the one that this collector would have learnt. A line that is not known to be faulty may also be where it was.
func (p *place) move(a *anchor.Anchor) {
	switch fault := a.Sizes[anchor.Fault]; {
	case p == nil:
	case !a.Has(anchor.Blamed):
		a.Sizes[anchor.Above] = max(a.Sizes[anchor.Above], p.Most)
	case p.Least <= a.Sizes[anchor.Above] && -p.Most <= a.Sizes[anchor.Below]: // Only noise parts it from those who measured the anchor.
	case p.single || 4*max(p.Usual-fault, fault-p.Usual) > fault: // Or else the other lines may share the fault.
		a.Level, a.Sizes[anchor.Below], a.Sizes[anchor.Above] = a.Level+p.Usual, p.Usual-p.Least, p.Most-p.Usual
	}
}

// near reports whether a place is within an anchor's range, give or take some leeway.
func (p *place) near(s detect.Series, a *anchor.Anchor, leeway float32) bool {
	return p != nil && s.Placed() && max(p.Most-a.Sizes[anchor.Above], -p.Least-a.Sizes[anchor.Below]) <= leeway
}

// fault returns how much of a series' offset this place does not explain, if that is surely a fault, or else 0.
// One line may be further than the rest by the allowance, and by as much as they differ. Less will do if it is known to have a fault.
func (p *place) fault(s detect.Series, told *anchor.Anchor, allowance float32) float32 {
	offset, _ := s.Offset(told)
	enough := allowance + p.Most - p.Least
	if size := told.Sizes[anchor.Fault]; size > 0 {
		enough = min(enough, size/2)
	} else {
		offset -= max(-p.Most, 0)
	}
	return (offset - p.Most) * float32(oneIf(offset-p.Most > enough))
}
