package collector

import (
	"cmp"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// sources keeps each metric of a line to one series at a time. Another series
// may be the same measurement, from a replica or under a changed label, or a
// different one, such as the other direction, whose label names no metric.
//
// The newest sample of another series is held. If the series in use becomes
// overdue, that sample and its series take over, so no verdict lapses. But where
// unlike series have run side by side, the metric is contested, and only a
// series that reads like the one in use is held. Contests outlive a restart.
type sources struct {
	lines    int
	byMetric []metricSources
}

type metricSources struct {
	name  string
	inUse []source  // by line
	held  []reserve // by line, and nil until a second series comes
}

// A source is the series in use. It is heard once for each write, however many of its samples that has.
type source struct {
	Series uint32  `json:"series"`
	Value  float64 `json:"value"` // when it was last heard
	Step   float32 `json:"step"`  // the usual change from one hearing to the next
	Gap    float32 `json:"gap"`   // the longest of the recent seconds between them; 0 until it is heard twice
	// Strife rises with each gap in which an unlike series came, and falls if only a like one did.
	Strife int8 `json:"strife"`

	unlike bool          // an unlike series has come since it was last heard
	heard  time.Duration // when, by the collector's uptime; 0 for never
}

// A reserve is a held sample.
type reserve struct {
	series uint32
	time   time.Time // zero if none is held
	value  float64
}

const (
	// firstGap, in seconds, stands in until a series has shown how often it comes.
	firstGap = 120
	// Samples that are less than oneWrite apart came together.
	oneWrite = 50 * time.Millisecond
	// A series is overdue after so many gaps, which is before its verdict lapses.
	overdueGaps = 1.25
	// A value is like the series in use if it is within so many of its steps.
	likeSteps = 4
	// Gap and Step follow about so many hearings.
	memory                     = 8
	contestedStrife, maxStrife = 2, 8
)

func (s *source) overdue(uptime time.Duration) bool {
	return (uptime - s.heard).Seconds() > overdueGaps*float64(cmp.Or(s.Gap, firstGap))
}

func (s *source) contested() bool { return s.Strife >= contestedStrife }

// name registers a metric.
func (all *sources) name(metric detect.MetricID, name string) *metricSources {
	for int(metric) >= len(all.byMetric) {
		all.byMetric = append(all.byMetric, metricSources{})
	}
	m := &all.byMetric[metric]
	if m.inUse == nil {
		m.name, m.inUse = name, make([]source, all.lines)
	}
	return m
}

// other reports whether a metric is fed by another series than this one.
func (m *metricSources) other(line int, series uint32) bool {
	return m.inUse[line].Series != series && m.inUse[line].heard != 0
}

// hold takes a sample of a series that is not in use.
func (m *metricSources) hold(line int, sample reserve) outcome {
	s := &m.inUse[line]
	like := math.Abs(finite(sample.value)-s.Value) <= likeSteps*float64(s.Step)
	if m.held == nil {
		m.held = make([]reserve, len(m.inUse))
	}
	if like || !s.contested() {
		m.held[line] = sample
	}
	if like {
		return standby
	}
	s.unlike = true
	return ambiguous
}

// hear notes a sample that the test has taken.
func (m *metricSources) hear(line int, series uint32, value float64, uptime time.Duration) {
	s := &m.inUse[line]
	if s.heard != 0 && uptime-s.heard < oneWrite {
		return
	}
	if m.held != nil {
		m.vote(line)
	}
	value = finite(value)
	switch gap, step := float32((uptime - s.heard).Seconds()), float32(math.Abs(value-s.Value)); {
	case s.heard == 0:
	case s.Gap == 0:
		s.Gap, s.Step = gap, step
	default:
		s.Gap, s.Step = max(gap, s.Gap+(gap-s.Gap)/memory), s.Step+(step-s.Step)/memory
	}
	s.Series, s.Value, s.heard, s.unlike = series, value, uptime, false
}

func finite(value float64) float64 {
	if math.Abs(value) > detect.MaxValue {
		return math.Copysign(detect.MaxValue, value)
	}
	return value
}

// vote is for when the series in use is heard again, which shows that any other ran beside it.
func (m *metricSources) vote(line int) {
	if s := &m.inUse[line]; s.unlike {
		s.Strife = min(s.Strife+1, maxStrife)
	} else if !m.held[line].time.IsZero() {
		s.Strife = max(s.Strife-1, 0)
	}
	m.held[line] = reserve{}
}

// replace puts held series in place of overdue ones, and gives their samples to the test.
func (all *sources) replace(d *detect.Detector, uptime time.Duration) {
	for metric, m := range all.byMetric {
		for line, held := range m.held {
			if s := &m.inUse[line]; !held.time.IsZero() && s.overdue(uptime) {
				s.Series, s.heard, s.unlike, m.held[line] = held.series, uptime, false, reserve{}
				d.Observe(line, detect.MetricID(metric), held.time, held.value)
			}
		}
	}
}

// mostlyWithin reports whether most series are heard at least once in so long.
func (all *sources) mostlyWithin(gap time.Duration) bool {
	within, beyond, limit := 0, 0, float32(gap.Seconds())
	for _, m := range all.byMetric {
		for i := range m.inUse {
			if own := m.inUse[i].Gap; own > limit {
				beyond++
			} else if own > 0 {
				within++
			}
		}
	}
	return within > beyond
}

// move carries the series in use from one list of lines to a new line table.
func (all *sources) move(from []string, to lineTable) {
	all.lines = len(to.lines)
	for metric, before := range all.byMetric {
		if before.inUse == nil {
			continue
		}
		after := metricSources{name: before.name, inUse: make([]source, all.lines)}
		for i, name := range from {
			if line, stays := to.index[name]; stays {
				after.inUse[line] = before.inUse[i]
			}
		}
		all.byMetric[metric] = after
	}
}

// contests lists the sources of contested metrics, by metric and line.
type contests map[string]map[string]source

func (all *sources) contests(lines []string) contests {
	found := contests{}
	for _, m := range all.byMetric {
		for line, s := range m.inUse {
			if s.contested() {
				if found[m.name] == nil {
					found[m.name] = map[string]source{}
				}
				found[m.name][lines[line]] = s
			}
		}
	}
	return found
}

// restore is for a detector that has just been loaded.
func (all *sources) restore(saved contests, d *detect.Detector) {
	all.lines = len(d.Lines())
	for name, byLine := range saved {
		metric, tested := d.Metric(name)
		for line, lineName := range d.Lines() {
			if s, ok := byLine[lineName]; ok && tested {
				s.heard = 1
				all.name(metric, name).inUse[line] = s
			}
		}
	}
}
