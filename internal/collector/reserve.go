package collector

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A fault that the cluster has not found would become the baseline of a collector that is new to the line.
// So the cluster keeps a reserve of every healthy line's baselines, and the collector compares what it learns with that.
//
// It keeps its own baselines where they are alike, since those fit its own measurements best. While a metric is worse than
// its reserve allows, the line is not called healthy. If the others see it well, they will renew the reserve.
// If they cannot judge it, or find it faulty, the reserve becomes the baseline, as if this collector had only been down.
//
// A level may depend on who measures it. So unless this collector had measured it so, or it fitted here at first,
// a reserve counts only for a metric that is known to be the line's own, and that fits on most of the other lines.

// departedFor is after how many windows a reserve replaces a baseline, unless others see the line well.
const departedFor = 4

// fewestFits is how many lines show whether a metric fits.
const fewestFits = 3

// kindWindows is for how many windows a metric that reads as another kind than its reserve may yet turn out to be a slow counter.
const kindWindows = 360

// comparisons holds those that are not over, by line name. The collector's lock guards it.
type comparisons map[string]*comparison

type comparison struct {
	answered bool
	own      bool  // this collector had measured the line as its reserve says
	windows  int   // for which it has gone on
	askAt    int64 // the first window in which to ask for the reserve
	metrics  []*compared
	wereAway []string        // the metrics that were worse than their reserves before a restart, until the reserve is here again
	later    []wire.Baseline // those that were handed over for a fault
	counted  []string        // the metrics in whose fits the line has been counted
}

type compared struct {
	wire.Baseline
	later          bool // it is not the reserve, but was handed over for a fault or a gap
	borrowed       bool // and was made its baseline before this collector had measured the line
	dropped        bool // and is that no longer, since this collector is elsewhere
	others         fit  // once it is dropped, the offsets of the lines of its move and of all later ones
	mended         bool // and was alerting, but the line has been seen well since
	polled         int  // windows since then that have had this collector's own level
	worked         bool // it is a probe or link that has been up, which the test has yet to be told
	sampled        bool // its samples are coming
	fitted         bool // it was like the reserve here
	resumed        bool // it was away before a restart
	adopted        bool // the reserve has become its baseline
	away           bool // it is worse than the reserve allows
	unjudged       int  // windows in a row since then in which the others did not see the line well
	left, returned bool // it has been away at some time, and has fitted well since
}

// A fit counts the lines that have been compared on one metric, and those that were unlike their reserves from the start.
type fit struct {
	Lines  int `json:"lines"`
	Unlike int `json:"unlike"`
	// Known is how many other lines the collector was already testing on it.
	Known int `json:"known"`
	// Offsets is how many of the Lines had no known fault. Their levels were from Least to Most above their reserves.
	Offsets int     `json:"offsets"`
	Least   float64 `json:"least"`
	Most    float64 `json:"most"`
}

// elsewhere reports whether over a tenth of the lines are unlike their reserves.
func (f fit) elsewhere() bool { return f.Lines >= fewestFits && 10*f.Unlike > f.Lines }

// foreign reports whether most of the other lines, beside one that is unlike its reserve, are so too.
// Lines that come together may share a fault. So unless somebody sees this one well, those that were here before count as alike.
func (f fit) foreign(seenWell bool) bool {
	others := f.Lines - 1
	if others < fewestFits {
		return false
	}
	if !seenWell {
		others += f.Known
	}
	return 2*(f.Unlike-1) > others
}

// fitOf returns a metric's fit so far.
func (c *Collector) fitOf(metric string) fit {
	f, begun := c.metricFits[metric]
	if begun || c.earlierFits[metric].foreign(true) {
		return f
	}
	for line, name := range c.lineTable.lines {
		if _, ok := levelOf(c.detector.Baselines(line), metric); ok && c.comparisons[name] == nil {
			f.Known++
		}
	}
	return f
}

// closeFits keeps the lines that have been compared from counting among those of a later move.
func (c *Collector) closeFits() {
	maps.DeleteFunc(c.metricFits, func(_ string, f fit) bool { return f.Lines < fewestFits })
	maps.Copy(c.earlierFits, c.metricFits)
	clear(c.metricFits)
}

// lingering reports whether all have gone on for long, as those of lines that are off do.
func (all comparisons) lingering() bool {
	for _, k := range all {
		if k.windows <= kindWindows {
			return false
		}
	}
	return true
}

// move begins one for each of a table's lines that was not kept, and ends those of lines that have left.
func (all comparisons) move(to lineTable, kept []bool) {
	maps.DeleteFunc(all, func(name string, _ *comparison) bool {
		_, stays := to.index[name]
		return !stays || !to.assignment.Reserves
	})
	for line, name := range to.lines {
		if !kept[line] && to.assignment.Reserves {
			all[name] = new(comparison)
		}
	}
}

// departed reports whether one of a line's metrics is worse than its reserve allows.
func (all comparisons) departed(name string) bool {
	return all[name] != nil && len(all[name].away()) > 0
}

func (k *comparison) away() []string {
	metrics := slices.Clone(k.wereAway)
	for _, m := range k.metrics {
		if m.away {
			metrics = append(metrics, m.Metric)
		}
	}
	return metrics
}

