package detect

import (
	"math"
	"time"
)

const (
	// An excursion lasts while its size is as rare as unusualAt. From grossAt, its size alone keeps it alerting.
	unusualAt = 1e-3
	grossAt   = 1e-16
	// shiftIndex is the power by which harmless shifts get rarer with their size.
	shiftIndex = 6
	// A passing rise ends within spell on average, in seconds. Its size is that of most of its last grossSamples.
	spell        = 40
	grossSamples = 3
	// A queue never holds levelSamples in a row within levelShare of their rise. A new route does.
	levelSamples = 10
	levelShare   = 0.04
	// mostStay bounds what noise may say of the chance that a burst goes on.
	mostStay = 0.9
	// deadScore is how many standard deviations away a value of exactly zero is, at least.
	deadScore = 200
	// A tail of loneAfter samples says whether single ones spike.
	loneAfter = 2000
	// A poller waits at least timeoutTimes as long as a healthy line takes to answer.
	timeoutTimes = 10
)

// An excursion is what a series remembers of one side of its baseline.
type excursion struct {
	Recent  recent
	Pending lesson
	// Harmful says that the last samples outside the bound were mostly past the tolerance too.
	Harmful bool
	Move    float32 // how far they were from the baseline
	Lasted  float32 // seconds for which it has been unusual
	Gross   int8    // by how many its samples that are too large to be passing outnumber the rest
	// Lowest and Highest are the rises of its samples outside the bound, and Distinct how many of them were new readings.
	Lowest, Highest float32
	Distinct        uint8
}

