package detect

import (
	"math"
	"slices"
)

// These compare what a collector is learning of a line with a baseline that others learnt earlier.

// driftShare is the share of its level by which a series may always have drifted, if nothing else bounds that.
const driftShare = 0.1

// A Standing says how a series compares with such a baseline.
type Standing struct {
	// Sampled says that its samples are coming, and Warm that its own baseline is warm.
	Sampled, Warm bool
	// Comparable says that it has a level, in the same units.
	Comparable bool
	// Away says that its last level is worse than the other baseline allows, and Learnt that its own baseline is.
	Away, Learnt bool
	// Began says that its first levels were like the other baseline.
	Began bool
	// Local says that its level depends on where it is measured from.
	Local bool
	// Alerting says that it has left its own baseline, and Now is its last level.
	Alerting bool
	Now      float64
}

// Compare holds one of a line's series against another collector's baseline. It changes nothing.
func (d *Detector) Compare(line int, l Baseline) (st Standing) {
	d.Learn()
	m, s := d.lookUp(line, l.Metric)
	if s == nil {
		return st
	}
	b := &s.Baseline
	st.Sampled, st.Warm, st.Alerting = s.Reader.LastTime != 0 && s.Until >= d.buffer.closed*d.buffer.length, b.Age >= WarmUp, s.faulty()
	st.Local, st.Now = m.local(), b.Last
	if st.Comparable = b.Age > 0 && len(m.sides) > 0 && (l.Reading == "" || l.Reading == s.Reader.reading()); !st.Comparable {
		return st
	}
	other := series{Reader: s.Reader, Baseline: baselineFrom(l)}
	other.Baseline.Fractional, other.Baseline.Varied, other.Baseline.Last = b.Fractional, b.Varied, l.Usual
	y := other.lastReference(m)
	drift := 0.0
	if !m.stated() && m.quantity <= usage && l.Wander > walkingAt*l.Noise { // It may be on a random walk.
		drift = mostDrift * y.bound
	}
	if y.tolerance[low] <= clip*y.wander { // A tolerance within the noise says nothing about slow changes, so the line may have gone far.
		drift = max(drift, mostDrift*2*wanderMargin*y.wander, driftShare*math.Abs(l.Usual))
	}
	beyond := func(level float64, side int) bool {
		reach := [2]float64{high: l.Above, low: l.Below}[side]
		return signs[side]*(level-l.Usual) > reach+max(y.bound, y.harm[side]+y.least, drift)
	}
	worse := func(level float64) bool {
		return slices.ContainsFunc(m.sides, func(side int) bool { return beyond(level, side) })
	}
	first := b.Level
	if b.Age < seeds {
		first = b.Seeds[0]
	}
	st.Began, st.Learnt = !beyond(first, high) && !beyond(first, low), b.Age >= seeds && worse(b.Level)
	// Errors come in bursts, so one window of them says little.
	st.Away = worse(b.Last) && (st.Learnt || !y.events && !m.errors())
	return st
}

func (m *metric) local() bool { return m.quantity == delay || m.role != noRole }

// Disown keeps a series' present excursion from teaching what healthy lines do.
func (d *Detector) Disown(line int, metric string) {
	d.beforeChange()
	_, s := d.lookUp(line, metric)
	for side := range s.Sides {
		s.Sides[side].Pending.Spoilt = true
	}
}

// Remember gives a warm baseline what only a longer life could teach it: how far the line
// has drifted while it was healthy, where a slow decay or an improvement began, and the healthy rate of its errors.
func (d *Detector) Remember(line int, l Baseline) {
	d.beforeChange()
	m, s := d.lookUp(line, l.Metric)
	b, least, most := &s.Baseline, l.Usual-l.Below, l.Usual+l.Above
	if own := b.Rate; l.Rate > 0 && m.testsRate() && !own.held() {
		b.Rate = inheritedRate(l.Rate, false)
		b.Rate.catchUp(own)
	}
	if m.local() {
		return
	}
	if start := min(max(b.Anchor, least), most); !m.improves(b.Anchor-start) && math.Abs(b.Anchor-start) > b.Noise {
		b.Anchor, b.Lead = start, 0
	}
	for _, edge := range []float64{least, most} { // A return from an improvement is no fault.
		if m.improves(b.Level-edge) && math.Abs(b.Level-edge) > m.tolerance(b.Level)/2 && b.Former.Seconds == 0 {
			b.Former = former{Level: edge, Seconds: longestFormer}
		}
	}
	b.Least, b.Most = min(b.Least, least), max(b.Most, most)
}

// catchUp counts the errors that another rate has taken for healthy as evidence against this one.
func (r *errorRate) catchUp(other errorRate) {
	usual := float64(r.Errors / r.Seconds * (other.Seconds + other.Waiting.Seconds))
	fault := float64(other.Errors+other.Waiting.Errors)*math.Log(faultTimes/healthyTimes) - (faultTimes-healthyTimes)*usual
	r.Fault = max(other.Fault, float32(min(max(fault, 0), signEvidence)))
	r.Slight, r.Risen = other.Slight, max(other.Risen, r.Fault)
}

// reach returns how far under and over a level a series has been while it was healthy.
func (s *series) reach(m *metric, level float64) (below, above float64) {
	b := &s.Baseline
	least, most := b.Least, b.Most
	if f := &b.Former; f.Seconds > 0 && !f.Accepted && (len(m.sides) > 1 || b.Stood < f.Seconds) {
		least, most = min(least, f.Level), max(most, f.Level)
	}
	return max(level-least, 0), max(most-level, 0)
}
