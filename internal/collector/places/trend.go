package places

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Changes are measured in the tolerance of one line, which is 2 dB unless the config says otherwise.
const (
	// leastStep is the smallest change of a pool that counts.
	leastStep = 0.25
	// A step must also be so many times the usual size of the pool's changes. stepP is the chance of that under a normal law.
	stepSizes, stepP = 7.7, 6.9e-15
	// That size is learnt from warmPolls at first, and over the last mostPolls in the end.
	warmPolls, mostPolls = 20, 5000
	// A step counts once it has lasted so many more polls after its first. That is two, less the readings that may go missing.
	lastingPolls = 1.75
	// Meanwhile it must keep this share of the threshold, since the drift goes on.
	lastingShare = 2.0 / 3

	// A fall is repaired once its level has been back within repairedShare of it, and within leastFall, for repairPolls more.
	repairedShare, repairPolls = 1.0 / 3, 0.9
	// A level that has stood for longestFall is the new normal. One that has risen is not until after riseSettles.
	longestFall, riseSettles = 7 * 24 * time.Hour, time.Hour
)

// A step is where a pool's newest readings are, against its lines' usual levels.
type step int8

const (
	better step = iota - 1
	steady
	worse
)

// A trend is what is known of one gauge in one pool.
type trend struct {
	fresh int // readings since the last test
	// step has lasted for stepPolls after its first. Unless it is steady, the lines learn nothing.
	step      step
	stepPolls float64
	// square is the mean square of its changes, over so many polls.
	square, polls float64
	// warmed is the last window in which it had too few polls to find a step. cleared is as in a Witness.
	warmed, cleared int64

	fall fall
	// rise is by how much it has lately stepped up. To lose that again is no fault.
	rise       float64
	riseWindow int64
}

// A fall is a step for the worse that has lasted, and is not repaired. Its size is 0 if there is none.
type fall struct {
	size   float64
	window int64
	// was and now are the pool's mean levels, in the metric's units.
	was, now float64
	// backPolls is for how long it has seemed repaired, or -1.
	backPolls float64
}

// threshold returns the least change that is a step. A size that is learnt from few polls may be far too small.
func (t *trend) threshold() float64 {
	if t.polls < warmPolls {
		return math.Inf(1)
	}
	return max(leastStep, stepSizes*math.Sqrt(t.square*(1+30/t.polls)))
}

// leastFall is the least that must be left of a step for it to count. A repair that leaves more has not ended the fall.
func (t *trend) leastFall() float64 { return lastingShare * t.threshold() }

// test takes in a pool's fresh readings.
func (g *Gauges) test(m *gauge, pool int, window int64) {
	t, lines := &m.trends[pool], g.pools[pool].Lines
	fresh := t.fresh
	t.fresh = 0
	change, current := g.change(m, lines, window, func(l *level) float32 { return l.usual })
	if current < max(fdr.FewestInPlace, len(lines)/3) {
		t.step = steady
		return
	}
	polls := min(float64(fresh)/float64(current), 1)
	if t.polls < warmPolls {
		t.warmed = window
	}
	if time.Duration(window-t.fall.window)*g.window >= longestFall {
		t.fall = fall{}
	}
	if time.Duration(window-t.riseWindow)*g.window >= riseSettles {
		t.rise = 0
	}
	if t.lasts(change, polls) {
		if t.takeStep(m, lines, change, window); t.fall.window == window {
			g.falls++
		}
		t.settle(m, lines)
	}
	if t.fall.size > 0 && g.repaired(m, pool, window, polls) {
		t.fall, t.cleared = fall{}, window
		t.settle(m, lines)
	}
}

// lasts takes the pool's change after some more polls, and reports whether it is a step that has lasted.
func (t *trend) lasts(change, polls float64) bool {
	now := steady
	if math.Abs(change) >= t.threshold() {
		now = step(math.Copysign(1, change))
	} else if t.step != steady && float64(t.step)*change >= t.leastFall() {
		now = t.step
	}
	switch now {
	case steady:
		t.polls = min(t.polls+polls, mostPolls)
		t.square += (change*change - t.square) * polls / t.polls
		t.step = steady
	case t.step:
		t.stepPolls += polls
	default:
		t.step, t.stepPolls = now, 0
	}
	return t.step != steady && t.stepPolls >= lastingPolls
}

// takeStep begins, deepens or ends a fall.
func (t *trend) takeStep(m *gauge, lines []int, change float64, window int64) {
	switch f := &t.fall; {
	case f.size > 0 && f.size+change < t.leastFall():
		*f, t.cleared = fall{}, window
	case f.size > 0: // What a repair in steps has left is measured against the whole fall.
		f.size += max(change, 0)
	case change < 0:
		t.rise, t.riseWindow, t.cleared = t.rise-change, window, window
	case change-t.rise < t.leastFall():
		t.rise = max(t.rise-change, 0)
	default:
		*f, t.rise = fall{size: change, window: window, backPolls: -1}, 0
		for _, line := range lines {
			l := &m.levels[line]
			l.before = unknown
			if l.current(window) {
				l.before = l.usual
			}
		}
	}
}

// settle has the lines go on from their newest readings.
func (t *trend) settle(m *gauge, lines []int) {
	t.step = steady
	for _, line := range lines {
		m.levels[line].usual = m.levels[line].newest
	}
}

// repaired measures a pool's fall again, and reports whether it is over. It is too once hardly a line is left that could show that.
func (g *Gauges) repaired(m *gauge, pool int, window int64, polls float64) bool {
	f, lines := &m.trends[pool].fall, g.pools[pool].Lines
	left, current := g.change(m, lines, window, func(l *level) float32 { return l.before })
	if current < fdr.FewestInPlace {
		return len(g.levelsBefore(m, pool)) < fdr.FewestInPlace
	}
	f.was = 0
	for _, line := range lines {
		if l := &m.levels[line]; l.current(window) && !math.IsNaN(float64(l.before)) {
			f.was += float64(l.before) / float64(current)
		}
	}
	f.now = f.was + m.worse*left*m.tolerance(f.was)
	switch {
	case left > min(repairedShare*f.size, m.trends[pool].leastFall()):
		f.backPolls = -1
	case f.backPolls < 0:
		f.backPolls = 0
	default:
		f.backPolls += polls
	}
	return f.backPolls >= repairPolls
}

// change returns how much worse a pool's current lines are than some earlier levels, and how many they are.
//
// It is their median or the mean of their middle half, whichever is nearer to 0. A minority that is far off moves only
// the mean. Readings in whole decibels move the median in jumps.
func (g *Gauges) change(m *gauge, lines []int, window int64, from func(*level) float32) (change float64, current int) {
	changes, sign := g.scratch[:0], m.worse
	for _, line := range lines {
		l := &m.levels[line]
		if earlier := float64(from(l)); l.current(window) && !math.IsNaN(earlier) {
			if tolerance := m.tolerance(earlier); tolerance > 0 {
				changes = append(changes, sign*(float64(l.newest)-earlier)/tolerance)
			}
		}
	}
	if g.scratch = changes; len(changes) == 0 {
		return 0, 0
	}
	slices.Sort(changes)
	n := len(changes)
	middle, mean := changes[n/4:n-n/4], 0.0
	for _, c := range middle {
		mean += c / float64(len(middle))
	}
	lower, upper := changes[(n-1)/2], changes[n/2]
	return max(min(mean, lower), min(max(mean, upper), 0)), n
}