// testBaseline tests a window on each side and, if it is healthy, learns from it. It returns 0 during the warm-up.
// Doubtful says that the series may still be faulty, whatever the p-value.
func (s *series) testBaseline(m *metric, values []float64, elapsed time.Duration, at *moment, buffers *scratch) (_ float64, doubtful bool) {
	b, sorted := &s.Baseline, buffers.sorted[:0]
	for _, v := range values {
		if s.Reader.Counter || !noReading(v) {
			sorted = append(sorted, v)
		}
		b.Fractional = b.Fractional || v != math.Trunc(v)
		b.Varied = b.Varied || v != 0 && v != 1
	}
	sortValues(sorted)
	buffers.sorted = sorted
	previous, read := b.Last, len(sorted) > 0
	if read {
		b.Last = median(sorted)
	}
	if read && (s.settleRecalled() || s.fellEarly(m, previous, sorted)) {
		return 0, false
	}
	if b.Age < seeds {
		if read {
			b.seed(sorted)
		}
		return 0, false
	}
	s.noteSession(m, previous, elapsed, at.dead)
	if s.neverLive(m) {
		if b.Last != b.Level {
			s.forgetBaseline()
		}
		return 0, false
	}
	if read {
		s.followCycle(m, previous, min(elapsed, 2*max(time.Duration(at.length), time.Duration(s.Reader.Interval))))
	}
	t := sideTest{series: s, slot: at.slot, m: m, values: values, previous: previous, window: time.Duration(at.length), buffers: buffers}
	if t.polls = len(values); s.Reader.Counter && m.spanned() {
		t.polls = max(t.polls, int(float32(elapsed)/s.Reader.Interval+0.5))
	}
	t.teaches = at.teaches && !b.keptAlive() && (s.Departed || s.Fault.Probation == 0)
	t.outage = s.followOutage(m, at)
	if t.measure(m, s, values); read && t.plunged() {
		b.move(b.Anchor)
		t.measure(m, s, values)
	}
	t.decayed = b.heldBack(m, &t.reference, b.Last-b.Level)
	// A return to a former level is no noise, and no shift. Nor is the part of a decay that the baseline does not follow.
	t.teaches = t.teaches && !t.atFormer && !t.decayed
	if t.decayed { // The jumps by which its baseline kept up were no shifts either.
		s.Shifts = 0
	}
	if s.Departed && s.Fault.Probation == 0 { // Its fault was seen by another collector, or an earlier release.
		t.beginFault(previous - t.anchor)
		s.Fault.Probation = probation
	}
	t.followEarlyFault()
	t.completeOnset(s.silence(elapsed, at))
	// An excursion that may be passing is not told of yet, but the baseline must not learn it.
	warm, p, told := b.Age >= WarmUp, 1.0, 1.0
	switch {
	case t.showsNoLevel() && s.Fault.Probation == 0: // It is no part of a fault, so the next window may still catch up.
	case !t.showsNoLevel() && t.drifted():
		if doubtful = s.Departed && s.Fault.Unsteady && int(b.Rejoined+1)*t.polls < backAfter; !doubtful {
			s.endDeparture()
		}
		s.endExcursions()
		if b.rejoin() {
			s.Fault, s.Inherited, s.unplaced = fault{}, false, false
		}
		return oneIf(warm && !s.habitual(m)), doubtful
	default:
		b.Rejoined, s.unplaced = 0, s.unplaced && warm && (t.showsNoLevel() || t.outsideNow())
	}
	if m.errors() {
		b.Lasting.noteBurst(m, values, elapsed.Seconds()*oneIf(s.Reader.Counter))
		if b.Lasting.breaks(values, fewEvents*t.step) {
			s.Counts[high].withdraw()
		}
	}
	for _, side := range m.sides {
		found := t.test(side)
		if !warm {
			continue
		}
		if p, found = min(p, found), max(found, t.mayPass(found, elapsed)); found < told {
			told, s.Value, s.Expected = found, t.level+signs[side]*float64(s.Sides[side].Move), t.anchor
		}
	}
	if m.errors() && told <= alertAt {
		b.Lasting.yield()
	} else if m.errors() {
		b.Lasting.take(m, sorted, elapsed, s.Reader.Counter, at.dead)
		if lasts := b.Lasting.chance(); warm && lasts < told {
			if p = min(p, lasts); !b.Lasting.paused() && !b.Lasting.BetweenBursts {
				told, s.Value, s.Expected, t.stale = lasts, float64(b.Lasting.Last), b.Lasting.usual(), false
			}
		}
	} else if read {
		if stepped := t.testStep(); stepped < told {
			p, told, s.Value, s.Expected = min(p, stepped), stepped, b.Last, b.Slight.From
		}
	}
	paused := told <= suspectAt && s.mayHavePaused(m, told)
	s.Inherited = s.Inherited && p <= suspectAt
	s.fadeAlerts()
	if told, doubtful = t.follow(p, told, elapsed); read && (told < p || b.Last == 0 && t.level > 0 && told <= alertAt && s.Reader.Counter && !m.errors()) {
		s.Value, s.Expected = b.Last, t.anchor
	}
	doubtful = doubtful || t.afresh && told > alertAt || warm && told > alertAt && p <= alertAt && s.Sides[high].Lasted > spell
	roams := math.Abs(b.Last-b.Level) < t.roam
	healthy := (p > suspectAt || roams) && s.Fault.Probation == 0 && !t.outage
	switch {
	case !healthy, !read, at.trial, t.misleads():
	case s.leftConstant(m):
		b.Age++
	default:
		t.fadeAgedRange(elapsed)
		jumped := b.learn(m, &t.reference, sorted, previous, elapsed)
		if b.reelIn(m, &t.reference); jumped {
			s.endExcursions()
		}
		s.noteShift(jumped && warm && !t.atFormer && math.Abs(b.Level-t.level) > t.tolerance[low]/3)
	}
	if told <= suspectAt && (t.awaitsADay() || t.stale && !t.outsideNow()) || told > suspectAt && t.fallsAsNeverBefore() {
		return 0, true
	}
	if s.habitual(m) || paused {
		return 0, s.Departed || doubtful
	}
	if read && told <= alertAt {
		t.rewindDecay()
	}
	return told * oneIf(warm), doubtful
}

func (s *series) fadeAlerts() { s.Alerts *= 1 - 1.0/restlessMemory }

// noteShift takes a window that the baseline has learnt from.
func (s *series) noteShift(shifted bool) {
	s.Shifts += (float32(oneIf(shifted)) - s.Shifts) / float32(s.Baseline.Age)
}

