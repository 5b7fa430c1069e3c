package collector

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/detect"
)

// A baseline that was learnt during a fault takes the fault for normal. So if
// the cluster says that a line is faulty when this collector has its first
// verdict on it, the collector doubts that baseline, and gives no verdict that
// would call the line healthy. The doubt ends when the line's level improves,
// when an operator accepts the line, or when the cluster has seen it recover.
//
// The cluster's word only withholds p-values. It changes none, and no baseline.

// doubts is what a collector cannot yet vouch for. The collector's lock guards it.
type doubts struct {
	untried []bool // by roster index: the lines that have had no verdict since they came, or lost a baseline
	byName  map[string]*doubt
}

type doubt struct {
	// Levels are the doubted baselines.
	Levels []detect.Level `json:"levels,omitempty"`
	// Relearning says that the line looked better, and that new baselines will show whether it is.
	Relearning bool `json:"relearning,omitempty"`
	// worse says that the last window was an outlier, and not for the better.
	worse bool
}

// withhold returns a window's p-values, by roster index, without those that
// cannot be trusted. It starts the doubts that are due. The caller holds the lock.
func (c *Collector) withhold(values []float64) []float64 {
	var withheld []int
	var doubted []string
	var news *news
	for line, untried := range c.doubts.untried {
		if !untried || math.IsNaN(values[line]) {
			continue
		}
		if news == nil {
			news = c.roster.news(c.trouble())
		}
		if news.stale {
			withheld = append(withheld, line)
		} else if c.doubts.untried[line] = false; news.faulty.Has(uint32(line)) {
			c.doubts.byName[c.roster.lines[line]] = new(doubt)
			doubted = append(doubted, c.roster.lines[line])
		}
	}
	if len(doubted) > 0 {
		c.logger.Warn("these lines were faulty before this collector knew them, so it cannot call them healthy until they improve or are accepted",
			"lines", len(doubted), "first", doubted[:min(len(doubted), 5)])
	}
	for name, d := range c.doubts.byName {
		line := c.roster.index[name]
		outlier := values[line] <= c.roster.cut()
		if !outlier || !d.worse {
			withheld = append(withheld, line)
		}
		d.worse = outlier // Unless reconsider finds otherwise.
	}
	if len(withheld) > 0 {
		values = slices.Clone(values)
	}
	for _, line := range withheld {
		values[line] = math.NaN()
	}
	return values
}

// reconsider ends the doubts for which the last window gave ground. The caller holds the lock.
func (c *Collector) reconsider() {
	if len(c.doubts.byName) == 0 {
		return
	}
	news, judge := c.roster.news(c.trouble()), levelJudge{typical: c.typicalLevel, asked: map[string]float64{}}
	for name, d := range c.doubts.byName {
		line := c.roster.index[name]
		levels := slices.DeleteFunc(c.detector.Levels(line), overflowed)
		switch {
		case d.Relearning && judge.improved(d.Levels, levels, usual) && !c.detector.Learning(line, awaitedPoll):
			delete(c.doubts.byName, name)
		case !d.Relearning && judge.improved(d.Levels, levels, now):
			d.Relearning, d.worse = true, false
			c.detector.Relearn(line)
		case news.recovered(line):
			delete(c.doubts.byName, name)
		case !d.Relearning || len(levels) >= len(d.Levels) && !c.detector.Learning(line, awaitedPoll):
			d.Levels, d.Relearning = levels, false
		}
	}
}

// typicalLevel returns the median baseline of a metric on the lines that are not in doubt, or NaN.
func (c *Collector) typicalLevel(metric string) float64 {
	var all []float64
	for line, name := range c.roster.lines {
		if c.doubts.byName[name] != nil {
			continue
		}
		if level, ok := levelOf(c.detector.Levels(line), metric); ok {
			all = append(all, level.Usual)
		}
	}
	if len(all) == 0 {
		return math.NaN()
	}
	slices.Sort(all)
	return all[len(all)/2]
}

// move carries the doubts from one list of lines to a new roster. It returns,
// by the roster's index, the lines that were on that list.
func (d *doubts) move(from []string, to roster) (kept []bool) {
	untried := slices.Repeat([]bool{true}, len(to.lines))
	kept = make([]bool, len(to.lines))
	for i, name := range from {
		if line, stays := to.index[name]; stays {
			kept[line], untried[line] = true, d.untried[i]
		}
	}
	d.untried = untried
	for name := range d.byName {
		if line, stays := to.index[name]; !stays || !kept[line] {
			delete(d.byName, name)
		}
	}
	return kept
}
