package detect

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// These hold a series that is new here against its anchor: the healthy level that other collectors agreed on.

// Where nothing else bounds it, a series may have drifted by driftShare of its level. A rate or a signal has not fallen by over mostFall.
const driftShare, mostFall = 0.1, 2.0 / 3

// A Fit says how a series stands against an anchor.
type Fit uint8

const (
	// Within says that the anchor allows its last level.
	Within Fit = iota
	// Undecided says that more samples are needed.
	Undecided
	// Outside says that its last level is worse than the anchor allows, or that it has no reading, or has never worked here.
	Outside
	// Misled says that it is within, but that its own baseline is not.
	Misled
	// Void says that the config has given its metric other units, or no level.
	Void
)

// ReadAs has a counter read over the spans that an anchor was learnt from. It would take many polls to show its beat here.
func (s Series) ReadAs(a *anchor.Anchor) {
	r, least := &s.series().Reader, min(a.Sizes[anchor.Span]*1e9, float32(slowestBeat))
	if least > 0 && r.Counter && r.Span.Least == 0 && !s.Own() {
		s.Forget()
		r.Span.keepBeat(float64(a.Level)/1e9, 1.1*least, 0.9*least) // It is stored to within a tenth.
		r.Span.Midway = true
	}
}

// Fit compares the series with an anchor. It changes nothing.
func (s Series) Fit(a *anchor.Anchor) Fit {
	m, own, b := s.m, s.series(), &s.series().Baseline
	switch {
	case own.Reach == unreached && (s.worked(a) || m.role == noRole && a.Kind != anchor.NoLevel):
		return Outside
	case a.Kind == anchor.NoLevel || !s.Leveled():
		return Within
	case a.Kind == anchor.Unstated && s.Learning():
		return Undecided
	case a.Kind != anchor.Unstated && a.Kind != own.Reader.kind():
		if trial := own.Reader; !trial.adopt(m, s.baselineOf(a).Reading) {
			return Void
		} else if s.Learning() { // A slow counter looks like a gauge at first.
			return Undecided
		}
		return Outside
	}
	switch {
	case !own.Reader.Counter && (noReading(own.Reader.LastValue) || own.Reader.LastValue == 0 && b.Noise == 0 && m.zeroIsBlank(float64(a.Level))):
		return Outside
	case b.Age == 0 || own.awaitsRate(m):
		return Undecided
	}
	outside := s.outside(a)
	last, learnt := outside(b.Last), b.Age >= seeds && outside(b.Level)
	// Errors come in bursts, so one window of them says little.
	bursty := m.errors() && !own.Reader.Span.Beat.Kept || own.lastReference(m).events
	switch {
	case bursty && learnt && b.Age < 2*WarmUp && !last:
		return Undecided
	case learnt && !last:
		return Misled
	case last && (learnt || !bursty):
		return Outside
	case last && b.Age < seeds:
		return Undecided
	}
	return Within
}

// outside returns a test of whether a level is worse than an anchor allows.
func (s Series) outside(a *anchor.Anchor) func(level float64) bool {
	m, l := s.m, s.baselineOf(a)
	other := series{Reader: s.series().Reader, Baseline: baselineFrom(l)}
	other.Baseline.Fractional, other.Baseline.Varied, other.Baseline.Last = s.series().Baseline.Fractional, s.series().Baseline.Varied, l.Usual
	y := other.lastReference(m)
	drift := 0.0
	if !m.stated() && m.quantity <= usage && l.Wander > walkingAt*l.Noise { // It may be on a random walk.
		drift = mostDrift * y.bound
	}
	if y.tolerance[low] <= clip*y.wander && !m.status { // A tolerance within the noise says nothing about slow changes, so the line may have gone far.
		drift = max(drift, mostDrift*2*wanderMargin*y.wander, driftShare*math.Abs(l.Usual))
	}
	var allowed [2]float64
	sides, allowance, fault := m.sides, m.config.Allowance(l.Usual), float64(a.Sizes[anchor.Fault])
	for side, reach := range [2]float64{high: l.Above, low: l.Below} {
		drift, tolerance := drift, max(y.bound, y.harm[side]+y.least)
		if side == low && (s.series().Reader.Counter || m.config.Bad == Low) && l.Usual > l.Below {
			drift = min(drift, mostFall*(l.Usual-l.Below))
		}
		switch allowed[side] = reach + max(tolerance, drift) + float64(s.Allowance(a)); {
		case !a.Has(anchor.Blamed) && s.Erratic(a):
			allowed[side] = math.Inf(1)
		case !a.Has(anchor.Blamed):
		case allowance > 0 && l.Below+l.Above > 2*tolerance+fault/2:
			allowed[side] = -1 // Its collectors were too far apart for any level to show a repair.
		case allowance > 0: // This collector may be nearer than they were, and the fault still there.
			allowed[side], sides = tolerance+min(allowance, fault/4), []int{high, low}
		case fault > 0:
			allowed[side] = min(allowed[side], fault/2)
		}
	}
	return func(level float64) bool {
		return slices.ContainsFunc(sides, func(side int) bool {
			return signs[side]*(level-l.Usual) > allowed[side] || allowed[side] < 0 || (&sideTest{reference: y, side: side}).dead(level)
		})
	}
}

