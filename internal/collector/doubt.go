package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A baseline that is learnt during a fault takes the fault for normal. So a line
// that is new to this collector is in doubt until the cluster has seen it well
// in a window in which its baselines here were warm.
//
// If the cluster finds it faulty or blind before that, the collector asks what
// its committee expected of it, and tests it against that (inherit.go). Until it
// can tell the fault from health, it gives no verdict that calls the line healthy.
// Where nobody can say what was expected, it waits for the line to improve
// (improve.go), for an operator to accept it, or for the others to see it recover.
//
// A fault that the cluster has not found shows only against the line's reserve (reserve.go), or in others' reports (dispute.go).
//
// A line that is not in doubt keeps its own baselines, whatever the cluster says. After a start it is rechecked (recheck.go).

// A stage is how far a collector can judge a line in doubt.
type stage int

const (
	// learning: the line has no known fault.
	learning stage = iota
	// unsure: the line is faulty, and the baselines may have been learnt during the fault.
	unsure
	// trying: the line is faulty, and its test against inherited baselines has only just begun.
	trying
	// witnessing: the line is faulty, and the test shows whether it still is.
	witnessing
)

const (
	// trialWindows is how many verdicts inherited baselines are given to show a fault, or to fit a healthy line.
	trialWindows = 32
	// newsDelay is how many windows after a collector's own outlier the cluster's news of it may come, besides a wire.StatusDelay.
	newsDelay = 8
	// faintFault is the p-value from which a fault may alert, though it is not clear.
	faintFault = 1e-7
	// deadWindows is for how many windows a faulty line must not have answered for that to be its fault.
	deadWindows = 3
)

// doubts holds the lines in doubt, by name. The collector's lock guards it.
type doubts map[string]*doubt

type doubt struct {
	stage stage
	heard bool // the cluster has said how the line stands

	p         float64 // the last verdict: NaN for none, and 0 before the first window
	outlierIn int64   // the last window in which it was an outlier
	clearIn   int64   // and a clear fault
	toldOf    int64   // the last window that the cluster's news has covered
	verdicts  int     // that count towards its trial, or that it has given as a witness
	warmIn    int64   // the window since which its baselines have been warm, or 0
	returned  bool    // its baselines are from before an absence (absent.go)

	askAt     int64           // the first window in which to ask for its baselines
	renewAt   int64           // and to ask again after an answer, while they show no fault
	inherited bool            // some baseline came from its committee
	complete  bool            // and it needs no other
	earlier   bool            // they are its reserve, which does not say where the fault is
	expected  []wire.Baseline // those that are on trial

	// For an unsure line:
	baselines  []detect.Baseline // its baselines
	blamed     []wire.Baseline   // the metrics that its fault is said to be in
	limited    bool              // it was dead or past a limit when it was met, and that may be all of its fault
	calmed     bool              // it has since been calm for long, so any loss is a new fault
	calm       int64             // windows in a row towards that
	lifeless   int               // how many of its levels had had no true reading, in the last window
	relearning bool              // it looked better, and new baselines will show whether it is
	worse      bool              // the last window was an outlier, and not for the better
	unreached  int               // windows for which it has never answered
}

// vouches reports whether a healthy verdict on the line can be believed. A line that is not in doubt has a nil d.
func (d *doubt) vouches() bool {
	return d == nil || d.stage == witnessing || d.stage == learning
}

func clearFault(value float64) bool {
	p, err := fdr.ParseP(value)
	return err == nil && value > 0 && p >= fdr.Strong
}

// withhold returns a window's p-values, by line table index, without those that
// cannot be trusted. The caller holds the lock.
func (c *Collector) withhold(window int64, found []float64) []float64 {
	if len(c.doubts)+len(c.rechecks)+len(c.pending)+len(c.comparisons)+len(c.disputes) == 0 {
		return found
	}
	values := slices.Clone(found)
	cut := c.lineTable.cut()
	for name, d := range c.doubts {
		line := c.lineTable.index[name]
		d.p = max(values[line], math.SmallestNonzeroFloat64)
		outlier := d.p <= cut
		if outlier {
			d.outlierIn = window
		}
		if clearFault(d.p) {
			d.clearIn = window
		}
		// Anything short of a clear fault may read as healthy. And an unsure line's first outlier may be its repair.
		trusted := d.vouches() || clearFault(d.p) && (d.stage == trying || d.worse)
		if (!trusted || !d.heard) && (!clearFault(d.p) || !c.worsened(line)) {
			values[line] = math.NaN()
		}
		d.worse = outlier // Unless reconsider finds otherwise.
	}
	c.withholdUnchecked(found, values)
	c.withholdDeparted(values)
	c.withholdAccepted(values)
	c.withholdDisputed(window, found, values)
	return values
}