// misleads reports whether a window that is not suspect would still teach the baseline wrongly. One poll of errors
// soon after a bad one would: their tolerance is many times their level, and would outrun a fault that the level followed.
func (t *sideTest) misleads() bool {
	s := t.series
	if b := &s.Baseline; t.m.status { // A code is a name, so another one is no noise.
		return b.Age >= WarmUp && b.Noise == 0 && (t.buffers.sorted[0] != b.Level || t.buffers.sorted[len(t.buffers.sorted)-1] != b.Level)
	}
	if s.staysFarOff(t.m) || s.hidesFaultyRow() {
		return true
	}
	if t.tether > 0 && t.outsideNow() { // It may be a step's first window, which would widen the bound as fast as the rest could pass it.
		return true
	}
	return s.shaken == probation || t.m.errors() && !t.m.config.Tolerance.Stated && !t.events && len(t.values) == 1 && s.Baseline.Age >= WarmUp && s.Counts[high].state() != calm
}

// neverLive reports whether a series has only ever had the reading of a dead line: zero, or no light. Its first signs of life are no fault.
func (s *series) neverLive(m *metric) bool {
	b := &s.Baseline
	return b.Noise == 0 && !s.Departed && m.readsDead(b.Level)
}

// readsDead reports whether a level is what a dead line gives.
func (m *metric) readsDead(level float64) bool {
	zero := level == 0 && (m.belowZero || !m.signed && (m.config.Bad == Low || m.config.Bad != High && m.live))
	return zero || m.unlit(level)
}

// endExcursions drops what was counted against a level that has moved.
func (s *series) endExcursions() {
	for side := range s.Sides {
		s.Sides[side] = excursion{Pending: lesson{Spoilt: true}}
		s.Counts[side] = count{History: s.Counts[side].History}
	}
}

// A sideTest compares one window's values with a series' baseline.
type sideTest struct {
	reference
	series   *series
	slot     int32
	m        *metric
	values   []float64
	polls    int     // that they are of
	previous float64 // the level of the window before
	window   time.Duration
	teaches  bool
	outage   bool // its zeros may be a dead line's, so its baseline learns nothing
	decayed  bool // its level is beyond the furthest that its baseline may follow a decay
	buffers  *scratch
	stale    bool // its evidence is only of errors that have paused: see weigh_ebb.go
	afresh   bool // evidence that would alert has been dropped, since the level is back

	// These are of the side in hand.
	side, outside int
	doubtful      float64 // samples past the nearer bound
	glitch        bool    // a value may stand for no reading
	rare          bool    // its errors come one by one, and are outside the bound all the time, so only a burst of them is bad
}

