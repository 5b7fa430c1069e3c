package detect

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// A fault may begin while a mistaken config ignores or tolerates it. So a series' healthy level is noted whenever its metric's config
// changes, and so is an anchor that only a stated tolerance lets it leave. If the config is undone or tightened again within undoWithin,
// a series that has left a noted level is tested against that again. After that it may have drifted.
// Traffic moves with the time of day, so only a deep fall of it counts, as after a silence: see fellFar.
const undoWithin = 24 * time.Hour

// A series keeps mostNoted levels: its oldest, and its latest.
const mostNoted = 4

// An undo has a metric's noted levels by line, oldest first. It is saved with the baselines.
type undo struct {
	Levels map[string][]notedLevel
	At     int64 // that of the oldest, or less
}

type notedLevel struct {
	Baseline Baseline
	Binding  binding
	Selector string
	Own      bool
	Span     span // over which a counter's rate was taken
	At       int64
	// Terms and Tolerance are those of the config under which it was healthy. They are 0 for an anchor.
	Terms     uint64
	Tolerance float64
	// Former is the series' former level then. Another one shows that accept_after has since moved its baseline.
	Former float64
}

func (u *undo) note(line string, n notedLevel) {
	if len(u.Levels) == 0 {
		*u = undo{map[string][]notedLevel{}, n.At}
	}
	var own []int
	for i, other := range u.Levels[line] {
		if other.Selector == n.Selector {
			own = append(own, i)
		}
	}
	if u.Levels[line] = append(u.Levels[line], n); len(own) >= mostNoted {
		u.Levels[line] = slices.Delete(u.Levels[line], own[1], own[1]+1)
	}
}

// expire drops the levels that are too old. It lets some gather, since it goes through them all.
func (u *undo) expire(now int64) {
	if from := now - int64(undoWithin); u.At < from-int64(time.Minute) {
		for line, noted := range u.Levels {
			u.Levels[line] = slices.DeleteFunc(noted, func(n notedLevel) bool { return n.At < from })
		}
		maps.DeleteFunc(u.Levels, func(_ string, noted []notedLevel) bool { return len(noted) == 0 })
		u.At = from
	}
}

// traffic reports whether a series is of how much its line is used.
func (s *series) traffic(m *metric) bool {
	return m.config.Bad != High && (s.Reader.Counter || m.volume)
}

// notable reports whether a series has a level that it can be held to for a day.
func (s *series) notable(m *metric) bool {
	steady := s.traffic(m) && s.use(m) == steadyUse && !s.fitful(m) && !m.erratic
	return s.Baseline.Home.Known || (m.errors() || steady) && s.Baseline.Age >= WarmUp
}

// noteLevels is for a metric that is about to leave some terms.
func (d *Detector) noteLevels(m *metric, was terms) {
	for slot, s := range m.series.all {
		if o := m.bindings[slot]; s.notable(m) && !s.Retired {
			l := s.baseline(m) // It has learnt nothing from a fault.
			l.Now, l.Alerting = l.Usual, false
			m.undo.note(d.lines[o.Line], notedLevel{l, o, s.Selector, s.Own, s.Reader.Span, m.latest, was.Sum, was.tolerance(l.Usual), s.Baseline.Former.Level})
		}
	}
}

// tolerance returns the largest move from a level that the terms themselves excuse.
func (t terms) tolerance(level float64) float64 {
	if t.Ignore {
		return math.Inf(1)
	}
	return t.Tolerance.At(level)
}

// restoreLevels is for a metric that has just left some terms. Each series gets the oldest of its levels whose loss those may have hidden.
func (d *Detector) restoreLevels(id MetricID, was terms) {
	m := d.metrics[id]
	now := termsOf(m.config)
	for line, name := range d.lines {
		var restored []string
		for _, noted := range m.undo.Levels[name] {
			level := noted.Baseline.Usual
			tightened := was.tolerance(level) > max(noted.Tolerance, now.tolerance(level)) && !m.status && len(m.sides) > 0
			if (tightened || noted.Terms == now.Sum) && !slices.Contains(restored, noted.Selector) && d.restoreLevel(line, id, noted, tightened) {
				restored = append(restored, noted.Selector)
			}
		}
	}
}