// newsWindows is how long the cluster's news of a window may take.
func (c *Collector) newsWindows() int64 { return newsDelay + int64(wire.StatusDelay/c.config.Window) }

// reconsider moves each doubt on, by the window before this one and the cluster's news. The caller holds the lock.
func (c *Collector) reconsider(window int64) {
	if len(c.doubts) == 0 {
		return
	}
	news, judge := c.news(), levelJudge{others: c.healthyLevels, asked: map[string][]float64{}}
	if news.stale {
		return
	}
	var met []string
	for name, d := range c.doubts {
		line, before := c.lineTable.index[name], d.stage
		switch faulty := news.faulty.Has(uint32(line)); {
		case faulty && d.stage == learning && d.heard && (d.outlierIn > 0 && window-d.outlierIn <= c.newsWindows() || d.clearIn > d.toldOf):
			*d = doubt{stage: witnessing, p: d.p} // It saw the fault begin. After an outage, that may be long before the news.
		case faulty && d.stage == learning:
			*d, met = doubt{stage: unsure}, append(met, name)
		case d.returned && news.recovered(line) && c.lineTable.coming(line): // Its own committee sees it well.
			c.detector.Relearn(line)
			*d = doubt{stage: learning}
		case d.stage != learning && news.recovered(line):
			*d = doubt{stage: learning, inherited: d.inherited, complete: d.complete, p: d.p}
		}
		d.heard, d.toldOf = true, news.window
		ended := c.resolve(window-1, line, d, news, &judge)
		if c.unsaved = c.unsaved || ended || d.stage == witnessing && before != witnessing; ended {
			delete(c.doubts, name)
		}
	}
	if len(met) > 0 {
		slices.Sort(met)
		c.logger.Info("these lines were faulty before this collector knew them, so it asks for their baselines", "lines", len(met), "first", met[:min(len(met), 5)])
	}
	c.askForBaselines(window, news)
}

// resolve takes a line's verdict in a window into its doubt, and reports whether that ends it.
func (c *Collector) resolve(window int64, line int, d *doubt, news *faultNotice, judge *levelJudge) (ended bool) {
	judged := d.p > 0
	switch d.stage {
	case learning:
		if c.detector.Learning(line, longestPoll) {
			d.warmIn = 0
		} else if judged && d.warmIn == 0 {
			d.warmIn = window
		}
		// A line that is still coming may have a metric that has not been polled yet.
		if !judged || news.blind.Has(uint32(line)) || c.lineTable.coming(line) {
			return false
		}
		if !d.inherited || d.p > c.lineTable.cut() {
			return d.warmIn != 0 && d.warmIn <= news.window
		}
		// The others see the line well, so if this goes on, their baselines do not fit what this collector measures.
		if news.recovered(line) && news.window >= window-c.newsWindows() {
			d.verdicts++
		}
		if d.verdicts > trialWindows {
			c.detector.Relearn(line)
			*d = doubt{stage: learning, heard: true}
		}
	case trying:
		if judged {
			d.verdicts++
		}
		d.complete = d.complete && (!d.earlier || c.covers(line, d.expected))
		if over := d.verdicts > trialWindows; clearFault(d.p) || over && d.complete && (d.p <= faintFault || !c.stillDeparted(line, d)) {
			d.stage, d.verdicts = witnessing, 0
		} else if over && !d.complete {
			c.detector.Relearn(line)
			*d = doubt{stage: unsure, heard: true, askAt: never}
		}
	case unsure:
		return c.awaitRepair(line, d, judge)
	case witnessing:
		if judged {
			d.verdicts++
		}
	}
	return false
}

// stillDeparted reports whether some metric is nearer to the level of its fault than to its inherited baseline.
// Those may be too wide to show a faint fault, but their silence is then no repair.
func (c *Collector) stillDeparted(line int, d *doubt) bool {
	own := c.detector.Baselines(line)
	return slices.ContainsFunc(d.expected, func(b wire.Baseline) bool {
		level, ok := levelOf(own, b.Metric)
		if d.earlier && !b.Alerting { // A reserve does not say where a fault is.
			b.Now = level.Now
		}
		return ok && sameUnits(level, fromWire(b)) && departed(b, level.Bad) && nearerTheFault(level.Now, b)
	})
}

