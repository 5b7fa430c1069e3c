package collector

import (
	"cmp"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
)

// sources keeps each metric of a line to one series at a time. Another series
// may be the same measurement, from a replica or under a changed label, or a
// different one, such as the other direction, whose label names no metric.
//
// The newest sample of another series is held. If the series in use becomes
// overdue, that sample and its series take over, so no verdict lapses. But where
// unlike series have run side by side, the metric is contested, and only a
// series that reads like the one in use is held, or one that the test admits once
// that has stopped. Until then the line is blind. Contests outlive a restart.
// Most soon end, since the rival is then tested too: see siblings.go.
type sources struct {
	lines    int
	byMetric []*metricSources
}

type metricSources struct {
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
	feed.Traits

	longest float32       // Gap, if outages counted
	rises   int8          // hearings in a row without a fall, up to memory
	stamp   int64         // the time of Value, in Unix milliseconds
	newest  int64         // and that of its newest sample
	pace    float32       // the shortest of the recent times between its samples, in milliseconds
	missed  bool          // it has left out a poll since the last vote
	still   bool          // its last two values were the same
	crowded bool          // a series that differs only in its result has come in the same poll
	heard   time.Duration // when it was last heard, by the collector's uptime; 0 for never
	since   time.Duration // and since when without a long silence
	beside  uint8         // rises with each gap in which a series with other labels ran beside it, and falls if none did

	// saved is the metric's last value from before the collector started, if nothing says which series that was of.
	saved *float64

	standby     *feed.Series // the last other one that came
	own, former extent       // of itself, and of the series that it took over from
}

// An extent bounds the values of a series.
type extent struct {
	known       bool
	series      uint32
	least, most float64
}

// A claim is a series' right to feed a line's metric, besides how it reads.
type claim uint8

const (
	noClaim  claim = iota
	admitted       // the series in use has stopped, and the test can go on with this one
	named          // its labels name the same part as those of the series in use
	inUse
)

// A seriesSample is a sample of a series.
type seriesSample struct {
	*feed.Series
	time  time.Time
	value float64
}

// moved reports whether a series that is not in use has changed since its last sample.
func (s seriesSample) moved() bool { return s.Past.Heard > 0 && s.value != s.Past.Last }

// A reserve is what other series have sent since the one in use was last heard.
type reserve struct {
	seriesSample // the held sample; its time is zero if there is none

	first    uint32        // the series that was held first
	since    time.Duration // when
	repeated bool          // that series has come again, in another write

	like  bool  // the held sample reads like the series in use
	claim claim // that it had

	rival    bool // a series came that is unlike it, of another part, or a stray
	other    bool // one came that has other labels
	together bool // either was of the same poll
}

const (
	// firstGap, in seconds, stands in until a series has shown how often it comes.
	firstGap = 120
	// Samples that are less than oneWrite apart came together.
	oneWrite = 50 * time.Millisecond
	// A series is overdue after so many gaps, which is before its verdict lapses.
	overdueGaps = 1.25
	// But a probe that is lost comes late by its timeout, which may be a whole gap.
	timeoutGaps = overdueGaps + 1
	// It has stopped after so many.
	stoppedGaps = 4
	// One hearing makes Gap at most so many times as long.
	mostSlowing = 4
	// A value is like the series in use if it is within so many of its steps.
	likeSteps = 4
	// A counter is allowed for the time between two samples, up to so long.
	maxLag = time.Minute
	// A series has left out a poll if so many times its pace pass between two samples.
	missedPaces = 1.5
	// A series that has read like another twinAfter times in a row is its twin.
	twinAfter = 3
	// One with other labels is no successor once it has run beside it for longestOverlap gaps.
	longestOverlap = 24
	// Gap and Step follow about so many hearings.
	memory                                  = 8
	contestedStrife, splitStrife, maxStrife = 2, 3, 8
)

func (s *source) silent(gaps float64, uptime time.Duration) bool {
	return (uptime - s.heard).Seconds() > gaps*float64(cmp.Or(s.Gap, firstGap))
}

func (s *source) overdue(uptime time.Duration) bool { return s.silent(overdueGaps, uptime) }
func (s *source) stopped(uptime time.Duration) bool { return s.silent(stoppedGaps, uptime) }

