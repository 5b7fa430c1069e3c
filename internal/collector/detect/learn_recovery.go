package detect

import (
	"cmp"
	"math"
	"time"
)

// These rules say when a baseline may change. No other code drops or replaces one.
//
//  1. Only acceptance makes a bad level normal: see accept and acceptOverdue. A gap, a dip, a restart, a first answer or
//     another line does not. Nothing makes a dead reading, or a value past its limit, normal.
//  2. Healthy must be earned. A series that has departed alerts until its level is found back,
//     and then teaches nothing until it has passed its probation: see follow.
//  3. A baseline stands still in a gap or a fault. It catches up afterwards only with
//     drift that the line has shown to be its own: see drifted.
//  4. A line that is back at its old good level is healthy: see former.
//  5. A baseline is dropped only if it was a guess that later samples have disproved: it is that of a
//     dead line (wake, neverLive), or of another kind of series (become, quickened, a counter's cache).
//  6. A baseline follows a healthy line only so far: see learn_drift.go.

const (
	// A probation ends after so many windows at the baseline. One that is near the fault again adds relapseCost.
	probation   = 16
	relapseCost = 4
	// A level that is within its bound, but nearer to the fault's than to the baseline, is back after so many windows.
	// That of an unsteady fault is back after as many samples.
	backAfter = 5
	// A repair may leave leftOfFault of a deep fault, if that is at most mostDrift times what the series' slow noise allows.
	leftOfFault = 0.05
	mostDrift   = 4
	// While a fall hides it, traffic may grow by its level in each doublesIn, up to mostGrowth times.
	doublesIn  = time.Hour
	mostGrowth = 1
	// strongestHeld bounds the verdict that stands while a level stays away.
	strongestHeld = 1e-15
)

// A fault is what a series remembers of its departure from the baseline, until its probation ends.
type fault struct {
	P float32 // its strongest verdict
	// Onset is the level's distance from the baseline when it first alerted. Stands follows that distance as slowly as a baseline would.
	Onset, Stands float64
	// Bounds is how far a healthy level could be then, by side. Other lines may widen that later, but they end no fault.
	Bounds        [2]float64
	Seconds       float32 // for which it has been seen since the series last departed
	Probation     uint8   // windows left
	Within, Again uint8   // windows in a row within the bound, and near the fault again
	Under         bool    // its level is under the baseline
	Unsteady      bool    // it has come back during its probation
	Trickle       trickle
	Waited        float32 // of its Seconds, those before it alerted: see learn_await.go
	WaitEnds      int64   // for traffic that is mostly back, or 0
	// Stayed says that its last level was where it Stands. If not, LeftAt is the time of the last sample that was, or 0.
	Stayed bool
	LeftAt int64
}

// faulty reports whether a series has left its baseline, or keeps doing so.
func (s *series) faulty() bool { return s.Departed || s.Fault.Unsteady || s.Baseline.Rate.held() }

// held reports whether a test of many windows has found a fault, and not yet its end. No one window can show that.
func (b *baseline) held() bool { return b.Rate.held() || b.Slight.Found || b.Lasting.Found }

// follow takes a window's p-value, and the part of it that can be told, into the series' fault.
// It returns the verdict, and whether that is in doubt: the level is not back, but the evidence is too weak for an alert.
func (t *sideTest) follow(p, told float64, elapsed time.Duration) (verdict float64, doubtful bool) {
	s, f := t.series, &t.series.Fault
	if told > alertAt && f.Probation == 0 {
		return told, false
	}
	distance := t.distance()
	if f.Probation == 0 {
		t.beginFault(distance)
	}
	outside, atFault := t.outsideNow(), t.nearerTheFault()
	f.Within = min(f.Within+1, backAfter) * uint8(oneIf(!outside))
	f.Again = min(f.Again+1, 2) * uint8(oneIf(outside && atFault))
	if outside && s.Departed || f.Again == 2 && !t.m.errors() {
		told = min(told, cmp.Or(float64(f.P), 1))
	}
	if s.Departed && t.m.role == noRole {
		doubtful = outside || atFault && f.Within < backAfter || f.Unsteady && int(f.Within)*t.polls < backAfter
	} else {
		doubtful = outside && atFault
	}
	doubtful = (t.trickles(told <= alertAt) || doubtful || s.Baseline.held()) && told > alertAt

	switch {
	case told <= alertAt:
		if outside && !t.unread() && f.Under != (distance < 0) { // It has swung through its baseline, so this is another departure.
			s.endDeparture()
			f.Under = !f.Under
		}
		if !s.Departed {
			f.Unsteady, f.Seconds, f.Waited = f.P > 0, 0, 0 // A probation that Suspect began has had no alert to relapse from.
			s.Alerts = min(s.Alerts+1, restlessAlerts+1)
		} else {
			f.Seconds += float32(min(elapsed, 2*max(t.window, time.Duration(s.Reader.Interval))).Seconds())
		}
		s.Departed, f.P = true, float32(min(max(told, strongestHeld), cmp.Or(float64(f.P), 1)))
		if move := distance - f.Stands; math.Abs(move) <= t.far {
			f.Stands += move / levelMemory
		}
		f.Probation = probation
	case doubtful || p <= suspectAt:
		f.Probation = min(f.Probation+relapseCost, probation)
	default:
		if s.Departed && t.m.errors() { // Or its next harmless burst would add to the fault's evidence.
			s.Counts[high].withdraw()
		}
		s.endDeparture()
		if f.Probation--; f.Probation == 0 {
			*f = fault{}
		}
	}
	return told, doubtful
}

