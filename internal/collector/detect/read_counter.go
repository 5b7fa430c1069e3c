package detect

import (
	"cmp"
	"math"
	"time"
)

const (
	// A series' own rises and falls decide its kind from enoughMoves on. Both are halved at mostMoves.
	enoughMoves = 8
	mostMoves   = 64
	// Noise gives sureRises beside one fall about once in a million series.
	sureRises = 11
	// A series that has risen settledRises times, and never fallen, is a counter that restarts if it then drops by half.
	// So many rises in a row also show that a series which was taken for a gauge is a counter, if its peers are. Its name needs twice as many.
	settledRises = 24
	// longestStep is the most polling intervals over which a counter's rate is believed.
	longestStep = 8
	// A counter restarts often if it falls in more than one of resetCost polls.
	resetCost = 8
	// wrapsFrom is the total from which a fall is taken for the wrap of 32 bits.
	wrapsFrom = 1 << 31
	// A series keeps wrapping if it does so in more than one of wrapCost polls.
	wrapCost = 32
)

// A reader turns a series' samples into the values to test: a gauge's own, or a counter's rates.
type reader struct {
	LastTime     int64   // of the last sample, in Unix nanoseconds; 0 before the first
	Zeros        seconds // those that had a sample of 0
	Troubled     []int64 // see read_stragglers.go
	TroubledFrom int64   // the time from which that list is whole
	LastValue    float64
	FirstValue   float64 // the least of its warm-up, or the last that a state had of several healthy codes
	RoseFrom     float64 // a counter's total before its last rise. A fall to that would be only the end of a spike in a gauge.
	Interval     float32 // usual time between samples, in nanoseconds
	Spacing      float32 // the same, in the last window alone
	Batch        float32 // nanoseconds that its recent late writes have spanned
	Round        float32 // nanoseconds for which it may pause while others have their runs, or 0: see series_runs.go
	Unconfirmed  bool    // only one gap has shown Interval
	opening      uint8   // how many of its openingGaps are left

	Rises, Falls uint8 // a restart is neither
	Resets       uint8 // rises by resetCost with each fall of a counter, and drops by one with each poll
	Streak       uint8 // rises since it last fell or restarted, up to mostMoves
	Counter      bool
	RoseEarly    bool  // in its warm-up
	Rested       bool  // the last two samples were above zero, and did not fall
	Fell         bool  // it has not risen since it last restarted
	Looping      bool  // a settled counter has restarted, and has not risen for long since
	Wraps        uint8 // rises by wrapCost with each step across half of 32 bits, and drops by one with each other step
	// Blurred says that it wraps in so many polls that it may do so twice in one. Its samples then show only whether it moves.
	Blurred bool
	Slowest float32 // its least step while it was not blurred, as a share of a lap; 0 if it had none

	Span    span
	Earlier healthyRates // see learn_quickened.go
	// SwitchedAt is the time from which the samples are another poller's. No rate may be taken across it.
	SwitchedAt int64
}

// kinds counts the series of a metric whose own moves suggest their kind.
type kinds struct{ all, gauges, counters, sureCounters, readAsCounters, restarting, risers, earlyRisers, fallers int }

func (k *kinds) add(r *reader) {
	k.all++
	k.restarting += int(oneIf(r.Counter && r.Resets >= 2*resetCost))
	k.readAsCounters += int(oneIf(r.Counter))
	k.risers += int(oneIf(r.onlyRose()))
	if r.onlyRose() && r.RoseEarly {
		k.earlyRisers++
	}
	if r.Falls > 0 {
		k.fallers++
	}
	k.gauges += int(oneIf(r.wanders()))
	k.counters += int(oneIf(r.climbs()))
	k.sureCounters += int(oneIf(r.climbs() && r.Rises >= sureRises))
}

// restartByDesign reports whether so many of the counters restart often that they must be counts for a period, such as a quarter of an hour.
func (k kinds) restartByDesign() bool { return k.restarting >= 4 && 3*k.restarting > k.all }