// Erratic reports whether an anchor's noise is of the size of its level, where neither direction is known to be bad. Only a reading of zero is then surprising.
func (s Series) Erratic(a *anchor.Anchor) bool {
	return !s.m.stated() && s.m.config.Bad != High && s.m.config.Bad != Low && !s.m.signed && a.Level > 0 && a.Sizes[anchor.Noise] > erraticAt*a.Level
}

// worked reports whether an anchor says that the series has been up. Early releases gave some links a level instead.
func (s Series) worked(a *anchor.Anchor) bool {
	return a.Has(anchor.Worked) || s.m.role != noRole && !s.Leveled() && a.Kind != anchor.NoLevel && s.m.failure(math.Round(float64(a.Level))) == 0
}

// Distance returns how far the series' last level is from an anchor's.
func (s Series) Distance(a *anchor.Anchor) float32 {
	return finite(math.Abs(s.series().Baseline.Last-float64(a.Level))) * float32(oneIf(a.Kind != anchor.NoLevel && s.series().Baseline.Age > 0))
}

// Alerts reports whether the series may alert by an anchor. It may not if this collector's place could explain a departure.
// That is so for a delay: see InheritFault. For a probe that fails, or a metric that nobody has declared, the cluster must have
// found the fault in it. Or else its place must have been ruled out, which located says.
func (s Series) Alerts(a *anchor.Anchor, located bool) bool {
	config := &s.m.config
	traffic := s.m.volume && !proberName.MatchString(s.m.name)
	local := config.Local() || !config.Declared() && config.Measures == "" && config.Bad != Low && !traffic // A prober may keep the counter.
	return !a.Has(anchor.Distrusted) && !s.Placed() && (!local || a.Has(anchor.Blamed) || located)
}

// Probes reports whether the series says if a line answers.
func (s Series) Probes() bool { return s.m.liveness == proves }

var proberName = regexp.MustCompile(`(?i)ping|probe|icmp`)

// Placed reports whether the series' level is known to depend on where it is measured from, as a delay's is.
func (s Series) Placed() bool { return s.m.config.Allowance(1) > 0 }

// Allowance returns how much further than its others one line may be from a collector.
func (s Series) Allowance(a *anchor.Anchor) float32 {
	return finite(s.m.config.Allowance(float64(a.Level)) * oneIf(!a.Has(anchor.Near)))
}

// Offset returns how far the last level of a Placed series is over an anchor's, and whether it has both.
func (s Series) Offset(a *anchor.Anchor) (_ float32, measured bool) {
	measured = s.Placed() && a.Kind != anchor.NoLevel && s.series().Baseline.Age > 0
	return finite((s.series().Baseline.Last - float64(a.Level)) * oneIf(measured)), measured
}

// Inherit has the series tested against an anchor, and not against what it has learnt here.
// If it fits, but at a level that noise does not explain, it starts from there, and takes only how much that varies.
func (s Series) Inherit(a *anchor.Anchor, fits bool) {
	s.d.beforeChange()
	if a.Kind != anchor.NoLevel && s.Leveled() {
		l := s.baselineOf(a)
		if l.Alerting = a.Has(anchor.Blamed) && !fits; s.series().Baseline.Age > 0 && (l.Reading == "" || l.Reading == s.series().Reader.reading()) {
			l.Now = s.series().Baseline.Last
		}
		if far := math.Abs(l.Now-l.Usual) > 2*noiseMargin*l.Noise; fits && far && !s.m.errors() {
			l.Usual, l.Below, l.Above = l.Now, 0, 0
		}
		s.series().take(s.m, l)
	}
	if s.worked(a) && s.m.role != noRole {
		s.series().Reach = reached
	}
}

// BeyondDistance returns how far the series' last level is over an anchor's, if no place of this collector could explain that, or else 0.
func (s Series) BeyondDistance(a *anchor.Anchor) float32 {
	rise := s.Distance(a) - a.Sizes[anchor.Above]
	if s.series().Baseline.Last < float64(a.Level) || float64(rise) <= s.m.config.Farthest(float64(a.Level)) {
		return 0
	}
	return rise
}

