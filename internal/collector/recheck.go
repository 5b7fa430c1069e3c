package collector

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector starts from what it saved last, and may have missed a fault's onset since. So has one that inherits a line.
// Its baselines are good, but it needs samples to find that fault again, and many for partial loss.
// So it rechecks such lines. One that the cluster knows to be faulty gets no verdict until the fault
// is clear here too, or each metric that could show it has been polled and the line is calm.
// One poll shows that a level is at its baseline. Only what needs counting must stay calm for longer.

const (
	// A recheck needs calmPolls calm polls in a row, which a line that loses 15% gives about once in 10,000 tries.
	// A fault that others found within a few missed polls needs no more than calmPerMissed for each.
	calmPolls     = 60
	calmPerMissed = 4
	// A line that is never calm for so long has its verdicts back after so many times as long.
	mostTries = 8
	// A level shows a fault within levelPolls. An inherited one needs that many, since it may not fit as well as a collector's own.
	levelPolls = 4
)

// rechecks holds them by line name. The collector's lock guards it.
type rechecks map[string]*recheck

type recheck struct {
	need          time.Duration // for how long the line must be calm
	calm, watched time.Duration // so far, in windows that had a verdict
	judged        bool          // the last window had one
	// unseen says that the collector never saw the line well. It does not know the line's polls yet, so need follows them.
	unseen  bool
	faulty  bool                  // the cluster has said so
	awaited map[string]*pollCount // by metric
	askAt   int64                 // the first window in which to ask which metric the fault is in
}

type pollCount struct {
	last  time.Time
	polls int
	// until is set for a metric that had stopped at the last save. It may have come back since, and shown the fault.
	// It is awaited for so long, or until the cluster says that the fault is in it.
	until time.Time
}

// await makes a recheck wait for a metric's samples after some time.
func (r *recheck) await(metric string, after time.Time) {
	if r.awaited == nil {
		r.awaited = map[string]*pollCount{}
	}
	r.awaited[metric] = &pollCount{last: after}
}

// startRechecks begins one for each line that has missed a poll. The caller holds the lock.
func (c *Collector) startRechecks() {
	now := c.now()
	for line, name := range c.lineTable.lines {
		var latest time.Time
		for poll := range c.detector.Polls(line) {
			if poll.Last.After(latest) {
				latest = poll.Last
			}
		}
		for poll := range c.detector.Polls(line) {
			// The time may have been set back, and a poll may have come a little early.
			missed := min((now.Sub(poll.Last).Abs()+poll.Interval/8)/poll.Interval, calmPolls)
			if missed == 0 {
				continue
			}
			if c.rechecks[name] == nil {
				c.rechecks[name] = &recheck{need: c.config.Window}
			}
			r := c.rechecks[name]
			interval := max(poll.Interval, c.config.Window)
			stopped := latest.Sub(poll.Last) > 2*interval && r.awaited[poll.Metric] == nil
			if r.await(poll.Metric, poll.Last); stopped {
				r.awaited[poll.Metric].until = now.Add(levelPolls*interval + 2*askAgain*c.config.Window)
			} else if poll.Counted {
				r.need = max(r.need, min(calmPerMissed*missed, calmPolls)*poll.Interval)
			}
		}
	}
}

// recheckUnseen begins a recheck of a line that was faulty when the collector met it. The caller holds the lock.
func (c *Collector) recheckUnseen(line int, awaited ...string) {
	r := &recheck{need: c.config.Window, unseen: true, faulty: true}
	for _, metric := range awaited {
		r.await(metric, c.now().Add(-c.config.Window))
	}
	c.rechecks[c.lineTable.lines[line]], c.unsaved = r, true
}