// mixed reports whether gauges share their name with a fair number of counters.
func (k kinds) mixed() bool { return k.sureCounters >= 2 && 10*k.sureCounters > k.gauges }

// amongCounters reports whether a series that lies still is likely to be an idle counter. A few lines that have risen a few times do not show that.
func (m *metric) amongCounters() bool {
	k := m.kinds
	return k.counters >= 2 && k.counters > 3*k.gauges && (m.counterName || k.sureCounters >= 2 && 50*k.counters > k.all || 10*k.counters > k.all)
}

// mayBeSlowTotal reports whether a series that has left its level may only be a counter's first steps. Too few lines have climbed
// to settle the metric's kind, but a fair share have risen, and hardly any has fallen.
//
// Steps that were withheld have taught the tails nothing. So the doubt outlasts the change of kind by a warm-up, in which
// the tails learn how large a healthy step is. A series that has climbed ahead of the others waits for that too. Only one that keeps rising alerts meanwhile.
func (s *series) mayBeSlowTotal(m *metric) bool {
	k := m.kinds
	manyRose := k.counters > 3*k.gauges && k.risers >= 3 && 20*k.risers > k.all
	aheadOfOthers := manyRose && !m.counterName && !m.amongCounters() && s.HeldSince == 0
	newCounter := (s.recast > 0 || aheadOfOthers) && s.Reader.Streak < settledRises
	unsettled := !m.settled && !m.physical && !m.likelyGauge && (!s.Reader.Counter || newCounter)
	// A few lines cannot show that. But a constant gauge seldom steps up in its very warm-up. A word's code may, if the config changes.
	mayBeCount := !m.worded && s.Reader.LastValue == math.Trunc(s.Reader.LastValue)
	someRoseEarly := mayBeCount && k.fallers == 0 && 20*k.earlyRisers > k.all
	mayHaveRestarted := s.Reader.Rises > 0 && s.Reader.Falls == 1
	return unsettled && ((manyRose || someRoseEarly) && s.Reader.onlyRose() || manyRose && mayHaveRestarted)
}

// gaugesByName reports whether the metric's name suggests a gauge, and no more than a third of its lines have overruled that.
func (m *metric) gaugesByName() bool { return m.likelyGauge && 3*m.kinds.readAsCounters <= m.kinds.all }

// warnOfKind names, once, a metric that is taken for a counter only because it rises. No test can tell it from a rising gauge.
func (m *metric) warnOfKind(warnings []string) []string {
	if m.warnedOfKind || m.config.Kind == Gauge || m.config.Kind == Counter || m.kinds.sureCounters == 0 && !m.amongCounters() || m.counterName ||
		m.likelyGauge && m.kinds.readAsCounters == 0 {
		return warnings
	}
	m.warnedOfKind = true
	return append(warnings, m.name+" is read as a counter where it has only risen, so a step in it may be overlooked: say kind: gauge or kind: counter")
}