// InheritFault is for a series whose level depends on who measures it, and is known to have a fault of some size. Whatever this
// collector's place, its last level is then a faulty one. So it alerts until it is back by a third of that, and by more than its tolerance.
// It does nothing if the fault is too small for that, or the level does not show it.
func (s Series) InheritFault(a *anchor.Anchor, size float32) (taken bool) {
	l, fault := s.baselineOf(a), float64(size)
	l.Now, l.Below, l.Above, l.Alerting = s.series().Baseline.Last, 0, 0, true
	back := max(fault/3, 1.5*s.m.tolerance(l.Now))
	if rise := l.Now - l.Usual; !s.Placed() || s.m.config.Bad != High || s.series().Baseline.Age == 0 || rise < fault/2 || back > fault {
		return false
	}
	s.d.beforeChange()
	l.Usual = l.Now - back
	return s.series().take(s.m, l)
}

// baselineOf gives a series that is not quantised a step all the same, or it would take a fault's for its own.
func (s Series) baselineOf(a *anchor.Anchor) Baseline {
	size := func(which int) float64 { return float64(a.Sizes[which]) }
	return Baseline{
		Usual: float64(a.Level), Now: float64(a.Level), Noise: size(anchor.Noise), Wander: size(anchor.Wander), Below: size(anchor.Below), Above: size(anchor.Above),
		Strays: size(anchor.Strays), Rate: size(anchor.Rate), Step: cmp.Or(size(anchor.Step), size(anchor.Noise)/32),
		Reading: [...]Reading{anchor.Gauge: asGauge, anchor.Counter: asCounter, anchor.Unstated: ""}[a.Kind],
	}
}

// Disown keeps the series' present excursion from teaching what healthy lines do.
func (s Series) Disown() {
	s.d.beforeChange()
	for side := range s.series().Sides {
		s.series().Sides[side].Pending.Spoilt = true
	}
}

// Suspect puts the series on probation for its last level, as if that had alerted. Nothing is learnt from it while it keeps going there.
// A young test may not find such short spells yet, and would take them for a habit.
func (s Series) Suspect() {
	s.d.beforeChange()
	if t := (sideTest{series: s.series(), m: s.m, reference: s.series().lastReference(s.m)}); s.Warm() && s.series().Fault.Probation == 0 {
		t.beginFault(s.series().Baseline.Last - t.anchor)
		s.series().Fault.Probation = probation
	}
}

// Remember gives a warm baseline what only a longer life could teach it: how far the line has drifted while it was
// healthy, where a slow decay or an improvement began, and the healthy rate of its errors.
func (s Series) Remember(a *anchor.Anchor) {
	if a.Kind != s.series().Reader.kind() || !s.Warm() || a.Has(anchor.Distrusted) {
		return
	}
	s.d.beforeChange()
	m, b, l := s.m, &s.series().Baseline, s.baselineOf(a)
	if own := b.Rate; l.Rate > 0 && m.testsRate() && !own.held() {
		b.Rate = inheritedRate(l.Rate, false)
		b.Rate.catchUp(own)
	}
	if m.config.Local() {
		return
	}
	if s.Alerts(a, false) {
		s.noteAnchor(l)
	}
	least, most := l.Usual-l.Below, l.Usual+l.Above
	if start := min(max(b.Anchor, least), most); !m.improves(b.Anchor-start) && math.Abs(b.Anchor-start) > b.Noise {
		b.Anchor, b.Lead = start, 0
	}
	far := s.series().lastReference(m).far
	for _, edge := range []float64{least, most} {
		switch {
		case !m.improves(b.Level-edge) || math.Abs(b.Level-edge) <= max(m.tolerance(b.Level)/2, far):
			b.Least, b.Most = min(b.Least, edge), max(b.Most, edge)
		case b.Former.Seconds == 0: // A return from an improvement is no fault.
			b.Former = former{Level: edge, Seconds: cmp.Or(a.Sizes[anchor.Former], longestFormer)}
		}
	}
}

// catchUp counts the errors that another rate has taken for healthy as evidence against this one.
func (r *errorRate) catchUp(other errorRate) {
	usual := float64(r.Errors / r.Seconds * (other.Seconds + other.Waiting.Seconds))
	fault := float64(other.Errors+other.Waiting.Errors)*math.Log(faultTimes/healthyTimes) - (faultTimes-healthyTimes)*usual
	r.Fault = max(other.Fault, float32(min(max(fault, 0), signEvidence)))
	r.Slight, r.Risen = other.Slight, max(other.Risen, r.Fault)
}