// restoreLevel reports whether the level still counts.
func (d *Detector) restoreLevel(line int, id MetricID, noted notedLevel, tightened bool) bool {
	m, l := d.metrics[id], noted.Baseline
	siblings, _ := d.siblings(line, id)
	at := slices.IndexFunc(siblings, func(r ref) bool { return noted.isOf(m, r.slot) })
	if at < 0 {
		s := m.at(d.addSeries(line, id, noted.Binding).slot)
		if s.Selector = noted.Selector; s.take(m, l) && s.traffic(m) {
			s.Recalled, s.Reader.Span = true, noted.Span
			s.Reader.Span.Rise, s.Reader.Span.Length, s.Reader.Span.Midway = 0, 0, true
		}
		s.Own = noted.Own && s.Inherited && !s.Recalled
		return true
	}
	s := m.at(siblings[at].slot)
	l = noted.levelFor(m, s)
	if f := s.Baseline.Former; f.Accepted && f.Level != noted.Former {
		if !tightened || s.Baseline.Age < WarmUp {
			return false
		}
		l = s.acceptedLevel(m, l) // A further fault may have been hidden too.
	}
	b, healthy := &s.Baseline, series{Reader: s.Reader, Baseline: baselineFrom(l)} // A fault may have widened its own tolerance and noise.
	healthy.Baseline.Fractional, healthy.Baseline.Varied = b.Fractional, b.Varied
	stayed := b.Age >= WarmUp && !healthy.apart(m, b.Level, l.Usual) || s.traffic(m) && !farUnder(min(b.Level, b.Last), l.Usual-l.Below)
	if !s.faulty() && !stayed && s.take(m, l) {
		s.Own = noted.Own
	}
	return true
}

// acceptedLevel returns the level that accept_after took in place of a noted one.
// That is a gauge's home. Errors and traffic have none, so it is the best level that they have had since.
func (s *series) acceptedLevel(m *metric, noted Baseline) Baseline {
	b, l := &s.Baseline, s.baseline(m)
	switch {
	case b.Home.Known:
		noted.Usual, noted.Now = b.Home.Level, b.Home.Level
		return noted
	case m.config.Bad == High:
		l.Usual = b.Least
	default:
		l.Usual = b.Most
	}
	l.Now, l.Below, l.Above, l.Alerting = l.Usual, 0, 0, false
	return l
}

// settleRecalled takes the first level of traffic that has been ignored. Unless that is a deep fall, the series learns afresh.
func (s *series) settleRecalled() (forgot bool) {
	if forgot = s.Recalled && !farUnder(s.Baseline.Last, s.Baseline.Least); forgot {
		s.forgetBaseline()
	}
	s.Recalled = false
	return forgot
}

// levelFor returns the noted level as a series now reads it. Errors that had only been zero were taken for an idle counter, and may have shown themselves a gauge since.
func (n notedLevel) levelFor(m *metric, s *series) Baseline {
	if m.errors() && !s.Reader.Counter && s.Reader.wanders() && n.Baseline.Usual == 0 && n.Binding.Source.Newest.Value == 0 {
		n.Baseline.Reading = asGauge
	}
	return n.Baseline
}

func (n notedLevel) isOf(m *metric, slot int32) bool {
	return m.at(slot).Selector == n.Selector || m.bindings[slot].Source.Labels() == n.Binding.Source.Labels()
}

// tolerated reports whether the series is worse than another level, and only its stated tolerance excuses that.
func (s Series) tolerated(l Baseline) bool {
	own := s.series()
	level := own.Baseline.Level
	move := level - min(max(level, l.Usual-l.Below), l.Usual+l.Above)
	if !s.m.config.Tolerance.Stated || s.m.improves(move) || l.Reading != own.Reader.reading() || own.traffic(s.m) && !farUnder(level, l.Usual-l.Below) {
		return false
	}
	return math.Abs(move) > wanderMargin*max(l.Noise, l.Step) && math.Abs(level-l.Usual) <= s.m.tolerance(l.Usual)
}

// noteAnchor is for a series that has passed its check against an anchor's level.
func (s Series) noteAnchor(l Baseline) {
	if own, o := s.series(), s.m.bindings[s.slot]; s.tolerated(l) {
		s.m.undo.note(s.d.lines[o.Line], notedLevel{Baseline: l, Binding: o, Selector: own.Selector, Own: true, Span: own.Reader.Span, At: own.Reader.LastTime, Former: own.Baseline.Former.Level})
	}
}

// NoteRise is noteAnchor for a series whose level depends on who measures it. It takes how much of that level no place explains.
func (s Series) NoteRise(a *anchor.Anchor, rise float32) {
	if l := s.baselineOf(a); rise > 0 && s.Warm() && !a.Has(anchor.Distrusted) {
		s.d.beforeChange()
		l.Usual = s.Level() - float64(rise)
		l.Now = l.Usual
		s.noteAnchor(l)
	}
}

// handedOn returns the level for the cluster to store. While a config may yet be undone, that is the one from before what it tolerates.
func (s Series) handedOn() Baseline {
	for _, noted := range s.m.undo.Levels[s.d.lines[s.m.bindings[s.slot].Line]] {
		if l := noted.levelFor(s.m, s.series()); noted.isOf(s.m, s.slot) && !s.series().troubled() && s.m.tolerance(l.Usual) > noted.Tolerance && s.tolerated(l) {
			return l
		}
	}
	return s.series().baseline(s.m)
}