// classify decides whether the series is a counter, taking this window's samples into account.
// A counter rises, and falls only when it wraps or restarts. A series that may be either is read
// as a counter, which is the safe way: a step in it is then one rate, and not a lasting change.
func (r *reader) classify(m *metric, samples []sample, warming bool) (counter bool) {
	if m.settled {
		return m.config.Kind == Counter
	}
	if m.config.Kind == Counter || m.counterName {
		r.noteWraps(samples)
	}
	if r.Blurred = r.Blurred && r.Wraps > 0 || !r.Counter && r.Wraps >= 3*wrapCost; r.Blurred {
		r.Rises, r.Falls = sureRises, 0
		return true
	}
	byName := m.gaugesByName() && !r.Counter
	if byName && !warming {
		return false
	}
	peers, last := m.kinds, r.LastValue
	known := peers.counters+peers.gauges >= 2
	amongCounters := m.amongCounters()
	likely := amongCounters || peers.mixed() || !known && m.counterName
	if r.Rises+r.Falls >= mostMoves && r.Counter {
		r.Rises, r.Falls = r.Rises/2, r.Falls/2 // A smooth gauge rises for hours, so a counter is never settled.
	}
	decided := r.Rises+r.Falls >= mostMoves
	if r.LastTime == 0 {
		last, r.FirstValue = samples[0].value, samples[0].value
	}
	for _, one := range samples {
		halved, settled := one.value >= 0 && one.value < last/2, r.Counter && r.Rises >= settledRises && r.Falls == 0
		// A device that keeps restarting has small totals that move either way.
		r.Looping = halved && settled && (likely || m.counterName) || r.Looping && r.Streak < settledRises
		// An idle counter may restart as often as it rises.
		restarts := halved && (settled || amongCounters || likely && r.Rested) || r.Looping && one.value < last
		switch {
		case restarts || r.Rises+r.Falls >= mostMoves:
		case one.value < last || one.value < 0:
			r.Falls++
		case one.value > last:
			r.Rises++
			r.RoseEarly = r.RoseEarly || warming
		}
		r.Streak = min(r.Streak+uint8(oneIf(one.value > last)), mostMoves) * uint8(oneIf(one.value >= last && one.value >= 0))
		if r.Rested, last = one.value >= last && last > 0, one.value; warming {
			r.FirstValue = min(r.FirstValue, last)
		}
	}
	if byName { // Only a climb through most of its warm-up overrules the name.
		return r.Falls == 0 && r.Rises >= sureRises
	}
	if !r.Counter && (amongCounters && r.Streak >= settledRises || !known && m.counterName && r.Streak >= 2*settledRises) {
		r.Rises, r.Falls = r.Streak, 0
	} else if decided {
		return false
	}
	switch {
	case known && likely && r.Falls < enoughMoves/2: // A restart may hide in a busy poll, or come before the peers are known.
		return true
	case r.wanders():
		return false
	case r.Rises+r.Falls < enoughMoves:
		return likely
	}
	return r.Counter || r.climbs()
}

// accumulates reports whether a gauge has begun to add up what it gave for each poll. It may be a counter that had restarted at
// every poll, and has ceased to. A real rise of that slope looks the same, so it has no verdict.
func (s *series) accumulates(m *metric, before float64, values []float64) bool {
	r, usual := &s.Reader, s.Baseline.Level
	mayBeCounter := !r.Counter && m.config.Kind != Gauge && !m.physical && (m.quantity == unknown || m.errors())
	steady := s.Baseline.Age >= WarmUp && !s.Departed && usual > max(fewEvents, 2*clip*s.Baseline.Noise) && 2*s.Baseline.Least > usual
	if !mayBeCounter || !steady {
		return false
	}
	for _, v := range values {
		if added := math.Abs(v-before-usual) <= usual/2; !added {
			return false
		}
		before = v
	}
	return true
}

// addsUp reports whether it has kept on for so long that only an operator can say which it is.
func (s *series) addsUp() bool {
	return s.Withheld && s.P == 0 && !s.Reader.Counter && s.Reader.Streak >= settledRises
}

// noteWraps goes by the size of the steps. However fast a counter of 32 bits runs, either its rises or its falls cross half of them.
func (r *reader) noteWraps(samples []sample) {
	last := r.LastValue
	for _, one := range samples {
		switch step := math.Abs(one.value - last); {
		case one.value > math.MaxUint32:
			r.Wraps = 0
		case step > 0.9*wrapsFrom && min(one.value, last) > 0:
			r.Wraps = min(r.Wraps, 6*wrapCost) + wrapCost
		case step > 0:
			r.Wraps = max(r.Wraps, 1) - 1
		}
		if step := float32(lapShare(last, one.value)); step > 0 && last > 0 && !r.Blurred {
			r.Slowest = min(cmp.Or(r.Slowest, 1), step)
		}
		last = one.value
	}
}

func (r *reader) onlyRose() bool { return r.Rises > 0 && r.Falls == 0 }