func (t *sideTest) beginFault(distance float64) {
	t.series.Fault = fault{Onset: distance, Stands: distance, Under: distance < 0, Bounds: [2]float64{t.reach(high), t.reach(low)}}
}

// completeOnset takes the window after a fault's first. That one did not show the fault's level if the fault began late in it, or if it had a spike.
func (t *sideTest) completeOnset(silent bool) {
	s, f, distance := t.series, &t.series.Fault, t.distance()
	if s.Departed && t.m.errors() && f.Onset <= 0 && distance > t.far && !t.unread() { // Its errors come in bursts, and it was found between two.
		f.Onset, f.Under = distance, false
	}
	if !s.Departed || f.P == 0 || f.Seconds > 0 || f.Unsteady || silent || math.Abs(distance) <= t.far {
		return
	}
	late := math.Abs(f.Onset) < t.bound && math.Abs(distance) > 2*math.Abs(f.Onset)
	spike := !t.m.errors() && distance*f.Onset > 0 && 2*math.Abs(distance) < math.Abs(f.Onset)
	if late || spike {
		f.Onset, f.Stands, f.Under = distance, distance, distance < 0
	}
}

// reach returns how far a healthy level may be from the baseline, on one side.
func (t *sideTest) reach(side int) float64 { return max(t.bound, t.harm[side]+t.least) }

func (s *series) endDeparture() {
	if s.Departed {
		s.Departed, s.Longest = false, max(s.Longest, s.Fault.Seconds)
	}
}

// distance returns how far the window's level is above the baseline.
func (t *sideTest) distance() float64 {
	if t.unread() {
		return MaxValue
	}
	return t.series.Baseline.Last - t.anchor
}

// unread reports whether most of the window's values stand for no reading.
func (t *sideTest) unread() bool { return 2*len(t.buffers.sorted) < len(t.values) }

// outsideNow reports whether the window's level is a bad one.
func (t *sideTest) outsideNow() bool {
	if t.m.role != noRole { // Its limit tells how many probes are lost.
		return false
	}
	if t.decayLasts() {
		return true
	}
	distance, last := t.distance(), t.series.Baseline.Last
	for _, side := range t.m.sides {
		t.side = side
		move := signs[side] * distance
		if t.events || t.m.errors() { // A healthy line has a few, and has them in bursts.
			move *= oneIf(move > max(3*t.step, math.Abs(t.series.Fault.Onset)/4))
		}
		reach := t.reach(side)
		if t.nearerTheFault() {
			reach = min(reach, max(t.series.Fault.Bounds[side], t.m.tolerance(t.level)+t.least))
		}
		if t.unread() || t.dead(last) || move > reach && (side == high || !t.mostlyZero) {
			return true
		}
	}
	return false
}

// nearerTheFault reports whether the window's level is nearer to the fault's than to the baseline, where noise does not explain that.
func (t *sideTest) nearerTheFault() bool {
	distance, stands := t.distance(), t.series.Fault.Stands
	return t.m.role == noRole && !t.atFormer && math.Abs(stands) > t.far && distance*math.Copysign(1, stands) > max(math.Abs(stands)/2, t.far)
}

// showsNoLevel reports whether the window says nothing of where the series stands while it works.
func (t *sideTest) showsNoLevel() bool {
	t.side = low
	return t.unread() || t.dead(t.series.Baseline.Last) || t.series.quietFor > 0
}

// drifted reports whether a level has come back from a fault, or a long silence, to where the series may well have drifted meanwhile.
func (t *sideTest) drifted() bool {
	s, b, f := t.series, &t.series.Baseline, &t.series.Fault
	if t.cameHome() && !b.held() {
		return true
	}
	if b.Rejoined == 0 && !s.Departed && !s.Inherited && !s.unplaced {
		return false
	}
	if f.Trickle.Owed > 0 || b.held() || s.Counts[high].pausing() || s.Counts[low].pausing() {
		return false
	}
	distance, noise := t.distance(), wanderMargin*t.wander/2+t.step
	if b.Rejoined == 0 && (math.Abs(distance) <= noise || t.m.improves(distance) && !s.Inherited) {
		return false
	}
	// It has been there while it was healthy.
	seen := b.Least-noise <= b.Last && b.Last <= b.Most+noise
	if seen && s.unplaced && !t.fellFar() {
		return true
	}
	if distance*f.Onset > 0 && math.Abs(distance) >= math.Abs(f.Onset)/2 { // Most of the fault is left.
		return false
	}
	onlySilent := f.Probation == 0 && !s.Inherited
	if onlySilent && t.fellFar() {
		return false
	}
	within := noise
	// Such a tolerance says nothing about slow changes, so only the noise can. That of a counter would excuse a fall to half in any gap.
	if t.tolerance[low] <= clip*t.wander && (!onlySilent || !s.Reader.Counter) {
		within = 2 * wanderMargin * t.wander
		within = min(max(within, leftOfFault*math.Abs(f.Onset)), mostDrift*within)
	}
	if s.Inherited && f.Probation == 0 { // It may be a little stale.
		within = max(within, t.tolerance[low])
	}
	if distance > 0 && f.Under && f.Onset < 0 && s.Reader.Counter && !t.m.stated() { // A rise is no remainder of a fall, and traffic grows every day.
		within = max(within, t.level*min(float64(f.Seconds)/doublesIn.Seconds(), mostGrowth))
	}
	// The fault's own level may have moved as far, and as slowly.
	return seen || math.Abs(distance) <= within || math.Abs(distance-(f.Stands-f.Onset)) <= noise ||
		b.Rejoined > 0 && math.Abs(b.Last-b.Seeds[0]) <= 2*noise
}

