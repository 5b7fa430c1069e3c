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
	// Strife rises with each gap in which an unlike series ran beside it, and falls if only a like one did.
	Strife int8 `json:"strife"`

	rises    int8          // hearings in a row without a fall, up to memory
	shortest float32       // the shortest of the recent gaps
	stamp    int64         // the time of Value, in Unix milliseconds
	heard    time.Duration // when it was last heard, by the collector's uptime; 0 for never
}

// A seriesSample is a sample of a series.
type seriesSample struct {
	series uint32
	time   time.Time
	value  float64
}

// A reserve is what other series have sent since the one in use was last heard.
type reserve struct {
	seriesSample // the held sample; its time is zero if there is none

	first    uint32        // the series that was held first
	since    time.Duration // when
	repeated bool          // that series has come again, in another write

	firstUnlike, lastUnlike time.Duration // 0 if no unlike series came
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
	// A counter is allowed for the time between two samples, up to so long.
	maxLag = time.Minute
	// A sample that is so many gaps from those of the series in use came in place of a poll.
	apartGaps = 0.75
	// Gap and Step follow about so many hearings.
	memory                     = 8
	contestedStrife, maxStrife = 2, 8
)

func (s *source) overdue(uptime time.Duration) bool {
	return (uptime - s.heard).Seconds() > overdueGaps*float64(cmp.Or(s.Gap, firstGap))
}

func (s *source) contested() bool { return s.Strife >= contestedStrife }

// like reports whether a sample could be of this series. One that only rises,
// as a counter does, has moved on by a step for each poll between their times.
func (s *source) like(sample seriesSample) bool {
	change, polls := finite(sample.value)-s.Value, 1.0
	if lag := sample.time.Sub(time.UnixMilli(s.stamp)); s.rises == memory && change > 0 == (lag > 0) {
		polls = max(1, min(lag.Abs(), maxLag).Seconds()/float64(s.Gap))
	}
	return math.Abs(change) <= likeSteps*polls*float64(s.Step)
}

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
func (m *metricSources) hold(line int, sample seriesSample, uptime time.Duration) outcome {
	if m.held == nil {
		m.held = make([]reserve, len(m.inUse))
	}
	s, r := &m.inUse[line], &m.held[line]
	like := s.like(sample)
	if like || !s.contested() {
		if r.time.IsZero() {
			r.first, r.since = sample.series, uptime
		}
		r.seriesSample = sample
		r.repeated = r.repeated || sample.series == r.first && uptime-r.since >= oneWrite
	}
	if like {
		return standby
	}
	r.firstUnlike, r.lastUnlike = cmp.Or(r.firstUnlike, uptime), uptime
	return ambiguous
}

// hear notes a sample that the test has taken.
func (m *metricSources) hear(line int, sample seriesSample, uptime time.Duration) {
	s := &m.inUse[line]
	if s.heard != 0 && uptime-s.heard < oneWrite {
		return
	}
	value := finite(sample.value)
	if s.heard != 0 {
		s.follow(float32((uptime - s.heard).Seconds()), value-s.Value)
	}
	if m.held != nil {
		s.vote(m.held[line], uptime)
		m.held[line] = reserve{}
	}
	s.Series, s.Value, s.stamp, s.heard = sample.series, value, sample.time.UnixMilli(), uptime
}

// follow learns from the seconds and the change between two hearings.
func (s *source) follow(gap float32, change float64) {
	if step := float32(math.Abs(change)); s.Gap == 0 {
		s.Gap, s.Step = gap, step
	} else {
		s.Gap, s.Step = max(gap, s.Gap+(gap-s.Gap)/memory), s.Step+(step-s.Step)/memory
	}
	shortest := cmp.Or(s.shortest, gap)
	s.shortest = min(gap, shortest+(gap-shortest)/memory)
	if s.rises = min(s.rises+1, memory); change < 0 {
		s.rises = 0
	}
}

func finite(value float64) float64 {
	if math.Abs(value) > detect.MaxValue {
		return math.Copysign(detect.MaxValue, value)
	}
	return value
}

// vote is for when the series in use is heard again. An unlike series that only
// came in place of its polls, as under a tag for the result, did not run beside it.
func (s *source) vote(r reserve, uptime time.Duration) {
	if r.firstUnlike == 0 {
		if !r.time.IsZero() {
			s.Strife = max(s.Strife-1, 0)
		}
	} else if min(r.firstUnlike-s.heard, uptime-r.lastUnlike).Seconds() < apartGaps*float64(s.shortest) {
		s.Strife = min(s.Strife+1, maxStrife)
	}
}

// replace puts held series in place of overdue ones, and gives their samples to the test.
// A series whose gap is not yet known may just be slow, so another must first come twice without it.
func (all *sources) replace(d *detect.Detector, uptime time.Duration) {
	for metric, m := range all.byMetric {
		for line, held := range m.held {
			if s := &m.inUse[line]; !held.time.IsZero() && s.overdue(uptime) && (s.Gap != 0 || held.repeated) {
				s.Series, s.heard, m.held[line] = held.series, uptime, reserve{}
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