// supersede notes that a metric has got a later baseline than its reserve.
func (all comparisons) supersede(name string, later wire.Baseline) {
	if k := all[name]; k != nil {
		k.later = append(k.later, later)
		k.metrics = slices.DeleteFunc(k.metrics, func(m *compared) bool { return !m.later && k.superseded(m.Baseline) })
	}
}

// superseded is false if only the reserve has the metric's rate of errors.
func (k *comparison) superseded(reserve wire.Baseline) bool {
	return slices.ContainsFunc(k.later, func(b wire.Baseline) bool { return b.Metric == reserve.Metric && (b.Rate > 0 || reserve.Rate == 0) })
}

// takeReserve needs the lock. A second answer renews the metrics that are still being compared.
func (c *Collector) takeReserve(name string, reserve wire.Expected) {
	if s := c.disputes[name]; s != nil {
		s.reserve = reserve
	}
	k := c.comparisons[name]
	if k == nil {
		return
	}
	k.metrics = slices.DeleteFunc(k.metrics, func(m *compared) bool {
		i := slices.IndexFunc(reserve.Baselines, func(b wire.Baseline) bool { return b.Metric == m.Metric })
		if i >= 0 && !m.adopted && (!m.later || k.answered && m.away && !m.borrowed) {
			m.Baseline = reserve.Baselines[i]
		}
		return i < 0 && !m.later
	})
	for _, b := range reserve.Baselines {
		if !k.answered && !k.superseded(b) && !c.detector.Ignores(b.Metric) {
			if !b.Stopped {
				c.detector.Expect(c.lineTable.index[name], b.Metric)
			}
			away := slices.Contains(k.wereAway, b.Metric)
			k.metrics = append(k.metrics, &compared{Baseline: b, worked: slices.Contains(reserve.Worked, b.Metric), resumed: away, away: away})
		}
	}
	k.own = k.own || reserve.Own
	k.answered, k.wereAway, k.askAt = true, nil, k.askAt+askAgainIfUnknown
}

// withholdDeparted blanks the verdicts of lines that are worse than their reserves, unless they are clear faults. The caller holds the lock.
func (c *Collector) withholdDeparted(values []float64) {
	for name := range c.comparisons {
		if line := c.lineTable.index[name]; c.comparisons.departed(name) && !clearFault(values[line]) {
			values[line] = math.NaN()
		}
	}
}

// compare takes the window before this one into each comparison, and asks for the reserves that are missing. The caller holds the lock.
func (c *Collector) compare(window int64) {
	if len(c.comparisons) == 0 {
		c.closeFits()
		return
	}
	news := c.news()
	for _, name := range c.lineTable.lines { // In order, since each line counts towards the fit that the next one goes by.
		k := c.comparisons[name]
		if k == nil {
			continue
		}
		k.metrics = slices.DeleteFunc(k.metrics, func(m *compared) bool { return c.compareMetric(window, name, m, news) })
		if k.windows++; k.answered && len(k.metrics) == 0 {
			delete(c.comparisons, name)
		}
	}
	// The others may have stopped a metric that a change waits for, or renewed one that is away.
	c.askAbout(window, true, func(name string) *int64 {
		if k := c.comparisons[name]; k != nil && (!k.answered || len(k.away()) > 0 || c.lineTable.assignment.Next != nil && k.awaited() != nil) {
			return &k.askAt
		}
		return nil
	})
}

// compareMetric reports whether a metric's comparison is over.
func (c *Collector) compareMetric(window int64, name string, m *compared, news *faultNotice) (over bool) {
	line, d, reserve := c.lineTable.index[name], c.doubts[name], fromWire(m.Baseline)
	k, st := c.comparisons[name], c.detector.Compare(line, reserve)
	if m.borrowed {
		return c.checkBorrowed(name, k, m, st, news)
	}
	if st.Local && !k.own && !m.adopted && !m.resumed { // Its first samples may have fitted by chance, from a little further away.
		st.Away = st.Away && (st.Gross || st.Far && !c.metricFits[m.Metric].elsewhere())
	}
	if m.sampled, m.fitted, m.away = st.Sampled, m.fitted || st.Began, st.Away; st.Sampled {
		c.metricFits[m.Metric] = k.countIn(c.fitOf(m.Metric), m, st, !news.stale && !news.faulty.Has(uint32(line)))
	}
	if m.worked && st.Sampled && (k.own || !st.Local) {
		c.detector.InheritWorked(line, m.Metric)
		m.worked = false
	}
	if m.away {
		c.detector.Disown(line, m.Metric)
	}
	m.returned = m.returned || m.left && st.Fits
	m.left = m.left || m.away
	known, foreign := k.own || m.fitted, c.metricFits[m.Metric].foreign(news.recovered(line))
	distrusted := d != nil && (d.stage == unsure || d.stage == trying)
	switch {
	case m.Unknown:
		return st.Sampled
	case !st.Comparable:
		return st.Warm && k.windows > kindWindows
	case st.Local && !known && !m.resumed:
		return k.answered
	case m.away && !m.fitted && !m.adopted && foreign && (!k.own || news.recovered(line)): // Slow polls may yet bring the lines that fit.
		return st.Warm
	case !m.adopted && !distrusted && m.returned && m.away && !st.Fits: // It comes and goes. Its returns show that the reserve fits, and its own baseline would learn the habit.
		if !c.adoptReserve(name, m, st) {
			return true
		}
		c.detector.Suspect(line, m.Metric)
	case !st.Away:
		if m.unjudged = 0; st.Warm && !m.adopted {
			c.detector.Remember(line, reserve)
		}
		return st.Warm
	case m.adopted: // Its test has yet to find the fault, or to follow a harmless change.
		return st.Alerting || st.Learnt
	case news.stale || news.window < window-c.newsWindows() || distrusted:
	case news.recovered(line):
		m.unjudged = 0
	case m.unjudged < departedFor:
		m.unjudged++
	default:
		return !c.adoptReserve(name, m, st)
	}
	return false
}