// fellFar reports whether traffic is further under the least level that it has had than noise may excuse.
func (t *sideTest) fellFar() bool {
	return t.series.traffic(t.m) && farUnder(t.series.Baseline.Last, t.series.Baseline.Least)
}

func farUnder(level, least float64) bool { return least > 0 && level < (1-mostFall)*least }

// improves reports whether a move is known to be for the better.
func (m *metric) improves(move float64) bool {
	return m.config.Bad == High && move < 0 || m.config.Bad == Low && move > 0
}

// overdue reports whether accept_after makes a series' level its baseline now.
func (s *series) overdue(m *metric, at *moment) bool {
	lasted := time.Duration((s.Fault.Seconds-s.Fault.Waited)*1e3)*time.Millisecond + max(time.Duration(at.length), time.Duration(s.Reader.Interval))
	if at.acceptAfter == 0 || !s.Departed || s.Fault.Within > 0 || lasted < at.acceptAfter {
		return false
	}
	b, reading := &s.Baseline, s.Reader.LastValue
	dead := b.Last == 0 && b.Level > 0 && !m.signed || !s.Reader.Counter && (noReading(reading) || m.unlit(reading))
	return !dead && !(m.limited() && m.pastLimit(b.Last) > 0)
}

// accept makes the series' present level its baseline. A probe or a link that is down becomes one that has never worked.
func (s *series) accept(m *metric) {
	if m.role != noRole && m.failure(s.Reader.LastValue) == 1 && s.Counts[limit].Outage >= faultEvidence {
		s.Counts[limit], s.Reach = count{}, untried
		s.Reader.TroubledFrom = s.Reader.LastTime + 1 // A replay of earlier polls must not show that it has worked.
	}
	if s.addsUp() { // Its past as a gauge no longer counts, so it is read as a counter.
		s.Reader.Rises, s.Reader.Falls = settledRises, 0
	}
	s.Reader.Earlier = healthyRates{}
	s.forgetBaseline()
}

// acceptOverdue applies accept_after. Nobody has said that the change is harmless, so its repair is no fault either.
func (s *series) acceptOverdue(m *metric, at *moment) {
	if old := s.Baseline.Anchor; s.overdue(m, at) {
		own := s.Own || s.Inherited // Only then were its alerts reported. Its anchor must not bring them back.
		s.forgetBaseline()
		s.Own = own
		s.Baseline.Former = former{Level: old, Seconds: longestFormer, Accepted: true}
	}
}

// wake takes the first answer of the series' line. What was learnt of a dead line says nothing of a live one.
// But it may be only the probe that did not work, so a baseline is kept if it shows a fault, or was a live line's.
func (s *series) wake(m *metric, start int64) {
	if !m.limited() && s.Reach == justReached { // It is the light that woke the line, and has only now begun to learn.
		s.Retried = true
		return
	}
	b := &s.Baseline
	held := s.HeldSince != 0 && s.HeldSince < start || s.Fault.Unsteady
	move := b.Last - b.Level
	cameAlive := math.Abs(move) > max(m.tolerance(b.Level), clip*b.Noise) && (m.twoSided() || m.improves(move))
	// The window that woke the line has been learnt from, but is not yet in the range.
	zero := b.Least == 0 && b.Most == 0
	if unlit := b.Level == 0 && b.Noise == 0 && m.live && !m.errors(); unlit || !held && (b.Noise == 0 || zero || cameAlive) {
		s.forgetBaseline()
		s.Retried = true
	}
}

// forgetBaseline makes the series warm up again. It keeps what the limit has counted.
func (s *series) forgetBaseline() {
	counted, reach := s.Counts[limit], s.Reach
	s.forget()
	s.Counts[limit], s.Reach = counted, reach
}

// forget drops all that the series has learnt.
func (s *series) forget() {
	*s = series{Selector: s.Selector, Reader: s.Reader, Until: s.Until, Paced: s.Paced, Answered: s.Answered, Passed: s.Passed, PassedValue: s.PassedValue}
}