// outlived reports whether a series has run on for long without another. That one has then not just changed its labels.
func (s *source) outlived(other *source) bool {
	return other.heard != 0 && other.stopped(s.heard) && (s.heard-s.since).Seconds() > stoppedGaps*float64(cmp.Or(other.Gap, firstGap))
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

// of returns a metric's sources.
func (all *sources) of(metric detect.MetricID) *metricSources {
	for int(metric) >= len(all.byMetric) {
		all.byMetric = append(all.byMetric, new(metricSources))
	}
	m := all.byMetric[metric]
	if m.inUse == nil {
		m.inUse = make([]source, all.lines)
	}
	return m
}

// forget lets the next series that comes feed a line.
func (m *metricSources) forget(line int) {
	if m.inUse[line] = (source{}); m.held != nil {
		m.held[line] = reserve{}
	}
}

func (s *source) samePoll(sample seriesSample) bool {
	return sample.time.Sub(time.UnixMilli(s.newest)).Abs() < oneWrite
}

// sends reports whether a sample is of the series in use. A tag for the poll's result makes no other series, unless one poll has several.
// A probe has only one: a timeout may share its stamp with the next poll.
func (s *source) sends(sample seriesSample, probe bool) bool {
	if s.heard == 0 || s.Series == sample.Source {
		return true
	}
	if s.Probe != sample.Probe || s.Probe == 0 {
		return false
	}
	s.crowded = !probe && (s.crowded || s.samePoll(sample))
	return !s.crowded
}

// awaitsHeir reports whether a contested series has stopped, and another may be the same measurement. One that is stuck is not.
func (s *source) awaitsHeir(sample seriesSample, uptime time.Duration) bool {
	return s.contested() && s.stopped(uptime) && (sample.Part == s.Part || renumbered(sample.Labels, s.Labels)) && (sample.moved() || s.still || s.Step == 0)
}

// hold takes a sample of a series that is not in use. It reports whether that has proved to measure something else.
func (m *metricSources) hold(line int, id detect.MetricID, sample seriesSample, right claim, alerting bool, uptime time.Duration) (_ outcome, apart bool) {
	if m.held == nil {
		m.held = make([]reserve, len(m.inUse))
	}
	s, r := &m.inUse[line], &m.held[line]
	like := s.like(sample)
	foreign := sample.Part != s.Part && feed.Foreign(sample.Labels, s.Labels, sample.Slot.Stray) // Then it is no successor.
	if foreign && s.overdue(uptime) {
		s.compare(sample, id, false)
		return ambiguous, true
	}
	if !foreign && (right > r.claim || right == r.claim && (like || (right != noClaim || !s.contested()) && (!r.like || r.Source == sample.Source))) {
		if r.time.IsZero() {
			r.first, r.since = sample.Source, uptime
		}
		r.seriesSample, r.like, r.claim = sample, like, right
		r.repeated = r.repeated || sample.Source == r.first && uptime-r.since >= oneWrite
	}
	s.compare(sample, id, like)
	result, other := ambiguous, sample.Labels != s.Labels && (sample.Subject != s.Subject || sample.Probe == s.Probe)
	if like {
		result = standby
	}
	rival := !like || sample.Part != s.Part || sample.Slot.Stray
	if rival || other {
		r.rival, r.other, r.together = r.rival || rival, r.other || other, r.together || s.samePoll(sample)
	}
	// A successor that began during a fault has never been seen to work, so it stays a standby.
	lasting := rival && s.Strife >= splitStrife || s.beside >= longestOverlap && !alerting || s.beside >= splitStrife && s.young()
	proved := lasting && sample.Past.Heard == splitStrife || sample.Part != s.Part && s.samePoll(sample) && sample.Past.Heard > 1
	running := s.newest != 0 && !s.overdue(uptime) // What was saved does not show that.
	return result, proved && running && other
}

// yields reports whether a series has only come first after a start, and the saved baseline is more likely another's.
func (s *source) yields(sample seriesSample) bool {
	return s.saved != nil && sample.Labels != s.Labels && (s.Gap == 0 || s.young()) &&
		likeSteps*math.Abs(finite(sample.value)-*s.saved) < math.Abs(s.Value-*s.saved)
}

// young reports whether a series has only just begun, so that one which runs beside it is not its successor.
func (s *source) young() bool { return (s.heard - s.since).Seconds() < memory*float64(s.Gap) }

// compare notes in another series' past how its sample compares.
func (s *source) compare(sample seriesSample, id detect.MetricID, like bool) {
	past := &sample.Past
	if s.former.known && s.former.series == sample.Source { // The baseline was its own.
		*past, s.former = feed.Past{Heard: 1, Likes: twinAfter, Twin: int32(id), Least: s.former.least, Most: s.former.most}, extent{}
	} else if past.Heard == 0 && s.standby != nil && s.standby.Probe == sample.Probe && sample.Probe != 0 { // Only its result has changed.
		*past = s.standby.Past
	} else if past.Heard == 0 {
		past.Least, past.Most = sample.value, sample.value
	}
	if s.standby = sample.Series; past.Heard <= 1 {
		past.Mean = finite(sample.value)
	}
	past.Mean += (finite(sample.value) - past.Mean) / memory
	past.Last, past.Least, past.Most = sample.value, min(past.Least, sample.value), max(past.Most, sample.value)
	if past.Heard = min(past.Heard+1, splitStrife); past.Likes == twinAfter {
		return
	}
	if !like || past.Twin != int32(id) {
		past.Likes, past.Twin = 0, int32(id)
	}
	if like {
		past.Likes++
		past.Offset += (finite(sample.value) - s.Value - past.Offset) / float64(past.Likes)
	}
}

// hear notes a sample that the test has taken.
func (m *metricSources) hear(line int, sample seriesSample, uptime time.Duration) {
	s := &m.inUse[line]
	s.notePoll(sample.time.UnixMilli(), m.held != nil && (m.held[line].rival || m.held[line].like))
	if s.heard != 0 && uptime-s.heard < oneWrite {
		return
	}
	if s.heard == 0 || s.stopped(uptime) {
		s.since = uptime
	}
	value := finite(sample.value)
	if !s.own.known || s.own.series != sample.Source {
		s.own = extent{true, sample.Source, value, value}
	}
	s.own.least, s.own.most = min(s.own.least, value), max(s.own.most, value)
	if s.heard != 0 {
		s.follow(float32((uptime - s.heard).Seconds()), value-s.Value)
	}
	if m.held != nil {
		s.vote(m.held[line])
		m.held[line] = reserve{}
	}
	s.Series, s.Traits, s.Value, s.stamp, s.heard = sample.Source, sample.Traits, value, sample.time.UnixMilli(), uptime
}

// notePoll learns the series' pace. A gap in which another series came may be no slower pace, but polls that the other has stood in for.
func (s *source) notePoll(stamp int64, rivalled bool) {
	if gap := float32(stamp - s.newest); s.newest != 0 && gap > 0 {
		pace := cmp.Or(s.pace, gap)
		if s.missed = s.missed || gap > missedPaces*pace; !rivalled {
			pace += (gap - pace) / memory
		}
		s.pace = min(gap, pace)
	}
	s.newest = stamp
}

// follow learns from the seconds and the change between two hearings.
func (s *source) follow(gap float32, change float64) {
	if step := float32(math.Abs(change)); s.Gap == 0 {
		s.Gap, s.Step = gap, step
	} else {
		habit := min(gap, max(s.longest, s.Gap), mostSlowing*s.Gap) // One long gap may be an outage, and so may two.
		s.Gap, s.Step = max(habit, s.Gap+(habit-s.Gap)/memory), s.Step+(step-s.Step)/memory
	}
	s.longest = max(gap, s.longest+(gap-s.longest)/memory)
	s.still = change == 0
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

// vote is for when the series in use is heard again. A rival that only came in place of its polls did not run beside it.
func (s *source) vote(r reserve) {
	if r.rival && (r.together || !s.missed) {
		s.Strife = min(s.Strife+1, maxStrife)
	} else if !r.rival && !r.time.IsZero() {
		s.Strife = max(s.Strife-1, 0)
	}
	if r.other && (r.together || !s.missed) {
		s.beside = min(s.beside+1, longestOverlap)
	} else {
		s.beside = max(s.beside, 1) - 1
	}
	s.missed = false
}

// replace puts held series in place of overdue ones, if take accepts their samples.
// A series whose gap is not yet known may just be slow, so another must first come twice without it.
func (all *sources) replace(uptime time.Duration, d *detect.Detector, take func(line int, metric detect.MetricID, held reserve) bool) {
	for metric, m := range all.byMetric {
		for line, held := range m.held {
			if s := &m.inUse[line]; !held.time.IsZero() && s.overdue(uptime) && (s.Gap != 0 || held.repeated) {
				if !s.silent(timeoutGaps, uptime) && d.AwaitProbe(line, detect.MetricID(metric), held.value) {
					continue
				}
				m.promote(line, detect.MetricID(metric), uptime, take)
			}
		}
	}
}

// promote puts a line's held series in use, if take accepts its sample.
func (m *metricSources) promote(line int, metric detect.MetricID, uptime time.Duration, take func(int, detect.MetricID, reserve) bool) {
	s, held := &m.inUse[line], m.held[line]
	if m.held[line] = (reserve{}); take(line, metric, held) {
		s.Series, s.Traits, s.heard, s.since, s.former = held.Source, held.Traits, uptime, uptime, s.own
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
		after := &metricSources{inUse: make([]source, all.lines)}
		for i, name := range from {
			if line, stays := to.index[name]; stays {
				after.inUse[line] = before.inUse[i]
			}
		}
		all.byMetric[metric] = after
	}
}

// contests lists the sources of contested metrics and of siblings, by the metric's key and by line.
type contests map[string]map[string]source

func (all *sources) contests(d *detect.Detector) contests {
	found := contests{}
	for id, key := range d.Keys() {
		if int(id) >= len(all.byMetric) {
			break
		}
		for line, s := range all.byMetric[id].inUse {
			if s.contested() || s.heard != 0 && d.Selected(line, id) {
				if found[key] == nil {
					found[key] = map[string]source{}
				}
				found[key][d.Lines()[line]] = s
			}
		}
	}
	return found
}

// restore is for a detector that has just been loaded.
func (all *sources) restore(saved contests, d *detect.Detector) {
	all.lines = len(d.Lines())
	for id, key := range d.Keys() {
		for line, name := range d.Lines() {
			if s, ok := saved[key][name]; ok {
				s.heard = 1
				all.of(id).inUse[line] = s
			} else if last, unnamed := d.UnnamedLast(line, id); unnamed {
				all.of(id).inUse[line].saved = new(finite(last))
			}
		}
	}
}
