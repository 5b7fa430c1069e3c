package collector

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that learns a line during a fault calls the fault healthy. With liars who say the same it makes a
// majority, and the cluster never finds the fault. It cannot tell who lies, so it follows one rule:
//
//	While it learns a line that others knew first, it does not pass the line if any of them accuses it.
//
// An accusation is a report of a clear fault. It stands until its maker passes the line or is excluded, so
// neither silence nor a move ends it, and nothing that other members say does. Nor is having no news taken for having no accuser.
//
// The collector is no longer a learner once it has one of these, none of which a minority can forge:
//
//   - It had samples before the cluster had judged the line, so it is as experienced as most.
//   - Its baselines were warm in a window that is final, and nobody accused the line.
//   - They were warm, and a majority passed the line without it.
//   - It tests against baselines on which a majority agreed, or its own have long been the same as those.

// mostAccusers bounds the size of a question.
const mostAccusers = 512

// disputes holds the lines that the rule applies to, by name. The collector's lock guards it.
type disputes map[string]*dispute

type dispute struct {
	// accusers are those whose word stands. One is true if it was heard only while the line was coming.
	accusers map[wire.Alias]bool
	accused  bool  // in the last answer
	heardIn  int64 // the window in which that came, or 0
	final    int64 // the window up to which it was final
	newIn    int64 // the last window in which the line was said never to have been judged

	// since is the window in which it started, or last accused the line itself. It remembers only
	// later accusations, or two learners that had both made one would each wait for the other to pass the line.
	since int64

	holds  bool  // the collector does not pass the line
	heldIn int64 // since this window

	p      float64 // its own last verdict: NaN for none, and 0 before the first
	warmIn int64   // the window since which its baselines have been warm, or 0

	repair  doubt         // watches for an improvement, as for an unsure line
	reserve wire.Expected // the line's, if it has come
	fitted  int64         // for how many windows in a row the line has been like that
}

// move begins one for each of a table's lines that was not kept, and ends those of lines that have left.
func (all disputes) move(to lineTable, kept []bool) {
	answered := to.assignment.Reserves // Older aggregators know neither question.
	maps.DeleteFunc(all, func(name string, _ *dispute) bool {
		_, stays := to.index[name]
		return !stays || !answered
	})
	for line, name := range to.lines {
		if !kept[line] && answered {
			all[name] = new(dispute)
		}
	}
}

// accused reports whether somebody's word stands against a line that is being learnt.
func (all disputes) accused(name string) bool { return all[name] != nil && all[name].stands() }

// withholds reports whether a line's last verdict was held back.
func (all disputes) withholds(name string) bool {
	return all[name] != nil && all[name].holds && all[name].p > 0
}

func (s *dispute) stands() bool { return s.accused || len(s.accusers) > 0 }

// rewind forgets what is dated from a window on.
func (s *dispute) rewind(window int64) {
	s.heardIn, s.final, s.newIn, s.holds = 0, 0, 0, false
	s.since, s.warmIn = min(s.since, window), min(s.warmIn, window)
}

// answerLife is for how many windows an answer counts. All learners of a line have heard of an accusation within that time.
func (c *Collector) answerLife() int64 { return askAgain + c.newsWindows() }

// withholdDisputed blanks the verdicts that could read as healthy, or be a repair. found has them as the test gave them. The caller holds the lock.
func (c *Collector) withholdDisputed(window int64, found, values []float64) {
	for name, s := range c.disputes {
		line := c.lineTable.index[name]
		s.p = max(found[line], math.SmallestNonzeroFloat64)
		holds := s.stands() || s.heardIn == 0 || window-s.heardIn > c.answerLife()
		if holds && !s.holds {
			s.heldIn = window
		}
		switch s.holds = holds; {
		case clearFault(values[line]) && (len(s.accusers) == 0 || s.repair.worse || c.worsened(line)):
			s.since = window
			maps.DeleteFunc(s.accusers, func(_ wire.Alias, earlier bool) bool { return !earlier })
		case holds:
			values[line] = math.NaN()
		}
		s.repair.p, s.repair.worse = s.p, s.p <= c.lineTable.cut()
	}
}

// worsened reports whether a line's outlier cannot be a repair: it needs no baseline, or is in the only bad direction.
func (c *Collector) worsened(line int) bool {
	return slices.ContainsFunc(c.detector.Why(line), func(cause detect.Baseline) bool {
		_, learnt := levelOf(c.detector.Baselines(line), cause.Metric)
		return cause.Alerting && (!learnt || cause.Bad == detect.High || cause.Bad == detect.Low)
	})
}