// countIn adds a line to its metric's fit, once it can be compared.
func (k *comparison) countIn(f fit, m *compared, st detect.Standing, faultless bool) fit {
	if !st.Comparable || m.Unknown && (m.Noise == 0 || !st.Local) || slices.Contains(k.counted, m.Metric) {
		return f
	}
	if k.counted, f.Lines = append(k.counted, m.Metric), f.Lines+1; !m.fitted {
		f.Unlike++
	}
	if offset := st.Now - m.Usual; faultless && math.Abs(offset) <= math.MaxFloat32 {
		if f.Offsets++; f.Offsets == 1 {
			f.Least, f.Most = offset, offset
		}
		f.Least, f.Most = min(f.Least, offset), max(f.Most, offset)
	}
	return f
}

// adoptReserve makes a metric's reserve its baseline, if it can.
func (c *Collector) adoptReserve(name string, m *compared, st detect.Standing) bool {
	reserve := fromWire(m.Baseline)
	reserve.Alerting, reserve.Now = st.Alerting, st.Now
	m.adopted, c.unsaved = c.detector.Inherit(c.lineTable.index[name], reserve), true
	if d := c.doubts[name]; m.adopted && d != nil {
		d.inherited, d.complete = true, true
	}
	if m.adopted {
		delete(c.disputes, name)
	}
	return m.adopted
}

// awaited returns a metric that the line's collectors test, and of which this one has had no sample.
func (k *comparison) awaited() *compared {
	for _, m := range k.metrics {
		if !m.Stopped && !m.sampled {
			return m
		}
	}
	return nil
}

// lacks says what a line still needs before this collector can take it over: a metric that
// nothing feeds here, or else more time. The caller holds the lock.
func (c *Collector) lacks(name string) (unfed string, time bool) {
	k := c.comparisons[name]
	if k == nil {
		return "", false
	}
	m := k.awaited()
	if m != nil {
		if _, fed := c.metricFits[m.Metric]; !fed {
			return m.Metric, false
		}
	}
	return "", !k.answered || m != nil || c.comparisons.departed(name)
}

// reserveOf returns what the cluster should keep of a line. It is complete only if the line is well, by baselines that can be trusted.
func (c *Collector) reserveOf(line int) wire.Expected {
	name, levels := c.lineTable.lines[line], c.detector.Baselines(line)
	k, alerting := c.comparisons[name], slices.ContainsFunc(levels, func(l detect.Baseline) bool { return l.Alerting })
	if alerting || c.doubts[name] != nil || c.disputes[name] != nil || c.pending[name] != nil || k != nil && !k.answered || c.detector.Learning(line, longestPoll) {
		return wire.Expected{}
	}
	byMetric := map[string]wire.Baseline{}
	for poll := range c.detector.Polls(line) {
		b := wire.Baseline{Metric: poll.Metric, Unknown: true}
		if level, ok := levelOf(levels, poll.Metric); ok && !level.Fitful {
			b = toWire(level)
			b.Below, b.Above, b.Since = level.Below, level.Above, level.Since
		}
		b.Stopped = poll.Interval > longestPoll*c.config.Window || c.now().Sub(poll.Last) > 4*max(poll.Interval, c.config.Window)+time.Minute
		if byMetric[poll.Metric] = b; !b.Valid() {
			return wire.Expected{}
		}
	}
	if k != nil { // What it has not compared yet is passed on as it came.
		for _, m := range k.metrics {
			if b := m.Baseline; !m.borrowed {
				b.Stopped, b.Spare = b.Stopped || !m.sampled, false
				byMetric[m.Metric] = b
			}
		}
	}
	return wire.Expected{Complete: true, Worked: c.detector.Worked(line), Baselines: slices.Collect(maps.Values(byMetric))}
}

// covers reports whether a reserve has each of a line's levels. The line may have got a metric since, and its fault may be in that.
func (c *Collector) covers(line int, reserve []wire.Baseline) bool {
	return !slices.ContainsFunc(c.detector.Baselines(line), func(own detect.Baseline) bool {
		return !own.Fitful && !slices.ContainsFunc(reserve, func(b wire.Baseline) bool { return b.Metric == own.Metric })
	})
}
