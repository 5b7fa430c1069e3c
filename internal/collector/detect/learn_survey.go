package detect

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

const (
	// longestPoll is, in windows, the longest polling interval of a series that a new collector waits for.
	longestPoll = 90
	// blameWindows is for how long after its last alert a series may be why its line has an active fault.
	blameWindows = 32
	// calmAfter is how many clean samples in a row outweigh earlier bad ones.
	calmAfter = 20
	// From a share of oftenZero, the zeros of a series decide what level it learns.
	oftenZero = 0.25
)

// A Series is one that has had samples. It is valid until the Detector takes more, or its lines change.
type Series struct {
	// Name is the metric's, with any labels that tell it from the line's others.
	Name string
	Key  anchor.Key
	// Last is the time of its last sample, and Interval how long usually passes between them.
	Last     time.Time
	Interval time.Duration

	// Stopped says that its line has gone on without it for some polls, and can be judged without it.
	Stopped bool

	behind time.Duration // its line's last sample
	d      *Detector
	m      *metric
	slot   int32
}

func (s Series) series() *series {
	s.d.Learn()
	return s.m.at(s.slot)
}

// Survey returns a line's series.
func (d *Detector) Survey(line int) []Series { return d.SurveyInto(nil, line) }

// SurveyInto is Survey that reuses an earlier result's memory.
func (d *Detector) SurveyInto(all []Series, line int) []Series {
	d.Learn()
	latest, window := int64(0), time.Duration(d.buffer.length)
	for _, s := range d.seriesOf(line) {
		latest = max(latest, s.Reader.LastTime)
	}
	shown := showsNothing
	var down holes
	if o := d.downtimeOf(line); o != nil {
		down = o.Holes
	}
	all = slices.Grow(all[:0], len(d.index[line].refs))
	for _, r := range d.index[line].refs {
		m, s, o := d.at(r)
		if s.Reader.LastTime == 0 || m.config.Measures == profile.Cause || o.rare().Replaced {
			continue
		}
		one := Series{Name: s.name(m), Last: time.Unix(0, s.Reader.LastTime), Interval: cmp.Or(time.Duration(s.Reader.Interval), window), d: d, m: m, slot: r.slot}
		one.Key = anchor.KeyOf(one.Name)
		if one.behind = time.Duration(latest - s.Reader.LastTime); one.behind <= 4*max(one.Interval, window)+time.Minute {
			shown = max(shown, m.liveness)
		} else {
			one.Stopped = !one.Alerting() && !s.missed(m, o, latest) && !down.excuse(m, s, latest)
		}
		all = append(all, one)
	}
	for i, one := range all {
		needed := one.m.liveness > shown && one.series().awaited(one.m, latest)
		all[i].Stopped = one.Stopped && !needed || !one.Alerting() && one.Interval > longestPoll*window
	}
	return all
}

// Own reports whether the series' baseline has been marked as one that was not learnt during a fault. The mark is saved, and goes if the baseline does.
func (s Series) Own() bool { return s.series().Own }

// SetOwn sets or clears that mark.
func (s Series) SetOwn(own bool) { s.series().Own = own }

// Current reports whether the series' samples are coming.
func (s Series) Current() bool { return s.series().Until >= (s.d.buffer.closed+1)*s.d.buffer.length }

// PassedOver reports whether its last sample was of its line's time without power, and so was not tested.
func (s Series) PassedOver() bool {
	o := s.d.downtimeOf(int(s.m.bindings[s.slot].Line))
	wasCut := o != nil && len(o.Holes) > 0 && o.Holes[len(o.Holes)-1].Kind == unlinked
	return s.series().Passed && !wasCut
}

// Lifeless reports whether it is a level that has no reading, or has only had that of a dead line.
func (s Series) Lifeless() bool {
	return s.m.role == noRole && (s.series().Reach == unreached || s.series().lifeless(s.m))
}

// Level returns that of its last window.
func (s Series) Level() float64 { return s.series().Baseline.Last }

// Leveled reports whether it is tested against a baseline, as a link is not.
func (s Series) Leveled() bool { return len(s.m.sides) > 0 }

// Begun reports whether it has learnt anything that it needs.
func (s Series) Begun() bool { return s.series().Baseline.Age > 0 || !s.Learning() }

// Learning reports whether more samples like its last will give it its first verdict against a baseline.
func (s Series) Learning() bool { return s.series().warming(s.m) }

// Warm reports whether it has a baseline.
func (s Series) Warm() bool { return s.series().Baseline.Age >= WarmUp }

// Counted reports whether a healthy line has bad samples of it now and then: lost probes, errors, or values past a limit.
func (s Series) Counted() bool { return s.m.limited() && s.m.allowed() > linkAllowed || s.m.errors() }

// Alerting reports whether it has alerted, and has not been found well since.
func (s Series) Alerting() bool { return s.series().HeldSince != 0 }

// SeenWellDuring reports whether it has been polled, and found calm, since another series began to alert.
func (s Series) SeenWellDuring(other Series) bool {
	since := other.series().HeldSince
	return since != 0 && s.Last.UnixNano() >= since && s.Calm()
}

// AlertedLately reports whether its last alert may be why its line has an active fault.
func (s Series) AlertedLately() bool {
	return s.series().AlertedAt != 0 && s.series().Reader.LastTime-s.series().AlertedAt < blameWindows*s.d.buffer.length
}