// test joins the count and the size test of one side.
func (t *sideTest) test(side int) float64 {
	s, c := t.series, &t.series.Counts[side]
	t.side, t.outside, t.doubtful, t.glitch = side, 0, 0, false
	if side == low && t.mostlyZero { // Nothing is under its usual value.
		s.Sides[side].Recent = recent{}
		return 1
	}
	rated := 1.0
	if t.m.testsRate() {
		rated = s.Baseline.Rate.test(t.m, s, t.values, t.outage)
	}
	if !t.teaches && s.shaken == 0 && c.idle() && rated == 1 && t.harmless() {
		return 1
	}
	back, returned := t.back()
	if back && s.Departed || returned || t.ebbed() { // The level shows a repair. A spike at the window's start must not continue the fault.
		s.Sides[side].Recent, c.Outage = recent{}, 0
	}
	if returned && !s.Fault.Unsteady { // Its bad samples were the level's, and are no evidence of spikes.
		t.afresh = t.afresh || c.Gap > 0 && s.Departed
		c.withdraw()
	}
	t.rare = t.events && s.Baseline.Rate.steady(t.m)
	t.grade()
	found := s.Sides[side].Recent.add(t.buffers.rungs)
	if s.Baseline.Age < WarmUp/2 {
		return 1
	}
	bursts := c.History.Fresh.Past
	counted, _ := c.testTrains(t.buffers.badness, t.doubtful, nil, t.wager)
	if t.shifted() { // No burst has ended: the bound has caught up with it.
		c.History.Fresh.Past = bursts
	}
	if !s.Sides[side].Harmful {
		if counted = 1; t.outside > 0 { // Samples within the tolerance teach how long bursts last, but are no evidence for later.
			c.Outage, c.Steady, c.Bursty = 0, 0, 0
		}
	}
	sized, rarest := t.size(found)
	if back && 5*t.outside < len(t.values) {
		counted = 1
	}
	t.stale = sized > suspectAt && t.lulled(counted, rated)
	if s.Baseline.Rate.steady(t.m) {
		counted = min(counted, rated)
	}
	if sized <= grossAt {
		c.withdraw()
	}
	p := min(2*counted, 2*sized, 1)
	if p < t.m.shifts && !t.glitch {
		p = max(p, t.chanceOfShift(found))
	}
	if t.teaches {
		alerting := p <= alertAt && s.Baseline.Age >= WarmUp
		pending := &s.Sides[side].Pending
		// The first few steps of a slow series are measured against a noise that is only a guess.
		guessed := !t.events && s.Baseline.Steps < trustedSteps && found[0] > rungOf(wanderMargin) && s.Baseline.Age < patience
		pending.Spoilt, pending.Unscaled = pending.Spoilt || alerting || guessed || t.afterOutage(), pending.Unscaled || !t.scaled()
		t.teach(pending, found, alerting || rarest <= unusualAt || c.Run > 0)
	} else if s.shaken > 0 {
		t.holdFall(&s.Sides[side].Pending, found, p)
	} else {
		s.Sides[side].Pending = lesson{Spoilt: true}
	}
	return p
}

// chanceOfShift returns that of a harmless shift as large as the window's runs. Where levels often shift and stay, as routes do,
// a larger shift is not much rarer. That does not hold for a signal: slight steps on other lines say nothing of a fall to far past its tolerance.
func (t *sideTest) chanceOfShift(found peaks) float64 {
	if t.m.isSignal() && signs[t.side]*(t.series.Baseline.Last-t.level) > t.m.twiceTolerated(t.side, t.level) {
		return 0
	}
	return t.m.shifts * math.Pow(max((heightOf(int(found[1])+1)-origin)*t.noise/t.tolerance[t.side], 1), -shiftIndex)
}

// back reports whether the window's level is well within its bound. Returned says that enough samples show most of an excursion to have just ended.
// A few good ones may only be its first gap.
func (t *sideTest) back() (back, returned bool) {
	if t.events || t.m.errors() || 2*len(t.buffers.sorted) <= len(t.values) {
		return false, false
	}
	now, before := signs[t.side]*(t.series.Baseline.Last-t.anchor), signs[t.side]*(t.previous-t.anchor)
	return now < t.bound/2, len(t.values) >= backAfter && before > t.bound/2 && now < min(before/2, t.bound)
}

// shifted reports whether a young series stays at a level that its baseline has yet to reach.
func (t *sideTest) shifted() bool {
	last := t.values[len(t.values)-1]
	return t.series.Baseline.Age < 2*WarmUp && signs[t.side]*(last-t.level) > max(t.tolerance[t.side], 4*math.Abs(last-t.previous))
}

// mayPass returns the chance that a healthy spell lasts as long as an excursion with p-value p has, or 0 if it is too large for one.
func (t *sideTest) mayPass(p float64, elapsed time.Duration) float64 {
	s, e := t.series, &t.series.Sides[t.side]
	if p > unusualAt {
		e.Lasted, e.Gross, e.Distinct = e.Lasted/2, 0, 0
		return 0
	}
	passing, lasted := t.m.passing(s), float64(e.Lasted)
	if passing <= 0 || t.side == low || s.faulty() {
		return 0
	}
	for i, v := range t.values {
		if t.buffers.badness[i] > 0 {
			e.Gross = min(max(e.Gross+int8(2*oneIf(v-t.level > passing+t.bound)-1), -grossSamples), grossSamples)
			e.noteRise(v-t.level, i == 0 && v == t.previous || i > 0 && v == t.values[i-1], s.Baseline.Noise == 0)
		}
	}
	if c := &s.Counts[t.side]; p <= alertAt { // It may be a fault, so it must not become a habit.
		c.History.advance(true, c.Run > 0)
	}
	e.Lasted += float32(elapsed.Seconds())
	level := t.m.quantity == delay && e.Distinct == levelSamples && e.Highest-e.Lowest < levelShare*e.Lowest
	return oneIf(e.Gross <= 0 && !level) * 0.1 * math.Exp(-lasted/spell)
}

