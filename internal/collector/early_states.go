package collector

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// While the time is guessed, a change of state that seems to be from the future may be right. Nobody will send it again,
// so it is held, and taken once more when the time is known. Each change to what is held is a row of the state log.

const (
	// An earlyRow with no time lets go of its series' changes.
	earlyRow = "early-1 %q %q %q %d %t %t %d %d %g %q\n"
	// mostEarly bounds the series whose changes are held. A write with any other is asked for again.
	mostEarly = 1 << 16
)

type earlySeries struct {
	feed.Subject
	feed.Name
}

type earlyChange struct {
	local bool
	stamp int64
	after int64 // the time of the newest sample that its series had taken
	value float64
	word  string
}

// earlyStates has the last two changes of each series. The first may show that its link has worked.
type earlyStates map[earlySeries][]earlyChange

// put takes a change, or the zero one to let go of them.
func (e earlyStates) put(series earlySeries, change earlyChange) {
	if held := e[series]; change.stamp != 0 {
		e[series] = append(held[max(0, len(held)-1):], change)
	} else {
		delete(e, series)
	}
}

func (c earlyChange) row(s earlySeries) []byte {
	return withChecksum(fmt.Appendf(nil, earlyRow, s.Line, s.Labels, s.Metric, s.OfLabels, s.Targeted, c.local, c.stamp, c.after, c.value, c.word))
}

func readEarlyRow(row []byte) (s earlySeries, c earlyChange, ok bool) {
	_, text, _ := bytes.Cut(row, []byte(" "))
	_, err := fmt.Sscanf(string(text), earlyRow, &s.Line, &s.Labels, &s.Metric, &s.OfLabels, &s.Targeted, &c.local, &c.stamp, &c.after, &c.value, &c.word)
	return s, c, err == nil && bytes.Equal(row, withChecksum(text))
}

// early returns what the last run held.
func (l *stateLog) early() earlyStates {
	held := earlyStates{}
	for _, row := range l.all() {
		if series, change, ok := readEarlyRow(row); ok {
			held.put(series, change)
		}
	}
	return held
}

// holdIfEarly is told what became of each sample of a state that is sent on change. One that is not held takes the
// place of any that are, unless it is old news. It reports whether there was room. The caller holds the lock.
func (c *Collector) holdIfEarly(s *feed.Sample, at time.Time, local bool, result outcome) bool {
	holds := result == early && c.guessing() && s.Time.Equal(time.Unix(0, s.Time.UnixNano()))
	if !holds && len(c.earlyStates) == 0 || s.Freshness == stream.ReadBack {
		return true
	}
	series, change := earlySeries{*s.Subject, *s.Name}, earlyChange{}
	held, last := c.earlyStates[series], earlyChange{}
	if held != nil {
		last = held[len(held)-1]
	}
	r, _ := s.Route.(*route)
	switch {
	case !holds:
		if held == nil || at.UnixNano() <= last.after {
			return true
		}
	case held == nil && len(c.earlyStates) >= mostEarly:
		return false
	case held != nil && last.value == s.Value && last.word == s.Word && last.stamp <= s.Time.UnixNano() && !r.stream.InLabel():
		return true
	default:
		change = earlyChange{local, s.Time.UnixNano(), c.detector.NewestOf(&r.stream), s.Value, s.Word}
	}
	c.earlyStates.put(series, change)
	c.stateLog.addRow(change.row(series))
	return true
}

// relogEarlyStates follows a snapshot, whose save drops the rows so far. The caller holds the lock.
func (c *Collector) relogEarlyStates() {
	for series, changes := range c.earlyStates {
		for _, change := range changes {
			c.stateLog.addRow(change.row(series))
		}
	}
}

// takeEarlyStates does nothing while the time is guessed. The caller holds the lock.
func (c *Collector) takeEarlyStates() {
	if len(c.earlyStates) == 0 || c.guessing() {
		return
	}
	now := c.now()
	skew := c.skew.follow(measureSkew(now), stepsSince(c.started))
	type queued struct {
		feed.Sample
		turn int64 // Several series may give one state, so they go by their stamps, but each in the order in which it came.
	}
	var queue []queued
	for series, changes := range c.earlyStates {
		one := []feed.Sample{{Series: &feed.Series{Subject: &series.Subject, Name: &series.Name}}}
		c.route(one)
		next := queued{Sample: one[0]}
		for _, change := range changes {
			next.Time, next.Value, next.Word = clusterTime(time.Unix(0, change.stamp), now, skew, change.local), change.value, change.word
			next.turn = max(next.turn, change.stamp)
			queue = append(queue, next)
		}
		c.stateLog.addRow(earlyChange{}.row(series))
	}
	slices.SortStableFunc(queue, func(a, b queued) int { return cmp.Compare(a.turn, b.turn) })
	for _, next := range queue {
		c.observe(&next.Sample, next.Time, c.uptime())
	}
	c.earlyStates, c.tookState = earlyStates{}, false
}