// settleDisputes takes the window before this one into each, and asks who accuses the lines that are left. The caller holds the lock.
func (c *Collector) settleDisputes(window int64) {
	if len(c.disputes) == 0 {
		return
	}
	news, judge := c.news(), levelJudge{others: c.healthyLevels, asked: map[string][]float64{}}
	due := map[bool]bool{} // by whether the line is coming
	accusers := map[wire.Alias]bool{}
	for name, s := range c.disputes {
		line := c.lineTable.index[name]
		if s.since = cmp.Or(s.since, window); c.settleDispute(window, line, s, news, &judge) {
			delete(c.disputes, name)
			c.unsaved = true
			continue
		}
		maps.Copy(accusers, s.accusers)
		coming := c.lineTable.coming(line)
		switch {
		case coming && !news.stale && !news.blind.Has(uint32(line)): // Its own committee judges it.
			s.heardIn, s.accused = window, false
		case s.heardIn == 0:
			due[coming] = true
		case c.sampled(line):
			due[coming] = due[coming] || window%askAgain == 0 || !coming && s.holds && len(s.accusers) == 0
		}
	}
	named := slices.Collect(maps.Keys(accusers))
	for i, duty := range c.lineTable.assignment.Duties() {
		if due[i > 0] {
			question := &wire.Accusations{Accusers: named[:min(len(named), mostAccusers)]}
			c.ask(wire.Handover{Revision: c.lineTable.assignment.Revision, Epoch: duty.Epoch, Window: window, Accusations: question})
		}
	}
}

// settleDispute reports whether the collector has ceased to be a learner of a line.
func (c *Collector) settleDispute(window int64, line int, s *dispute, news *faultNotice, judge *levelJudge) (ended bool) {
	if s.newIn != 0 && window-s.newIn <= c.answerLife() && c.sampled(line) {
		return true
	}
	// An unsure line is withheld anyway, and waits for its own repair.
	if d := c.doubts[c.lineTable.lines[line]]; len(s.accusers) == 0 || d != nil && d.stage == unsure || c.awaitRepair(line, &s.repair, judge) {
		s.accusers, s.repair = nil, doubt{}
	}
	if c.detector.Learning(line, longestPoll) {
		s.warmIn = 0
	} else if s.p > 0 && s.warmIn == 0 {
		s.warmIn = window - 1
	}
	if s.fitted++; s.warmIn == 0 || !s.stands() || !c.fits(line, s) {
		s.fitted = 0
	}
	outvoted := news.recovered(line) && news.window >= s.warmIn && (c.lineTable.coming(line) || s.holds && news.window > s.heldIn+c.answerLife())
	return s.warmIn != 0 && (!s.stands() && s.final >= s.warmIn || outvoted || s.fitted > c.calmWindows(line, calmPolls))
}

func (c *Collector) sampled(line int) bool {
	for range c.detector.Polls(line) {
		return true
	}
	return false
}

// fits reports whether a line is calm, and measures just as its reserve says.
func (c *Collector) fits(line int, s *dispute) bool {
	if !s.reserve.Complete || len(s.reserve.Baselines) == 0 || !(s.p > c.lineTable.cut()) || !c.detector.Calm(line) {
		return false
	}
	polled := map[string]bool{}
	for poll := range c.detector.Polls(line) {
		polled[poll.Metric] = true
	}
	levels, same := c.detector.Baselines(line), 0
	for _, b := range s.reserve.Baselines {
		own, ok := levelOf(levels, b.Metric)
		switch {
		case ok && !b.Unknown && sameUnits(own, fromWire(b)) && math.Abs(own.Usual-b.Usual) <= 2*(b.Noise+b.Wander)+b.Step && own.Noise <= 2*b.Noise+b.Step:
			same++
		case !b.Stopped && (!b.Unknown || !polled[b.Metric]):
			return false
		}
	}
	return same == len(levels)
}

// calmWindows is the length of a trial, or of so many polls of a metric whose faults need counting.
func (c *Collector) calmWindows(line int, polls time.Duration) int64 {
	windows := int64(trialWindows)
	for poll := range c.detector.Polls(line) {
		if poll.Counted {
			windows = max(windows, int64(polls*poll.Interval/c.config.Window))
		}
	}
	return windows
}

// takeAccusations takes the answer to a window's question about one duty's lines. The caller holds the lock.
func (c *Collector) takeAccusations(window int64, lines []string, answer *wire.Accusations) {
	for position, name := range lines {
		s := c.disputes[name]
		if s == nil || window < s.heardIn {
			continue
		}
		before := len(s.accusers)
		s.take(window, uint32(position), c.lineTable.coming(c.lineTable.index[name]), answer)
		c.unsaved = c.unsaved || len(s.accusers) > before
	}
}

func (s *dispute) take(window int64, position uint32, coming bool, answer *wire.Accusations) {
	for _, excluded := range answer.Excluded {
		delete(s.accusers, excluded)
	}
	if answer.Unjudged.Has(position) {
		s.heardIn, s.newIn, s.accused = window, window, false
		return
	}
	if !answer.Heard.Has(position) {
		return
	}
	s.heardIn, s.final, s.accused = window, answer.Final, false
	for _, word := range answer.Words {
		if word.Passes.Has(position) {
			delete(s.accusers, word.Of)
		} else if word.Accuses.Has(position) {
			if s.accused = true; s.accusers == nil {
				s.accusers = map[wire.Alias]bool{}
			}
			if coming || answer.Final > s.since {
				s.accusers[word.Of] = coming
			}
		}
	}
}