// noteRise takes a sample outside the bound. One that is repeated may come from a cache, unless the series has no noise at all.
func (e *excursion) noteRise(rise float64, repeated, noiseless bool) {
	size := float32(min(rise, MaxValue))
	if e.Distinct == 0 {
		e.Lowest, e.Highest = size, size
	}
	e.Lowest, e.Highest = min(e.Lowest, size), max(e.Highest, size)
	if !repeated || noiseless {
		e.Distinct = min(e.Distinct+1, levelSamples)
	}
}

// harmless is the short cut for most windows: one whose worst value is within both the bound
// and the tolerance has a p-value of 1. Only the series' history needs to hear of it.
func (t *sideTest) harmless() bool {
	sorted, doubtful := t.buffers.sorted, 0.0
	if len(sorted) < len(t.values) || t.series.Baseline.Age < WarmUp {
		return false
	}
	for i := range sorted {
		v := sorted[i]
		if t.side == high {
			v = sorted[len(sorted)-1-i]
		}
		move := signs[t.side] * (v - t.anchor)
		bad, doubt := t.judge(v, move)
		if bad > 0 || move > t.tolerance[t.side] {
			return false
		}
		if doubtful += doubt; doubt == 0 {
			break
		}
	}
	t.series.Counts[t.side].History.add(len(sorted), doubtful)
	t.series.Sides[t.side] = excursion{}
	return true
}

// judge returns how much a value is outside the bound, and outside the nearer one, from 0 to 1.
func (t *sideTest) judge(v, move float64) (bad, doubt float64) {
	switch {
	case t.dead(v):
		return 1, 1
	case move > 0.6*t.stated+t.least && move > t.nearer-t.step:
		bad, doubt = t.past(move, t.bound)*oneIf(move > t.stated+t.least), t.past(move, t.nearer)
	}
	return bad, doubt
}

// goodUpTo returns the largest move that judge finds not at all bad. Sure asks for one that it does not doubt either.
func (y *reference) goodUpTo(sure bool) float64 {
	const ramp = noiseMargin / 3 // see past
	if sure {
		return max(0.6*y.stated+y.least, y.nearer-ramp*y.step)
	}
	return max(y.stated+y.least, y.bound-ramp*y.step)
}

// dead reports whether a value is nothing at all, which is worse than very little, however noisy the series.
func (t *sideTest) dead(v float64) bool {
	return v == 0 && t.side == low && t.level > max(t.noise*oneIf(!t.neverZero), t.tolerance[low], 20*t.step)
}

// otherCode reports whether a move gives a new value to a code that has only had one. The code next door is as far as any.
func (t *sideTest) otherCode(move float64) bool {
	b := &t.series.Baseline
	return t.m.status && move > t.least && b.Age >= WarmUp && b.Noise == 0 && !b.Fractional
}

