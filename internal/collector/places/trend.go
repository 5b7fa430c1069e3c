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
	// A fall alerts for doubtAfter from a poll that does not show it, or from one that is missed.
	doubtAfter = time.Minute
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
	// tested is the last window that had readings enough for a test, but for those at the end of a pause.
	tested int64
	pause  pause
	pace   pace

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
	// shownUntil is the window until which its readings speak for it, or 0 if it has had none in this run.
	shownUntil int64
}

// threshold returns the least change that is a step, where the drift may be so many times the usual.
// A size that is learnt from few polls may be far too small.
func (t *trend) threshold(stretch float64) float64 {
	if t.polls < warmPolls {
		return math.Inf(1)
	}
	return max(leastStep, stretch*stepSizes*math.Sqrt(t.square*(1+30/t.polls)))
}

// leastFall is the least that must be left of a step for it to count. A repair that leaves more has not ended the fall.
func (t *trend) leastFall() float64 { return lastingShare * t.threshold(1) }

// test takes in a pool's fresh readings.
func (g *Gauges) test(m *gauge, pool int, window int64) {
	t, lines := &m.trends[pool], g.pools[pool].Lines
	fresh := t.fresh
	t.fresh = 0
	change, current := g.change(m, lines, window, usualOf, m.tolerances)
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
	threshold := t.threshold(1)
	if t.pause.open() {
		threshold = g.thresholdAfterPause(t, window)
	}
	switch {
	case t.lasts(change, polls, threshold):
		size, _ := g.change(m, lines, window, usualOf, m.compounded)
		if t.takeStep(m, lines, size, window); t.fall.window == window {
			g.falls++
		}
		t.settle(m, lines)
	case t.step != steady: // It has yet to last.
	case t.pause.open(): // It has come back well, so the next poll is held against this one.
		t.settle(m, lines)
	case t.tested != 0:
		t.pace.take(change, time.Duration(window-t.tested)*g.window)
	}
	if t.fall.size > 0 && g.repaired(m, pool, window, polls) {
		t.fall, t.cleared = fall{}, window
		t.settle(m, lines)
	}
	if !t.pause.open() {
		t.tested = window
	}
}

// lasts takes the pool's change after some more polls, and reports whether it is a step that has lasted.
func (t *trend) lasts(change, polls, threshold float64) bool {
	now := steady
	if math.Abs(change) >= threshold {
		now = step(math.Copysign(1, change))
	} else if t.step != steady && float64(t.step)*change >= lastingShare*threshold {
		now = t.step
	}
	switch {
	case now == steady && t.pause.open(): // It says nothing of the usual drift.
		t.step = steady
	case now == steady:
		t.polls = min(t.polls+polls, mostPolls)
		t.square += (change*change - t.square) * polls / t.polls
		t.step = steady
	case now == t.step:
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
	t.step, t.pause = steady, pause{}
	for _, line := range lines {
		m.levels[line].usual = m.levels[line].newest
	}
}

// repaired measures a pool's fall again, and reports whether it is over. It is too once hardly a line is left that could show that.
func (g *Gauges) repaired(m *gauge, pool int, window int64, polls float64) bool {
	f, lines := &m.trends[pool].fall, g.pools[pool].Lines
	left, current := g.change(m, lines, window, func(l *level) float32 { return l.before }, m.tolerances)
	if current < fdr.FewestInPlace {
		return len(g.levelsBefore(m, pool)) < fdr.FewestInPlace
	}
	f.was = 0
	var gap uint32
	for _, line := range lines {
		if l := &m.levels[line]; l.current(window) && !math.IsNaN(float64(l.before)) {
			f.was += float64(l.before) / float64(current)
			gap = max(gap, l.gap)
		}
	}
	f.now = f.was + m.worse*left*m.tolerance(f.was)
	switch {
	case left > min(repairedShare*f.size, m.trends[pool].leastFall()):
		f.backPolls, f.shownUntil = -1, window+int64(gap)
	case f.backPolls < 0:
		f.backPolls, f.shownUntil = 0, window
	default:
		f.backPolls += polls
	}
	return f.backPolls >= repairPolls
}

func usualOf(l *level) float32 { return l.usual }

// tolerances returns how much worse one level is than an earlier one, in the tolerance of that. It is NaN if that has none.
func (m *gauge) tolerances(earlier, level float64) float64 {
	tolerance := m.tolerance(earlier)
	if tolerance <= 0 {
		return math.NaN()
	}
	return m.worse * (level - earlier) / tolerance
}

// compounded is tolerances for steps that must add up. Where a tolerance is a share of the level, as with watts, each is a share of what the last one left.
func (m *gauge) compounded(earlier, level float64) float64 {
	plain, ratio := m.tolerances(earlier, level), m.tolerance(level)/m.tolerance(earlier)
	growth := (ratio - 1) / plain // of the tolerance, for each one that the level worsens by
	if plain == 0 || ratio <= 0 || growth == 0 || growth <= -1 {
		return plain
	}
	return math.Log(ratio) / math.Log1p(growth)
}

// change returns how much worse a pool's current lines are than some earlier levels, and how many they are.
//
// It is their median or the mean of their middle half, whichever is nearer to 0. A minority that is far off moves only
// the mean. Readings in whole decibels move the median in jumps.
func (g *Gauges) change(m *gauge, lines []int, window int64, from func(*level) float32, measure func(earlier, level float64) float64) (change float64, current int) {
	changes := g.scratch[:0]
	for _, line := range lines {
		l := &m.levels[line]
		if earlier := float64(from(l)); l.current(window) && !math.IsNaN(earlier) {
			if c := measure(earlier, float64(l.newest)); !math.IsNaN(c) {
				changes = append(changes, c)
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
