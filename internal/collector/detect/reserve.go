package detect

import (
	"math"
	"regexp"
	"slices"
)

// These compare what a collector is learning of a line with a baseline that others learnt earlier.

// Where nothing else bounds it, a series may have drifted by driftShare of its level. A rate or a signal has not fallen by over mostFall.
const driftShare, mostFall = 0.1, 2.0 / 3

// From a share of oftenZero, the zeros of a series decide what level it learns.
const oftenZero = 0.25

// A counter's name says whether it counts a line's traffic, and whether a prober keeps it.
var (
	volumeName  = regexp.MustCompile(`(?i)octets|bytes|packets|pkts|traffic|bps|throughput`) // Frames can be pauses.
	trafficName = regexp.MustCompile(`(?i)octets|bytes|packets|pkts|frames|traffic`)
	proberName  = regexp.MustCompile(`(?i)ping|probe|icmp`)
)

// A Standing says how a series compares with such a baseline.
type Standing struct {
	// Sampled says that its samples are coming, and Warm that its own baseline is warm.
	Sampled, Warm bool
	// Comparable says that it has a level, in the same units.
	Comparable bool
	// Learnt says that its own baseline is worse than the other allows. Away says that this or its last level is, or that it has no reading.
	Away, Learnt bool
	// Far says that a level is twice as far off as that, and Gross that it is also further from the other than that is from zero.
	Far, Gross bool
	// Fits says that its last level is well within what the other allows.
	Fits bool
	// Began says that its first levels were like the other baseline.
	Began bool
	// Local says that its level may depend on where it is measured from.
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
	st.Local, st.Now = m.local(l), b.Last
	unread := !s.Reader.Counter && (noReading(s.Reader.LastValue) || s.Reach == unreached && m.role == noRole)
	if b.Age == 0 {
		st.Now = l.Usual
	}
	if st.Comparable = (b.Age > 0 || unread) && len(m.sides) > 0 && (l.Reading == "" || (l.Reading == asGauge) != s.Reader.Counter); !st.Comparable {
		return st
	}
	if s.awaitsRate(m) {
		st.Began, st.Comparable, st.Warm = s.Reader.Span.Rises == 0, s.Reader.Span.Rises == 0, false
		return st
	}
	last := b.Last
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
	if m.quantity == delay { // Its wander may be how far its collectors were apart.
		drift = min(drift, math.Abs(l.Usual))
	}
	// past returns how far a level is outside the other's range, as a share of what is allowed.
	past := func(level float64, side int) float64 {
		reach := [2]float64{high: l.Above, low: l.Below}[side]
		drift := drift
		if side == low && (s.Reader.Counter || m.config.Bad == Low) && l.Usual > l.Below {
			drift = min(drift, mostFall*(l.Usual-l.Below))
		}
		return (signs[side]*(level-l.Usual) - reach) / max(y.bound, y.harm[side]+y.least, drift)
	}
	apart := func(level float64) float64 { return max(past(level, high), past(level, low)) }
	worse := func(level float64) bool {
		return slices.ContainsFunc(m.sides, func(side int) bool {
			return past(level, side) > 1 || (&sideTest{reference: y, side: side}).dead(level)
		})
	}
	if unread = unread && !(apart(s.Reader.LastValue) <= 1); b.Age == 0 {
		st.Away, st.Far, st.Gross = unread, unread, unread
		return st
	}
	first := b.Level
	if b.Age < seeds {
		first = b.Seeds[0]
	}
	st.Began, st.Learnt = apart(first) <= 1, b.Age >= seeds && worse(b.Level)
	// Errors come in bursts, so one window of them says little.
	st.Away = unread || st.Learnt || worse(last) && !y.events && !m.errors()
	lost := unread || last == 0 && l.Usual > 0
	st.Far = lost || max(apart(last), apart(b.Level)*oneIf(st.Learnt)) > 2
	st.Gross = lost || st.Far && max(math.Abs(last-l.Usual), math.Abs(b.Level-l.Usual)*oneIf(st.Learnt)) > math.Abs(l.Usual)
	st.Fits = !unread && apart(last) <= 0.5
	return st
}