// wanders reports whether the series has fallen too often for a counter.
func (r *reader) wanders() bool { return r.Falls >= 2 && int(r.Rises) < 4*int(r.Falls) }

// climbs takes three rises, since a fault on a constant gauge may take one or two.
func (r *reader) climbs() bool {
	return r.Rises >= 3 && r.Falls == 0 || r.Rises >= sureRises && int(r.Rises) >= 7*int(r.Falls)
}

// spanned reports whether a counter's pauses may be a cache's. Errors pause by themselves.
func (m *metric) spanned() bool { return !m.errors() && (m.config.Bad != High || m.config.Span > 0) }

// pooled reports whether errors are added up over their stated span. A limit counts bad values, so quicker polls would only thin those out.
func (m *metric) pooled() bool { return m.errors() && m.config.Limit != nil && m.config.Span > 0 }

// A yield is what a window's samples gave.
type yield struct {
	values []float64
	// covered is the time that a counter's rates are of. Open says that its last poll is in a span that goes on.
	covered time.Duration
	open    bool
	cached  float64 // see reading
	sure    bool
}

// read appends a window's values.
func (r *reader) read(m *metric, values []float64, samples []sample, at *moment, p pace) yield {
	y := yield{values: values}
	if !r.Counter {
		for _, one := range samples {
			y.values = append(y.values, one.value)
		}
		return y
	}
	lastTime, last, restarts := r.LastTime, r.LastValue, float64(m.config.Restarts)
	if restarts == 0 && m.kinds.restartByDesign() {
		restarts = math.Inf(1)
	}
	for _, one := range samples {
		now, change := at.timeOf(one), one.value-last
		elapsed, known := float64(now-lastTime), false
		if change > 0 {
			r.RoseFrom = last
		}
		if r.Blurred && change != 0 {
			change = elapsed // Any steady rate will do.
		}
		if r.Resets = max(r.Resets, 1) - 1; change < 0 {
			r.Resets = min(r.Resets+resetCost, 4*resetCost)
		}
		switch {
		case lastTime == 0 || lastTime < r.SwitchedAt && r.SwitchedAt <= now:
		case change < 0 && one.value >= 0 && restarts > 2.5*elapsed: // What it counted before its restart is lost, and the next poll gives a whole rate.
		case restarts > 0 && one.value >= 0 && one.value <= MaxValue && (change < 0 || elapsed > 0.9*restarts): // It has counted from zero since.
			change, elapsed, known = one.value, min(elapsed, restarts), true
		case !(change >= 0 && change <= 2*MaxValue): // It wrapped or was reset, or its agent gave no reading.
			r.Fell = one.value <= 0 || one.value > MaxValue || last < wrapsFrom
		case r.Fell && change > 0: // It may be back at its old total, or have restarted again.
			r.Fell = false
		default:
			known = r.Interval == 0 || float32(elapsed) <= longestStep*r.Interval
		}
		lastTime, last, y.open = now, one.value, false
		switch {
		case !known:
			r.Span.drop()
		case m.pooled():
			r.Span.Rise, r.Span.Length = r.Span.Rise+change, r.Span.Length+elapsed
			if y.open = r.Span.Length < float64(m.config.Span)-elapsed/2; !y.open {
				got := r.Span.end()
				y.values, y.covered = append(y.values, got.perSecond), y.covered+got.length
			}
		default:
			got, ended := r.Span.take(change, elapsed, p.polled(cmp.Or(r.Interval, float32(elapsed))))
			if !m.spanned() && !r.Span.Beat.Kept {
				got, ended = reading{perSecond: change * 1e9 / elapsed}, true
			}
			if y.open = !ended; got.cached > 0 {
				y = yield{values: y.values[:0], cached: got.cached, sure: got.sure}
			}
			if ended && (got.perSecond > 0 || m.quantity != delay) { // A sum of delays stands still when nothing answers, which is no short delay.
				y.values, y.covered = append(y.values, got.perSecond), y.covered+got.length
			}
		}
	}
	return y
}
