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
	// grievance explains the line if it is blind. objected says that some series has an objection, or that the line is marked.
	grievance grievance
	objected  bool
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

	restsUntil int64 // see verdict_rest.go

	foundLate uint8 // in lateSteps: see Detector.FoundLate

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
		if g := &v.lines[line].grievance; g.reason != noReason {
			g.series.slot = int32(moved[g.series.metric][g.series.slot])
			if g.series.slot < 0 {
				*g = grievance{}
			}
		}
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
	v.lines[line] = verdict{cause: cause{p: 1}, objected: marked}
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
	if m.config.Measures == profile.Cause { // It is no test: see down_words.go.
		return
	}
	o := &m.bindings[id.slot]
	line, current := int(o.Line), s.current(o, end)
	to := &v.lines[line]
	to.restsUntil = min(to.restsUntil, s.restsUntil(m, o, end))
	if o.sibling && s.Reach == unreached {
		to.unused = to.unused || current
		to.grievance.note(s.whyUnused(m, current), id)
		return
	}
	if disowned := s.disowned(o); disowned != noReason {
		if !s.Retired {
			to.object(disowned, id)
		}
		return
	}
	if o.leftZero() && !s.Retired {
		to.object(leftZero, id)
	}
	if o.denied() {
		to.object(standbyComing, id)
	}
	if !current {
		to.noteStopped(id, m, s, end)
		return
	}
	to.noteSent(id, m, s, end)
	if s.alertsLate(end) {
		to.foundLate = max(to.foundLate, s.missedBy)
	}
	if s.late.end == end {
		v.count(line, cause{s.late.p, id, s.late.value, s.late.expected})
	}
	if v.addPassed(id, m, s) || s.P == 0 {
		return
	}
	p := s.tell()
	// A weak alert may not be repeated between polls. A fault that an earlier poll found has not ended for that.
	unrepeated := s.P <= alertAt && p > alertAt
	if foundEarlier := s.HeldSince != 0 && float32(s.AlertedAt-s.HeldSince) >= s.Reader.Interval; unrepeated && foundEarlier {
		to.object(tooEarly, id)
	}
	v.count(line, cause{p, id, s.Value, s.Expected})
}

func (v *verdict) object(r reason, series ref) {
	if r != noReason {
		v.objected = true
		v.grievance.note(r, series)
	}
}

// noteSent takes a series whose samples are coming.
func (v *verdict) noteSent(id ref, m *metric, s *series, end int64) {
	sibling, signal := m.bindings[id.slot].sibling, m.role == noRole && m.config.Bad == Low
	flat := signal && s.neverLive(m)
	remark := justBegun
	if s.P == 0 {
		remark = learning
	}
	if s.Baseline.Age >= seeds && s.P == 0 && s.neverLive(m) {
		remark = deadReading
	}
	switch {
	case m.role != noRole:
		v.answers = v.answers || s.Reach >= justReached
	case s.Reach == unreached:
		v.dark, remark = true, neverWorked
	case signal && s.Baseline.Age >= seeds:
		v.flat, v.signal = v.flat || flat, v.signal || !flat
	}
	v.shown = max(v.shown, m.liveness)
	if failed := m.result && s.Reader.LastValue != 0 || m.setup && s.Reader.LastValue == 0; failed {
		v.erred, remark = true, notProbed
	}
	if s.unheard(m, end) {
		v.silent = true
		v.grievance.note(unheard, id)
	}
	v.object(s.objectionWhileSent(m), id)
	v.grievance.note(remark, id)
	first := s.Reach == justReached && !s.Told
	v.waking, v.stirring = v.waking || first && !sibling, v.stirring || first
	v.awake = v.awake || !first && sibling && (m.role != noRole || signal && !flat)
}

// noteStopped takes a series whose samples are not.
func (v *verdict) noteStopped(id ref, m *metric, s *series, end int64) {
	o := &m.bindings[id.slot]
	vanished := s.vanished(m, o, end)
	if m.liveness > v.awaited && s.awaited(m, end) {
		v.awaited = m.liveness
	}
	if vanished {
		v.awaited = max(v.awaited, implies)
	}
	v.object(s.objectionOnceStopped(m, o, end), id)
	switch {
	case s.Retired:
	case s.Reader.LastTime == 0:
		v.grievance.note(untested, id)
	case m.liveness != showsNothing || vanished:
		v.grievance.note(stoppedNeeded, id)
	default:
		v.grievance.note(stopped, id)
	}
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
func (v *verdicts) finish(line int, down *downtime) {
	of := &v.lines[line]
	of.waking = of.waking || of.stirring && !of.awake
	v.p[line] = min(1, of.p*float64(of.tests))
	if of.blind(v.p[line]) || down.hidesVerdict() {
		v.p[line] = math.NaN()
	}
}

// blind reports whether a line with some p-value has no verdict. One that is in doubt may alert, but is never called healthy.
func (v *verdict) blind(p float64) bool {
	switch {
	case v.tests == 0, v.waking:
		return true
	case v.silent:
		return p > certain
	}
	unlit := v.dark || v.flat && !v.signal
	lifeless := unlit && !v.answers || v.unused && !v.awake
	inDoubt := v.objected || lifeless || v.unproven()
	return inDoubt && p > alertAt
}
