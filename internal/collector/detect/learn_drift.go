package detect

import (
	"math"
	"time"
)

// A baseline follows its gauge, or a daily cycle would alert. These two rules keep it from following a fault:
// one bounds how far it goes in all, and the other finds a step that is too small for any one window to show.

const (
	// A baseline follows a decay for driftTolerances from its home. The line alerts a tolerance later.
	driftTolerances = 2
	// It follows none that loses plungeTolerances within about an hour.
	plungeTolerances = 2.5
	// After a step past the tolerance, at least stepShare of the windows are past it. Before, at most half are.
	stepShare = 0.8
	// Its p-value is multiplied by stepCost, so that it takes little of the risk.
	stepCost = 10
	// With windows that are further apart than slowestStep, a daily cycle would pass for a step. So it counts only where
	// most lines have none, and has no verdict until it has lasted a day.
	slowestStep = 90 * time.Second
)

// A home is the level that a gauge had when it was warm. It follows only improvements, and those over days.
// A delay's is the least of its first day, which is that of its path with no queue.
type home struct {
	Level float64
	Known bool
	Cycle cycle
}

// followHome takes a healthy window.
func (b *baseline) followHome(m *metric, elapsed time.Duration) {
	switch h := &b.Home; {
	case !h.Known:
		h.Level, h.Known = b.Level*oneIf(b.Age >= WarmUp), b.Age >= WarmUp
	case !m.improves(b.Level - h.Level):
	case m.quantity == delay && !m.strict() && !h.Cycle.Record.spansADay(): // It may have warmed up in a busy evening.
		h.Level = b.Level
	default:
		h.Level += (b.Level - h.Level) * min(float64(elapsed)/float64(rangeMemory), 0.01)
	}
}

// atHome reports whether a baseline has hardly moved since it was warm. Rounding alone may move it by most of a step.
func (b *baseline) atHome(m *metric) bool {
	return b.Home.Known && math.Abs(b.Level-b.Home.Level) <= max(m.settling(b.Home.Level)/4, min(b.Step, m.step)*2/3)
}

// measurement reports whether a series is a level of its line, and not of how much that is used.
func (y *reference) measurement(m *metric, s *series) bool {
	return !s.Reader.Counter && m.role == noRole && !m.errors() && !m.volume && !y.count && !y.events
}

// tetherOf returns how far a baseline may drift from its home, beyond its cycle, or 0 if it need not stay there.
// A signal has a fixed level by design. Any other gauge has one if most lines keep theirs.
func (y *reference) tetherOf(m *metric, s *series) float64 {
	h := &s.Baseline.Home
	fixed := h.Known && (m.isSignal() || m.homebound) && y.measurement(m, s)
	if !fixed || math.IsInf(s.swingTo(m, high), 1) {
		return 0
	}
	tether := max(-m.moveOf(-driftTolerances, h.Level)-m.stepMargin(h.Level), driftTolerances*max(y.noise, y.roam))
	if m.quantity == delay { // A busy evening may double it.
		return max(tether, h.Level)
	}
	return tether
}

// tetherTo returns the tether on one side, lengthened by a swing that is due.
func (y *reference) tetherTo(m *metric, h *home, side int) float64 {
	if y.swing[side] == 0 {
		return y.tether
	}
	slack := max(y.noise/m.settling(h.Level), 1)
	return max(y.tether, math.Abs(m.moveOf(signs[side]*(y.swing[side]+slack), h.Level))-m.stepMargin(h.Level))
}

// reelIn draws a baseline back to its tether if it has followed a swing that did not end in time.
func (b *baseline) reelIn(m *metric, y *reference) {
	for _, side := range m.sides {
		if h := &b.Home; y.tether > 0 && h.Cycle.Swings[side].Peak > 0 && y.swing[side] == 0 && !m.improves(signs[side]) && signs[side]*(b.Level-h.Level) > y.tether+y.tolerance[side] {
			b.move(h.Level + signs[side]*y.tether)
			b.Least, b.Most = min(h.Level, b.Level), max(h.Level, b.Level)
		}
	}
}

// tethered shortens a move of the baseline, so that it ends just past its tether at the most.
func (b *baseline) tethered(m *metric, y *reference, move float64) float64 {
	if y.tether == 0 || m.improves(move) {
		return move
	}
	side := high
	if move < 0 {
		side = low
	}
	const justPast = 1.01
	room := justPast*y.tetherTo(m, &b.Home, side) - signs[side]*(b.Level-b.Home.Level)
	return signs[side] * min(math.Abs(move), max(room, 0))
}

// heldBack reports whether a baseline has followed a decay as far as it may, and a move goes further still.
// It is running away from its anchor, which the other lines do not, or it is at the end of its tether.
func (b *baseline) heldBack(m *metric, y *reference, move float64) bool {
	side := high
	if move < 0 {
		side = low
	}
	lead, away := b.Level-b.Anchor, b.Level-b.Home.Level
	swinging := y.swing[side] > 0 && signs[side]*b.fromHome(m) < y.swing[side]+1
	leashed := y.leash > 0 && lead*move > 0 && math.Abs(lead) > y.leash && !swinging
	tethered := y.tether > 0 && away*move > 0 && math.Abs(away) > y.tetherTo(m, &b.Home, side)
	return (leashed || tethered) && !m.improves(move)
}

