package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A poll of a large device can take nearly as long as the time between polls, and its samples carry one stamp.
//
// Prometheus stamps the poll's start, so its samples are old when they arrive. They count if they are within their series' pace,
// since no newer ones can exist. A backlog, or a clock that is behind, gives samples that are older than that.
//
// Telegraf stamps the poll's end, so an overloaded one passes old readings off as new. Only the gap between its polls shows that.
// So a poll that follows a gap far beyond the known pace can raise an alert, but does not pass its line.

const (
	// A gap is a sign of overload from overloadedGap up, if it is also overloadedPolls of the known pace.
	overloadedGap   = 2 * MaxDelay
	overloadedPolls = 3
)

// pastMaxAge reports whether a sample is older than its metric's max_age allows.
func (d *Detector) pastMaxAge(m *metric, at int64) bool {
	return m.config.MaxAge > 0 && d.present()-at > int64(m.config.MaxAge)
}

// feedAged takes a sample that is over MaxDelay old. It counts only if its series has no newer one.
func (d *Detector) feedAged(r ref, s stream.Sample) Outcome {
	m, o := d.bound(r)
	if s.Time < o.Source.Newest.Time {
		return Late
	}
	pace, allowed := d.paceOfAged(r, s.Time), int64(m.config.MaxAge)
	if allowed == 0 {
		allowed = min(pace+pace/2, int64(profile.LongestAge))
	}
	if d.present()-s.Time > allowed {
		return Late
	}
	return d.buffer.addAged(uint32(r.slot), MetricID(r.metric), s.Time, s.Value)
}

// paceOfAged takes the time of an aged sample, and returns the time between its series' polls, or 0.
// The test learns nothing from samples that are dropped, so their stamps count too. One gap may be an outage, so it takes two to change a pace.
func (d *Detector) paceOfAged(r ref, at int64) int64 {
	m, o := d.bound(r)
	own, known := o.editRare(), d.knownPace(r)
	previous := max(own.agedAt, o.Source.Newest.Time)
	if at == own.agedAt && at == o.Source.Newest.Time { // Another of this poll has counted.
		return max(known, own.agedGap)
	}
	if previous == 0 || at <= previous {
		own.agedAt = max(own.agedAt, at)
		return known
	}
	gap, gapBefore := at-previous, own.agedGap
	if previous != own.agedAt {
		gapBefore = 0
	}
	own.agedAt, own.agedGap = at, gap
	if known == 0 && m.slowest == 0 && gapBefore == 0 {
		return gap
	}
	return max(known, min(gap, gapBefore))
}

// knownPace returns the time between a series' polls, or else between those of its metric on other lines, or 0.
func (d *Detector) knownPace(r ref) int64 {
	m := d.metrics[r.metric]
	if interval := m.series.interval(r.slot); interval > 0 {
		return int64(min(interval, float32(longestPeriod)))
	}
	return int64(min(m.slowest, float32(longestPeriod)))
}

// notePoll takes the time of a stream's sample that is tested. That ends the stream's mark, unless the poll may have been long under way.
func (d *Detector) notePoll(line int, st *Stream, at int64) {
	previous := st.fedAt
	st.fedAt = max(previous, at)
	gap := at - previous
	switch {
	case previous != 0 && gap >= int64(overloadedGap) && d.mayBeOld(line, st, at, gap):
		d.mark(line, st, Delayed, d.present()+2*min(gap, int64(longestPeriod)))
	case gap > 0 || !d.hasMark(line, st, Delayed): // A write that is sent again is no new poll.
		d.unmark(line, st)
	}
}

// mayBeOld reports whether a reading that follows a long gap may be far older than its stamp, and could then hide a dead line.
func (d *Detector) mayBeOld(line int, st *Stream, at, gap int64) bool {
	m, _ := d.bound(st.ref)
	stampedAtStart := d.present()-at > int64(MaxDelay)
	pausesByDesign := m.config.OnChange || st.Sum != nil || st.InLabel() || st.odd != nil && st.odd.result
	ordinary := gap < overloadedPolls*d.knownPace(st.ref) || gap <= int64(m.config.MaxAge)
	if stampedAtStart || pausesByDesign || ordinary {
		return false
	}
	return m.role != noRole || !d.othersSpeakFor(line, m, at-gap/2)
}

// othersSpeakFor reports whether a line does not hang on a metric that has been silent until after some time.
// Beside a state or a probe, it may have paused just because the line was off. Beside another that went on, it is only sent seldom, unless the line needs it.
func (d *Detector) othersSpeakFor(line int, m *metric, since int64) bool {
	needed := m.due || m.liveness != showsNothing
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool {
		other := d.metrics[r.metric]
		wentOn := other.series.lastTime(int(r.slot)) > since
		return other.role != noRole || wentOn && !needed
	})
}

func (d *Detector) hasMark(line int, st *Stream, why Outcome) bool {
	return slices.ContainsFunc(d.marks[d.lines[line]], func(k mark) bool { return st.left(k) && k.Why == why })
}