// withholdUnchecked blanks the p-values of the faulty lines that are being rechecked. found has them as the test gave them.
// The caller holds the lock.
func (c *Collector) withholdUnchecked(found, values []float64) {
	if len(c.rechecks) == 0 {
		return
	}
	news := c.news()
	for name, r := range c.rechecks {
		line := c.lineTable.index[name]
		if r.judged = !math.IsNaN(found[line]); clearFault(found[line]) {
			delete(c.rechecks, name)
		} else if news.stale || news.faulty.Has(uint32(line)) && !c.advance(line, r, news) {
			values[line] = math.NaN()
		}
	}
}

// recheck takes the last window into each recheck, and ends those that have seen enough. The caller holds the lock.
func (c *Collector) recheck(window int64) {
	if len(c.rechecks) == 0 {
		return
	}
	news := c.news()
	for name, r := range c.rechecks {
		c.advance(c.lineTable.index[name], r, news)
	}
	c.askAbout(window, false, func(name string) *int64 {
		if c.rechecks.awaitsStopped(name) {
			return &c.rechecks[name].askAt
		}
		return nil
	})
}

// advance takes the last window into a recheck, once, and reports whether that ends it.
func (c *Collector) advance(line int, r *recheck, news *faultNotice) (ended bool) {
	if r.judged {
		r.calm, r.watched, r.judged = r.calm+c.config.Window, r.watched+c.config.Window, false
		if !c.detector.Calm(line) {
			r.calm = 0
		}
	}
	if r.unseen {
		r.need = c.config.Window
	}
	slowest := c.config.Window
	for poll := range c.detector.Polls(line) {
		r.take(poll, c.config.Window)
		slowest = max(slowest, poll.Interval)
	}
	if !news.stale {
		r.faulty = news.faulty.Has(uint32(line))
	}
	maps.DeleteFunc(r.awaited, func(_ string, count *pollCount) bool { return !count.until.IsZero() && c.now().After(count.until) })
	if len(r.awaited) > 0 {
		r.watched = 0
	}
	enough := r.calm >= r.need || r.watched >= mostTries*max(r.need, levelPolls*slowest)
	if ended = enough && (len(r.awaited) == 0 || news.recovered(line)); ended {
		delete(c.rechecks, c.lineTable.lines[line])
	}
	return ended
}

// take notes how one metric has been polled.
func (r *recheck) take(poll detect.Poll, window time.Duration) {
	if r.unseen && poll.Counted {
		r.need = max(r.need, calmPolls*poll.Interval)
	}
	if count := r.awaited[poll.Metric]; count != nil && !poll.Last.Equal(count.last) && (poll.Last.After(count.last) || !r.unseen) {
		if poll.Counted && !count.until.IsZero() {
			r.need, r.calm = max(r.need, min(calmPolls*poll.Interval, saveWindows*calmPerMissed*window)), 0
		}
		if count.last, count.polls = poll.Last, count.polls+1; count.polls == levelPolls || !r.unseen {
			delete(r.awaited, poll.Metric)
		}
	}
}

// awaitsStopped reports whether a faulty line is waiting for a metric that may never come.
func (r rechecks) awaitsStopped(name string) bool {
	return r.holds(name) && slices.ContainsFunc(slices.Collect(maps.Values(r[name].awaited)), func(count *pollCount) bool { return !count.until.IsZero() })
}

// holdStopped takes the cluster's word that a line's fault is in such a metric. The caller holds the lock.
func (c *Collector) holdStopped(name string, expected wire.Expected) {
	if !c.rechecks.awaitsStopped(name) || expected.Earlier || expected.Well {
		return
	}
	for metric, count := range c.rechecks[name].awaited {
		alerting := slices.ContainsFunc(expected.Baselines, func(b wire.Baseline) bool { return b.Metric == metric && b.Alerting })
		if alerting || slices.Contains(expected.Failing, metric) {
			count.until, c.unsaved = time.Time{}, true
		}
	}
}

// holds reports whether a line that the cluster knows to be faulty is still being rechecked.
func (r rechecks) holds(name string) bool { return r[name] != nil && r[name].faulty }