// plunged reports whether a signal's baseline has followed part of a quick, deep decay, so that the rest could pass for noise.
// A signal's first day would have shown a daily dip of that depth.
func (t *sideTest) plunged() bool {
	s, b, m := t.series, &t.series.Baseline, t.m
	c := &b.Home.Cycle
	if t.tether == 0 || !m.isSignal() || !c.Record.spansADay() || s.Fault.Probation > 0 || t.atFormer {
		return false
	}
	side := low
	if b.Last > b.Anchor {
		side = high
	}
	depth := min(signs[side]*m.tolerancesTo(b.Last, b.Anchor), signs[side]*m.tolerancesTo(t.previous, b.Anchor))
	if depth < plungeTolerances || m.improves(signs[side]) || signs[side]*(b.Level-b.Anchor) < m.settling(b.Anchor)/4 {
		return false
	}
	usual := c.usualDepth(side, s.Reader.LastTime)
	return usual == 0 || !asDeepAs(signs[side]*b.fromHome(m), usual)
}

// decayLasts reports whether a decay that has alerted is still beyond its baseline, which is itself past the tolerance from where it began.
// A line that had drifted so far before a step is repaired with that step.
func (t *sideTest) decayLasts() bool {
	s := t.series
	stepped := s.Baseline.Home.Cycle.Trip.Jumps == jumpWindows || math.Abs(t.distance()) < math.Abs(s.Fault.Stands)/4
	return t.decayed && s.Departed && !stepped
}

// rewindDecay takes a window that alerts. If a signal's baseline has followed the start of that decay, it goes back to where it stood before.
// Otherwise the fault would end as soon as it eased a little, with most of it left. A line that has aged goes back only as far as it was in the last few days.
func (t *sideTest) rewindDecay() {
	b, f := &t.series.Baseline, &t.series.Fault
	tetheredSignal := t.m.isSignal() && t.tether > 0
	stepped := b.Home.Cycle.Trip.Jumps > 0 // See decayLasts.
	if !tetheredSignal || !t.decayed || stepped {
		return
	}
	stood := min(max(b.Home.Level, b.Least), b.Most)
	followed := b.Level - stood
	sameWay := followed*(b.Last-b.Level) > 0
	if !sameWay || math.Abs(followed) < t.m.settling(b.Level) { // After a shorter way back, the alert would end sooner than decayLasts lets it.
		return
	}
	b.move(stood)
	f.Onset, f.Stands = f.Onset+followed, f.Stands+followed
}

// fadeAgedRange takes a healthy window. A baseline that is held back learns nothing, and a signal that has aged may keep it so for months.
// Its range must fade all the same, or rewindDecay would take its old levels for recent ones. One that left home lately may be on its way to a fault.
func (t *sideTest) fadeAgedRange(elapsed time.Duration) {
	b := &t.series.Baseline
	away := time.Duration(t.series.Reader.LastTime - b.Home.Cycle.Trip.From)
	if t.decayed && away > rangeMemory && t.m.isSignal() {
		b.fadeRange(min(max(t.anchor, b.Least), b.Most), min(elapsed, time.Hour))
	}
}

// glided takes the distances of two windows in a row from a leashed baseline. It returns how far both are,
// if that is more than noise and neither is a step past the tolerance. Otherwise it returns 0.
func (y *reference) glided(before, now float64) float64 {
	if y.leash == 0 || !glides(before, now, y.usual) || max(math.Abs(before), math.Abs(now)) > min(y.tolerance[low], y.tolerance[high])+y.step {
		return 0
	}
	return min(math.Abs(before), math.Abs(now))
}

// glides reports whether two windows in a row are to one side of a level, by more than their usual noise.
func glides(before, now, usual float64) bool {
	return before*now >= 0 && min(math.Abs(before), math.Abs(now)) > 2*usual
}

// onNoWalk reports whether a gauge is still near its home, after long enough for a random walk to have left it.
func (b *baseline) onNoWalk() bool {
	return b.Home.Known && b.Age == patience && math.Abs(b.Level-b.Home.Level) <= noiseMargin*max(b.Wander, b.Step/3)
}

// cameHome reports whether a gauge whose baseline has drifted is back where it began. Either direction could be its bad one, but that is no fault.
// Nor is the end of a dip or a decay an improvement, from which the line might harmlessly fall back.
func (t *sideTest) cameHome() bool {
	b := &t.series.Baseline
	near := t.tether / driftTolerances / 2
	back := math.Abs(b.Last-b.Home.Level) <= near && math.Abs(b.Level-b.Home.Level) > near && math.Abs(b.Last-b.Level) > max(near, t.far)
	return t.tether > 0 && back && (t.m.twoSided() || t.m.improves(b.Last-b.Level))
}

