package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A verdict joins the p-values of one line's metrics.
type verdict struct {
	cause // the one with the least p-value
	tests int32
	// unknown says that a metric which may show a fault has no verdict: it was alerting and has stopped,
	// has never worked, has only failed since a gap, is withheld, contradicts its guess, is missed, or comes only from a stream that is not tested.
	unknown bool
	// silent says that the collector's probes have had no answer for too long. A p-value short of a clear fault could then let a dead line pass for healthy.
	silent bool
	// A line is dark if it has never had light, and flat if a signal has only been 0. Either may be an unused input.
	// That is so if the line answers or, for a flat one, if it has another signal.
	dark, flat, answers, signal bool
	// waking says that the line has just answered for the first time, so its baselines are those of a dead line.
	waking bool
	// A sibling that has never worked is an unused port, and its first answer wakes nothing, if another is awake.
	unused, stirring, awake bool

	// shown and awaited are the best signs of life among the metrics that are sent, and those that have stopped.
	shown, awaited liveness
	erred          bool // a probe has failed with an error

	outage outageSigns

	restsUntil int64 // see rest.go

	// several says that the line is in verdicts.others.
	several bool
}

// A cause is one metric's p-value, and the numbers behind it.
type cause struct {
	p               float64
	series          ref
	value, expected float64
}

// verdicts holds one window's, by line.
type verdicts struct {
	p     []float64
	lines []verdict
	// others has the further causes of the few lines on which several metrics are suspect.
	others map[int][]cause
	basis  basis
}

func (v *verdicts) resize(lines int) {
	v.p = slices.Grow(v.p[:0], lines)[:lines]
	v.lines = slices.Grow(v.lines[:0], lines)[:lines]
}

// moveLines follows a change to so many lines. moved has each old line's new position, or -1. A new line has no verdict.
func (v *verdicts) moveLines(moved []int, lines int) {
	was := *v
	if len(was.p) == 0 {
		return
	}
	*v = verdicts{p: slices.Repeat([]float64{math.NaN()}, lines), lines: make([]verdict, lines), others: map[int][]cause{}}
	for from, p := range was.p {
		if to := moved[from]; to >= 0 {
			if v.p[to], v.lines[to] = p, was.lines[from]; v.lines[to].several {
				v.others[to] = was.others[from]
			}
		}
	}
}

// moveSeries follows a change of slots. moved is by metric and old slot, and is -1 for a series that is gone.
func (v *verdicts) moveSeries(moved [][]int) {
	move := func(c *cause) {
		if c.p < 1 && c.series.slot >= 0 {
			c.series.slot = int32(moved[c.series.metric][c.series.slot])
		}
	}
	for line := range v.lines {
		if v.lines[line].tests > 0 {
			move(&v.lines[line].cause)
		}
		for i := 0; v.lines[line].several && i < len(v.others[line]); i++ {
			move(&v.others[line][i])
		}
	}
}

func (v *verdicts) reset(line int, marked bool) {
	v.forgetOthers(line)
	v.lines[line] = verdict{cause: cause{p: 1}, unknown: marked}
	if !marked {
		v.lines[line].restsUntil = unbounded
	}
}

func (v *verdicts) forgetOthers(line int) {
	if v.lines[line].several {
		delete(v.others, line)
	}
}

// add counts a series' verdict, if it has one that stands at the end of a window.
func (v *verdicts) add(id ref, m *metric, s *series, end int64) {
	o := &m.bindings[id.slot]
	line, current := int(o.Line), s.current(o, end)
	to := &v.lines[line]
	to.restsUntil = min(to.restsUntil, s.restsUntil(m, o, end))
	if o.sibling && s.Reach == unreached {
		to.unused = to.unused || current
		return
	}
	if o.unsure() || s.backAtZero(o) || o.Rare != nil && o.Rare.swapped {
		to.unknown = to.unknown || !s.Retired
		return
	}
	to.outage.note(m, s, current)
	if m.config.Measures == profile.Cause {
		return
	}
	to.unknown = to.unknown || o.leftZero() && !s.Retired
	if to.noteLiveness(m, s, current, end); !current && s.vanished(m, o, end) {
		to.awaited = max(to.awaited, implies)
	}
	if s.late.end == end && current {
		v.count(line, cause{s.late.p, id, s.late.value, s.late.expected})
	}
	if current {
		if m.role != noRole {
			to.answers = to.answers || s.Reach >= justReached
		} else if s.Reach == unreached {
			to.dark = true
		} else if m.config.Bad == Low && s.Baseline.Age >= seeds {
			flat := s.neverLive(m)
			to.flat, to.signal = to.flat || flat, to.signal || !flat
		}
		to.unknown = to.unknown || m.role != noRole && s.Reach == unreached || s.unwatched || s.Withheld || s.contradicted(m) != ""
		to.silent = to.silent || s.unheard(m, end)
		first := s.Reach == justReached && !s.Told
		to.waking, to.stirring = to.waking || first && !o.sibling, to.stirring || first
		to.awake = to.awake || !first && o.sibling && (m.role != noRole || m.config.Bad == Low && !s.neverLive(m))
	}
	if !current || s.P == 0 {
		to.unknown = to.unknown || s.HeldSince != 0 || !current && (end <= o.rare().untestedUntil || s.missed(m, o, end)) || current && s.unreadable()
		return
	}
	p := s.tell()
	// A weak alert may not be repeated between polls. A fault that an earlier poll found has not ended for that.
	to.unknown = to.unknown || s.P <= alertAt && p > alertAt && s.HeldSince != 0 && float32(s.AlertedAt-s.HeldSince) >= s.Reader.Interval
	v.count(line, cause{p, id, s.Value, s.Expected})
}

// current reports whether a series' samples are coming, as of the end of a window.
func (s *series) current(o *binding, end int64) bool {
	return end <= max(s.Until, o.rare().standsUntil) && end > s.Reader.LastTime
}

// count adds one test to a line's verdict.
func (v *verdicts) count(line int, other cause) {
	to := &v.lines[line]
	if other.p < to.p {
		other, to.cause = to.cause, other
	}
	if other.p <= suspectAt {
		if v.others == nil {
			v.others = map[int][]cause{}
		}
		if !to.several {
			to.several, v.others[line] = true, nil
		}
		v.others[line] = append(v.others[line], other)
	}
	to.tests++
}

// finish applies Bonferroni's bound, which holds however a line's metrics depend on each other.
// A line with a metric that is unknown may alert, but is never called healthy.
func (v *verdicts) finish(line int) {
	of := &v.lines[line]
	of.waking = of.waking || of.stirring && !of.awake
	lifeless := !of.answers && (of.dark || of.flat && !of.signal) || of.unused && !of.awake
	if v.p[line] = min(1, of.p*float64(of.tests)); of.tests == 0 || of.waking || of.silent && v.p[line] > certain || (of.unknown || lifeless || of.unproven()) && v.p[line] > alertAt {
		v.p[line] = math.NaN()
	}
}