func (m *metric) local(l Baseline) bool {
	if m.role != noRole {
		return m.role != linkState
	}
	traffic := l.Reading != "" && trafficName.MatchString(m.name) && !proberName.MatchString(m.name)
	counts := l.Reading != asGauge && (traffic || m.quantity == usage)
	return m.quantity != decibels && !m.errors() && !counts && m.config.Bad != Low
}

// fitful reports whether a series is traffic that often stands still.
// Under an unknown name it could be a count of errors, whose level must be passed on.
func (s *series) fitful(m *metric) bool {
	b := &s.Baseline
	volume := m.quantity == usage || volumeName.MatchString(m.name) && !proberName.MatchString(m.name)
	return m.config.Bad != High && volume && (b.Varied || s.Reader.Counter) && (b.Zeros > oftenZero || b.Between)
}

// Disown keeps a series' present excursion from teaching what healthy lines do.
func (d *Detector) Disown(line int, metric string) {
	d.beforeChange()
	_, s := d.lookUp(line, metric)
	for side := range s.Sides {
		s.Sides[side].Pending.Spoilt = true
	}
}

// Forget drops the baseline of one of a line's metrics.
func (d *Detector) Forget(line int, metric string) {
	d.beforeChange()
	if _, s := d.lookUp(line, metric); s != nil {
		s.forgetBaseline()
	}
}

// Local reports whether the level of a baseline's metric may depend on where it is measured from.
// It does not for what the line's equipment reports: its link, its signal, its errors and its traffic.
func (d *Detector) Local(line int, l Baseline) bool {
	m, _ := d.find(line, l.Metric)
	return m != nil && m.local(l)
}

// Suspect puts a series on probation for its last level, as if that had alerted. Nothing is learnt from it while it keeps going there.
// A young test may not find such short spells yet, and would take them for a habit.
func (d *Detector) Suspect(line int, metric string) {
	d.beforeChange()
	m, s := d.lookUp(line, metric)
	t := sideTest{series: s, m: m, reference: s.lastReference(m)}
	t.beginFault(s.Baseline.Last - t.anchor)
	s.Fault.Probation = probation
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
	if start := min(max(b.Anchor, least), most); !m.local(l) && !m.improves(b.Anchor-start) && math.Abs(b.Anchor-start) > b.Noise {
		b.Anchor, b.Lead = start, 0
	}
	stood, far := float32(min(max(float64(s.Reader.LastTime)/1e9-l.Since, 1), longestFormer)), s.lastReference(m).far
	for _, edge := range []float64{least, most} {
		switch {
		case !m.improves(b.Level-edge) || math.Abs(b.Level-edge) <= max(m.tolerance(b.Level)/2, far):
			b.Least, b.Most = min(b.Least, edge), max(b.Most, edge)
		case b.Former.Seconds == 0: // A return from an improvement is no fault, for as long as the old level stood.
			b.Former = former{Level: edge, Seconds: stood}
		}
	}
	if b.Former.Seconds == 0 && l.Since > 0 {
		b.Stood = max(b.Stood, stood)
	}
}

// catchUp counts the errors that another rate has taken for healthy as evidence against this one.
func (r *errorRate) catchUp(other errorRate) {
	usual := float64(r.Errors / r.Seconds * (other.Seconds + other.Waiting.Seconds))
	fault := float64(other.Errors+other.Waiting.Errors)*math.Log(faultTimes/healthyTimes) - (faultTimes-healthyTimes)*usual
	r.Fault = max(other.Fault, float32(min(max(fault, 0), signEvidence)))
	r.Slight, r.Risen = other.Slight, max(other.Risen, r.Fault)
}

// reach returns how far under and over a level a series has been while it was healthy, and since when, in Unix seconds.
func (s *series) reach(m *metric, level float64) (below, above, since float64) {
	b := &s.Baseline
	least, most, stood := b.Least, b.Most, b.Stood
	if f := &b.Former; f.Seconds > 0 && !f.Accepted && (len(m.sides) > 1 || b.Stood < f.Seconds) {
		least, most, stood = min(least, f.Level), max(most, f.Level), stood+f.Seconds
	}
	return max(level-least, 0), max(most-level, 0), max(math.Floor(float64(s.Reader.LastTime)/1e9-float64(stood)), 0)
}