// grade fills the buffers with how bad each value is, and with its rung.
func (t *sideTest) grade() {
	s, sign := t.series, signs[t.side]
	badness, rungs := t.buffers.badness[:0], append(t.buffers.rungs[:0], s.Sides[t.side].Recent[:]...)
	perNoise, harmful, moved := 1/t.noise, 0, 0.0
	for _, v := range t.values {
		move, z := sign*(v-t.anchor), sign*(v-t.level)*perNoise
		if !s.Reader.Counter && noReading(v) && math.Abs(z) > wanderMargin {
			move, z, t.glitch = MaxValue, MaxValue, true
		} else if t.dead(v) || t.otherCode(move) {
			z, t.glitch = max(z, deadScore), true
		}
		bad, doubt := t.judge(v, move)
		if bad > 0 {
			t.outside, moved = t.outside+1, moved+sign*(v-t.level)
			harmful += int(oneIf(move > t.harm[t.side]+t.least || t.dead(v)))
		}
		if t.rare && !s.Baseline.Rate.burst(s, v) {
			bad = 0
		}
		badness, rungs, t.doubtful = append(badness, bad), append(rungs, rungOf(z)), t.doubtful+doubt
	}
	if t.buffers.badness, t.buffers.rungs = badness, rungs; t.outside > 0 {
		s.Sides[t.side].Harmful, s.Sides[t.side].Move = 2*harmful >= t.outside, float32(moved/float64(t.outside))
	}
}

// wager returns that on the law of the side in hand. Most series have the same, and its logarithms are dear.
func (t *sideTest) wager(bool) wager {
	c, last := &t.series.Counts[t.side], &t.buffers.wager
	if onlyWaits := c.partial() == 0 && c.Clean > 0 && c.Lull.Left == 0; onlyWaits && t.outside == 0 { // Good samples leave no evidence under any law.
		return wager{}
	}
	if null := t.law(); null != last.null {
		*last = wagerOn(null)
	}
	return *last
}

// law is the stated one, loosened to the series' own share of samples outside its bound.
func (t *sideTest) law() law {
	share, h := t.m.allowed(), &t.series.Counts[t.side].History
	if !t.rare && (t.m.habits[t.side].strays || h.Healthy.Bad > 0 || t.m.passing(t.series) > 0) {
		share = max(share, h.share())
	}
	null := t.m.law(t.side, share, t.series.Reader.Interval)
	null[bursting] = max(null[bursting], min(t.m.tails[t.side].stay, mostStay))
	if t.m.stated() && t.bound > t.stated+t.noise { // Slow noise that is larger than the tolerance stays outside its bound for long.
		null[bursting] = max(null[bursting], min(2.5*t.wander/t.noise-1.4, mostStay))
	}
	return null
}

// size returns the p-value of the runs that are past the tolerance, and the chance of the rarest run of any size.
func (t *sideTest) size(found peaks) (p, rarest float64) {
	m, tails, samples := t.m, t.tails(), float64(len(t.values))
	// One sample may be a glitch. It counts only if it is all that there is, and something says that healthy ones do not spike.
	// A cache or an unseen restart can make one rate of a counter wrong.
	lone := samples == 1 && !t.glitch && !t.mayBeTimeout() && (m.config.Tolerance.Stated || !t.events && tails.Samples > loneAfter && (m.errors() || !t.series.Reader.Counter))
	kept := t.stated > 2*t.noise && m.role == noRole && !m.habits[t.side].strays &&
		(m.config.Tolerance.Stated || !t.events && m.quantity != corrections && t.series.Counts[t.side].History.Healthy.Bad == 0)
	drift, perNoise := signs[t.side]*(t.level-t.anchor), 1/t.noise
	p, rarest = 1, 1
	for span, rung := range found {
		move := (heightOf(int(rung))-origin)*t.noise - t.step
		chance := float64(tails.chance[span][rungOf(move*perNoise)]) * samples
		rarest = min(rarest, chance)
		// The lowest rung holds every value that is better than the level, however far that has drifted.
		if span == 0 && !lone || rung == 0 || move+drift <= t.harm[t.side] {
			continue
		}
		if kept {
			chance = statedChance(1<<span, move+drift, &t.reference) * samples
		}
		if chance*spans < p {
			if p = chance * spans; t.outside == 0 {
				t.series.Sides[t.side].Move = float32(move)
			}
		}
	}
	return p, rarest
}

// mayBeTimeout reports whether the window's first value may be how long a poller waited for a probe that was lost.
func (t *sideTest) mayBeTimeout() bool {
	return t.m.quantity == delay && !t.m.stated() && !t.series.Paced && t.values[0] > timeoutTimes*t.level
}