// awaitRepair reports whether an unsure line has improved, and new baselines have borne that out.
func (c *Collector) awaitRepair(line int, d *doubt, judge *levelJudge) (repaired bool) {
	levels := slices.DeleteFunc(c.detector.Baselines(line), overflowed)
	d.worse = d.worse && !judge.mayBeRepair(d.baselines, levels, c.detector.Why(line))
	c.noteLimits(line, d, len(levels)+len(d.baselines) > 0)
	switch {
	case c.detector.Unreached(line) && !clearFault(d.p):
		d.unreached++
		c.unsaved = c.unsaved || d.unreached == deadWindows
	case d.unreached >= deadWindows: // It was dead, and its first answer has started its baselines afresh.
		if *d = (doubt{stage: witnessing, heard: true, askAt: d.askAt, blamed: d.blamed}); len(d.blamed) > 0 {
			d.stage, d.limited = unsure, true
		}
		c.recheckUnseen(line)
	case d.limited && c.onlyLimited(line, d, levels, judge):
		d.stage, d.limited, d.verdicts = witnessing, false, 0
	case d.relearning && judge.improved(d, levels, usual) && !c.detector.Learning(line, longestPoll):
		return true
	case !d.relearning && judge.improved(d, levels, now):
		d.relearning, d.worse = true, false
		c.detector.Relearn(line)
	case !d.relearning || len(levels) >= len(d.baselines) && !c.detector.Learning(line, longestPoll):
		d.baselines, d.relearning = levels, false
	}
	return false
}

// noteLimits looks for a fault that an unsure line had when it was met, and whose end moves no baseline:
// it is past a limit, or a level has had no true reading until now. learnt says that the line has baselines.
func (c *Collector) noteLimits(line int, d *doubt, learnt bool) {
	lifeless := c.detector.Lifeless(line)
	failing := clearFault(d.p) && (!learnt || !d.calmed && len(c.detector.Failing(line)) > 0)
	if !d.limited && (failing || lifeless < d.lifeless) {
		d.limited, d.verdicts = true, 0
	}
	if d.lifeless = lifeless; !c.detector.Calm(line) {
		d.calm = 0
	} else if d.p > 0 {
		d.calm++
	}
	d.calmed = d.calmed || d.calm > c.calmWindows(line, detect.WarmUp)
}

// onlyLimited reports whether a line's fault needs no baseline: none of its levels is known to be faulty, or far worse than all others.
func (c *Collector) onlyLimited(line int, d *doubt, levels []detect.Baseline, judge *levelJudge) bool {
	if d.verdicts++; d.verdicts <= askAgain || c.detector.Learning(line, longestPoll) { // The cluster may yet blame a metric.
		return false
	}
	failing := c.detector.Failing(line)
	unmet := func(b wire.Baseline) bool {
		_, ok := levelOf(levels, b.Metric)
		return !ok && !slices.Contains(failing, b.Metric) && !c.detector.Ignores(b.Metric)
	}
	faulty := func(l detect.Baseline) bool { return !slices.Contains(failing, l.Metric) && judge.looksFaulty(d, l) }
	return !slices.ContainsFunc(d.blamed, unmet) && !slices.ContainsFunc(levels, faulty)
}

// healthyLevels returns, in order, the baselines of a metric on the lines that have no known fault.
func (c *Collector) healthyLevels(metric string) (all []float64) {
	for line, name := range c.lineTable.lines {
		if !c.doubts[name].vouches() || c.disputes.accused(name) {
			continue
		}
		if level, ok := levelOf(c.detector.Baselines(line), metric); ok {
			all = append(all, level.Usual)
		}
	}
	slices.Sort(all)
	return all
}

// withheld counts the lines that the collector cannot call healthy. The caller holds the lock.
func (c *Collector) withheld() (lines int) {
	for _, name := range c.lineTable.lines {
		if !c.doubts[name].vouches() || c.rechecks.holds(name) || c.comparisons.departed(name) || c.disputes.accused(name) {
			lines++
		}
	}
	return lines
}

// move carries the doubts from one list of lines to a new line table, and puts its
// new lines in doubt. It returns, by the line table's index, the lines that were on that list.
func (d doubts) move(from []string, to lineTable) (kept []bool) {
	kept = make([]bool, len(to.lines))
	for _, name := range from {
		if line, stays := to.index[name]; stays {
			kept[line] = true
		} else {
			delete(d, name)
		}
	}
	for line, name := range to.lines {
		if !kept[line] {
			d[name] = new(doubt)
		}
	}
	return kept
}