// Calm reports whether its recent samples show no sign of a fault.
func (s Series) Calm() bool {
	troubled := slices.ContainsFunc(s.series().Counts[:], func(c count) bool {
		return s.Counted() && !c.idle() && c.Clean < calmAfter || c.Clean == 0 && max(c.Steady, c.Bursty) >= episodeEvidence
	})
	return !troubled && !s.Alerting() && s.series().Reach != unreached && !s.series().suspect() && !s.series().away(s.m) && !s.series().Baseline.Rate.suspect()
}

// Steady reports whether its last level is near its own baseline, on either side. A baseline that was learnt during a fault is not so after the repair.
func (s Series) Steady() bool {
	if !s.Warm() || s.m.errors() && s.series().Baseline.Last > s.series().Baseline.Level {
		return true
	}
	y := s.series().lastReference(s.m)
	return math.Abs(s.series().Baseline.Last-y.anchor) <= max(y.bound, y.tolerance[high], y.tolerance[low])+y.least
}

// Anchor returns what this collector has learnt of the series. It returns false for a series that the line is taken to have lost for good.
func (s Series) Anchor() (a anchor.Anchor, _ bool) {
	m, own := s.m, s.series()
	a.Key = s.Key
	a.Mark(anchor.Blamed, s.Alerting() || own.faulty() || own.suspect() || s.AlertedLately())
	a.Mark(anchor.Worked, m.role != noRole && own.Reach >= justReached)
	o := &m.bindings[s.slot]
	a.Mark(anchor.Pending, s.Learning() || o.leftZero())
	a.Mark(anchor.Stopped, s.Stopped)
	if s.Warm() && (own.faulty() || !own.fitful(m) && !o.leftZero() && !s.d.neverUp(int(o.Line))) {
		l, y := s.handedOn(), own.lastReference(m)
		tolerance := math.Inf(1)
		for _, side := range m.sides {
			tolerance = min(tolerance, max(y.bound, y.harm[side]+y.least))
		}
		fault := math.Abs(cmp.Or(own.Fault.Stands, l.Now-l.Usual))
		fault *= oneIf(a.Has(anchor.Blamed) && m.role == noRole && fault > 2*y.far)
		former := max(float64(own.Baseline.Former.Seconds-own.Baseline.Stood), 0)
		if b := &own.Baseline; b.Away >= settleAfter && m.improves(b.Last-b.Level) { // It is about to leave this level.
			former = max(former, float64(b.Stood))
		}
		a.Kind, a.Level = own.Reader.kind(), finite(l.Usual)
		for which, size := range [anchor.SizeCount]float64{
			anchor.Noise: l.Noise, anchor.Wander: l.Wander, anchor.Below: l.Below, anchor.Above: l.Above, anchor.Strays: l.Strays,
			anchor.Rate: l.Rate, anchor.Step: l.Step * oneIf(l.Step > l.Noise/2), anchor.Former: former, anchor.Fault: fault, anchor.Tolerance: tolerance, anchor.Allowance: m.config.Allowance(l.Usual),
			anchor.Span: float64(own.Reader.Span.needed(0)) / 1e9,
		} {
			a.Sizes[which] = finite(size)
		}
	}
	gone := own.Retired && s.behind > 0 || s.Stopped && s.behind > retiredAfter
	return a, !gone
}

func finite(v float64) float32 {
	if math.IsNaN(v) {
		return 0
	}
	return float32(min(max(v, -math.MaxFloat32), math.MaxFloat32))
}

func (r *reader) kind() anchor.Kind {
	if r.Counter {
		return anchor.Counter
	}
	return anchor.Gauge
}

var volumeName = regexp.MustCompile(`(?i)octets|bytes|packets|pkts|traffic|bps|throughput`)

// fitful reports whether a series is traffic that often stands still, or keeps wrapping. Its level then says little, even of the same line.
// Under an unknown name it could be a count of errors, whose level must be passed on.
func (s *series) fitful(m *metric) bool {
	b := &s.Baseline
	idle := s.Reader.Counter && s.Reader.Span.idles(pace{poll: s.Reader.Interval})
	use := (m.quantity == usage || m.volume) && (b.Varied || s.Reader.Counter)
	return m.config.Bad != High && (idle || s.Reader.Blurred || use && (b.Zeros > oftenZero || b.Between))
}

// reach returns how far under and over a level a series has been while it was healthy.
func (s *series) reach(m *metric, level float64) (below, above float64) {
	b := &s.Baseline
	least, most := b.Least, b.Most
	if f := &b.Former; f.Seconds > 0 && !f.Accepted && (m.twoSided() || b.Stood < f.Seconds) {
		least, most = min(least, f.Level), max(most, f.Level)
	}
	return max(level-least, 0), max(most-level, 0)
}

// Forget drops the series' baseline, so that it warms up again.
func (s Series) Forget() {
	s.d.beforeChange()
	s.series().forgetBaseline()
	s.series().Retried = true
}

// Worsened reports whether a line's last alert stands whatever its baselines are worth.
// It cannot be a repair if it is past a limit, or in a metric's only bad direction. trusted says of other series whether theirs are good.
func (d *Detector) Worsened(line int, trusted func(Series) bool) bool {
	return slices.ContainsFunc(d.Why(line), func(cause Baseline) bool {
		return cause.Alerting && (!cause.TwoSided || slices.ContainsFunc(d.Survey(line), func(s Series) bool { return s.Name == cause.Metric && trusted(s) }))
	})
}