// astray reports whether a tethered baseline has followed a dip or a decay away from its home.
func (b *baseline) astray(m *metric, y *reference) bool {
	away := b.Level - b.Home.Level
	worse := !m.improves(away) && (m.isSignal() || !m.twoSided())
	return y.tether > 0 && worse && math.Abs(away) > m.settling(b.Home.Level)/2
}

// A slightStep runs Page's CUSUM on whether a window's level is past the tolerance, from where the baseline stood before.
// That needs windows whose noise is independent, so it begins only where the line and its neighbours have shown that.
type slightStep struct {
	From     float64
	Size     float32 // the recent mean distance from there
	Margin   float32 // the distance that counts, on the side of the step
	Evidence float32
	Back     uint8 // by how many the windows that are nearer to From have lately outnumbered the rest
	Idle     uint8 // windows that have left no Evidence
	Since    int64 // when it was found, or 0 if another test or collector was first
	Found    bool  // it has alerted
}

var stepBet = betOn(stepShare, 0.5)

// testStep returns the p-value of a slight step. When that alerts, the baseline goes back to where it stood.
func (t *sideTest) testStep() float64 {
	s, b, step := t.series, &t.series.Baseline, &t.series.Baseline.Slight
	if step.Evidence == 0 && !step.Found && (b.Last-step.From)*float64(step.Margin) <= 0 {
		t.beginStep()
	}
	if step.Margin == 0 {
		return 1
	}
	distance := finite(b.Last - step.From)
	past, nearer := distance/step.Margin > 1, distance/step.Size < 0.5
	step.Back = uint8(max(int(step.Back)+2*int(oneIf(nearer))-1, 0))
	if !nearer {
		step.Size += (min(max(distance/step.Margin, 1), 2)*step.Margin - step.Size) / levelMemory
	}
	step.Evidence = stepBet.add(step.Evidence, oneIf(past))
	step.Idle += uint8(oneIf(step.Evidence == 0))
	large := s.Departed && math.Abs(s.Fault.Stands) > t.bound+t.far // The other tests hold such a fault, and see its end sooner.
	if step.Back >= backAfter || step.Found && step.Evidence == 0 || !step.Found && (step.Idle > levelMemory || large || !t.m.resting) {
		*step = slightStep{}
		return 1
	}
	p := min(stepCost*math.Exp(-float64(step.Evidence)), 1)
	if !step.Found && p <= alertAt {
		b.move(step.From)
		t.measure(t.m, s, t.values)
		if step.Found = true; s.Fault.Probation == 0 {
			step.Since = s.Reader.LastTime
		}
	}
	return max(p, oneIf(step.Back > 0 || !step.Found && t.slowlyPolled()))
}

func (t *sideTest) slowlyPolled() bool {
	return max(t.window, time.Duration(t.series.Reader.Interval)) > slowestStep
}

// beginStep starts the count if the window is past the tolerance.
func (t *sideTest) beginStep() {
	s, b, m := t.series, &t.series.Baseline, t.m
	move, side := b.Last-t.anchor, high
	if move < 0 {
		side = low
	}
	margin := max(t.tolerance[side]+t.least, t.usual)
	if math.Abs(move) <= margin || m.improves(move) || t.swing[high]+t.swing[low] > 0 { // Neither way of a swing is a step.
		return
	}
	slow := mostSlowNoise(len(t.values))
	white := b.Age > 2*WarmUp && m.slow < slow && b.Wander < 1.25*slow*b.Noise
	if !white || t.slowlyPolled() && !m.homebound || s.Fault.Probation > 0 || m.erratic || m.shifts > 0 || m.quantity == delay || !t.measurement(m, s) {
		return
	}
	b.Slight = slightStep{From: t.anchor, Size: finite(signs[side] * margin), Margin: finite(signs[side] * margin)}
	if math.Abs(b.Anchor-t.anchor) < margin/2 { // The slower estimate is the better one, and has not followed the step's first windows.
		b.Slight.From = b.Anchor
	}
}

// resumeStep is for a fault that another collector has found. If it is a slight step, no one window may end it here either.
func (s *series) resumeStep(m *metric) {
	b, y := &s.Baseline, s.lastReference(m)
	move, margin := b.Last-b.Level, max(m.tolerance(b.Level)+y.least, y.wander)
	if len(m.sides) == 0 || margin > y.bound || math.Abs(move) > y.bound+y.far || m.quantity == delay || !y.measurement(m, s) {
		return
	}
	if !m.twoSided() {
		move = signs[m.sides[0]]
	}
	signed := finite(math.Copysign(margin, move))
	b.Slight = slightStep{From: b.Level, Size: signed, Margin: signed, Evidence: keptEvidence, Found: true}
}

// mostSlowNoise bounds the share of independent noise that seems slow, with so many samples a window.
func mostSlowNoise(samples int) float64 {
	gain, median := min(float64(samples)/smoothing, 1), min(1, 1.2/math.Sqrt(float64(samples)))
	return max(whiteUnder, 1.25*median*math.Sqrt(gain/(2-gain)))
}
