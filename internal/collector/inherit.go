package collector

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The collector's side of package handover.

// A line's baselines are asked for again after so many windows: if there was no answer, and if nobody knew them.
const askAgain, askAgainIfUnknown = 4, 32

// never is the askAt of a line whose question is answered.
const never = math.MaxInt64

// askForBaselines asks about the lines in doubt that are faulty or blind. The caller holds the lock.
func (c *Collector) askForBaselines(window int64, news *faultNotice) {
	if window < c.askAt {
		return
	}
	asked := c.askAbout(window, false, func(name string) *int64 {
		switch d := c.doubts[name]; {
		case d == nil:
		case d.askAt == never && d.stage == witnessing && d.p > c.lineTable.cut():
			return &d.renewAt
		case d.stage != learning || news.blind.Has(uint32(c.lineTable.index[name])):
			return &d.askAt
		}
		return nil
	})
	if asked {
		c.askAt = window + askAgain
	}
}

// askAbout asks about the lines that are due, those that have waited longest first, and makes them due again later.
// due gives the first window in which to ask about a line, or nil if it needs no answer. The caller holds the lock.
func (c *Collector) askAbout(window int64, reserve bool, due func(name string) *int64) (sent bool) {
	for _, duty := range c.lineTable.assignment.Duties() {
		var asked []uint32
		for position, name := range duty.Lines {
			if at := due(name); at != nil && *at <= window {
				asked = append(asked, uint32(position))
			}
		}
		if len(asked) == 0 {
			continue
		}
		slices.SortStableFunc(asked, func(a, b uint32) int { return cmp.Compare(*due(duty.Lines[a]), *due(duty.Lines[b])) })
		asked, sent = asked[:min(len(asked), wire.MaxAsked)], true
		for _, position := range asked {
			*due(duty.Lines[position]) = window + askAgain
		}
		c.ask(wire.Handover{Revision: c.lineTable.assignment.Revision, Epoch: duty.Epoch, Asked: asked, Reserve: reserve})
	}
	return sent
}

// onHandover answers an aggregator's question, or takes its answer.
func (c *Collector) onHandover(message wire.Handover) *wire.Handover {
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines []string // none if the message is about another assignment
	if a := c.lineTable.assignment; a != nil && a.Revision == message.Revision {
		for _, duty := range a.Duties() {
			if duty.Epoch == message.Epoch {
				lines = duty.Lines
			}
		}
	}
	if len(message.Asked) > 0 {
		return c.offer(message, lines)
	}
	if message.Accusations != nil {
		c.takeAccusations(message.Window, lines, message.Accusations)
	}
	for position, name := range lines {
		expected, ok := message.Answers[uint32(position)]
		if expected = c.withLinks(expected); ok && message.Reserve {
			c.takeReserve(name, expected)
		} else if ok {
			c.holdStopped(name, expected)
			c.inherit(name, expected)
		}
	}
	return nil
}

// withLinks names the probes and links that an earlier release handed over as levels.
func (c *Collector) withLinks(e wire.Expected) wire.Expected {
	for _, b := range e.Baselines {
		if b.Unknown || !c.detector.ShowsWorked(fromWire(b)) {
			continue
		}
		if e.Worked = append(slices.Clip(e.Worked), b.Metric); b.Alerting {
			e.Failing = append(slices.Clip(e.Failing), b.Metric)
		}
	}
	return e
}

// inherit tests a line in doubt against what its committee expected of it.
func (c *Collector) inherit(name string, expected wire.Expected) {
	d := c.doubts[name]
	if d == nil {
		return
	}
	if d.askAt == never {
		c.inheritSecondFault(name, d, expected)
		return
	}
	line := c.lineTable.index[name]
	own, worked := c.detector.Baselines(line), c.detector.Worked(line)
	if !expected.Complete && (len(expected.Baselines)+len(expected.Worked) == 0 || d.vouches()) {
		if d.askAt += askAgainIfUnknown; len(expected.Blamed) > 0 && d.stage == unsure {
			d.blamed, c.unsaved = expected.Blamed, true
		}
		return
	}
	wasUnsure := d.stage == unsure
	// Totals that were tested against a rate would spoil its baseline. The line is asked about again.
	if wasUnsure && slices.ContainsFunc(expected.Baselines, func(b wire.Baseline) bool { return b.Alerting && c.detector.Unplaced(line, fromWire(b)) }) {
		return
	}
	if wasUnsure {
		*d = doubt{stage: trying, heard: true, returned: d.returned}
	}
	d.askAt, d.complete, d.earlier = never, expected.Complete, expected.Earlier
	var awaited []string
	for _, b := range expected.Baselines {
		// A collector that sees the fault by its own baseline keeps that. One that saw the line well needs no spare.
		level, ok := levelOf(own, b.Metric)
		wanted := wasUnsure || !ok || !b.Spare && (!level.Alerting || d.stage != witnessing)
		if !wanted || !c.takeBaseline(name, b, expected) {
			continue
		}
		if wasUnsure {
			d.expected = append(d.expected, b)
		}
		if expected.Complete && !expected.Early {
			delete(c.disputes, name)
		}
		if d.inherited = true; !b.Stopped {
			awaited = append(awaited, b.Metric)
		}
	}
	if wasUnsure && expected.Complete && (len(d.expected) == 0 || expected.Well) {
		d.stage = witnessing // Its fault needs no baseline, or has ended. A trial would have nothing to find.
	}
	for _, metric := range expected.Worked {
		c.detector.InheritWorked(line, metric)
		d.inherited = d.inherited || !slices.Contains(worked, metric)
	}
	if !wasUnsure {
		return
	}
	for _, metric := range expected.Failing {
		if c.detector.Hold(line, metric, c.now()) {
			awaited = append(awaited, metric)
		}
	}
	c.recheckUnseen(line, awaited...)
}

// takeBaseline makes one of those that were handed over a line's own, if it can.
func (c *Collector) takeBaseline(name string, b wire.Baseline, from wire.Expected) bool {
	line := c.lineTable.index[name]
	if !c.detector.Inherit(line, fromWire(b)) {
		return false
	}
	if c.comparisons.supersede(name, b); !from.Own && c.detector.Local(line, fromWire(b)) {
		c.borrow(name, b, from.Well)
	}
	if b.Alerting {
		c.detector.Hold(line, b.Metric, c.now())
	}
	return true
}

// inheritSecondFault takes a later answer about a faulty line that this collector passes.
// The first may have had no baseline for a second fault, whose level the collector has then learnt.
func (c *Collector) inheritSecondFault(name string, d *doubt, expected wire.Expected) {
	if d.stage != witnessing || expected.Well {
		return
	}
	own := c.detector.Baselines(c.lineTable.index[name])
	for _, b := range expected.Baselines {
		level, ok := levelOf(own, b.Metric)
		learnt := ok && b.Alerting && sameUnits(level, fromWire(b)) && departed(b, level.Bad) && nearerTheFault(level.Usual, b) && nearerTheFault(level.Now, b)
		tried := slices.ContainsFunc(d.expected, func(earlier wire.Baseline) bool { return earlier.Metric == b.Metric })
		if learnt && !tried && c.takeBaseline(name, b, expected) {
			d.stage, d.verdicts, d.inherited, d.complete, d.earlier = trying, 0, true, expected.Complete, false
			d.expected, c.unsaved = append(d.expected, b), true
		}
	}
}

func fromWire(b wire.Baseline) detect.Baseline {
	return detect.Baseline{
		Metric: b.Metric, Usual: b.Usual, Noise: b.Noise, Wander: b.Wander, Step: b.Step, Strays: b.Strays, Rate: b.Rate,
		Evidence: b.Evidence, Below: b.Below, Above: b.Above, Since: b.Since, Alerting: b.Alerting, Now: b.Now, Reading: detect.Reading(b.Reading),
	}
}

func toWire(b detect.Baseline) wire.Baseline {
	return wire.Baseline{
		Metric: b.Metric, Usual: b.Usual, Noise: b.Noise, Wander: b.Wander, Step: b.Step, Strays: b.Strays, Rate: b.Rate,
		Evidence: b.Evidence, Alerting: b.Alerting, Now: b.Now, Reading: string(b.Reading), Stopped: b.Stopped, Delay: b.Delay,
	}
}

// offer answers a question for as many of its lines as fit in a frame.
func (c *Collector) offer(question wire.Handover, lines []string) *wire.Handover {
	answer := question.Reply()
	if len(lines) == 0 {
		return answer
	}
	var last []float64
	if n := len(c.readings); n > 0 && c.readings[n-1].lineTable.assignment == c.lineTable.assignment {
		last = c.readings[n-1].values()
	}
	news := c.news()
	asked := slices.DeleteFunc(question.Asked, func(position uint32) bool {
		if int64(position) >= int64(len(lines)) {
			return true
		}
		// A line that is being learnt may have a fault that this collector has yet to take in. It will be asked again.
		d := c.doubts[lines[position]]
		return d != nil && d.stage == learning && !news.onlyBlind(c.lineTable.index[lines[position]]) || c.comparisons.departed(lines[position])
	})
	for _, position := range asked {
		line := c.lineTable.index[lines[position]]
		if question.Reserve {
			answer.Answers[position] = c.reserveOf(line)
		} else {
			answer.Answers[position] = c.expected(line, last != nil && clearFault(last[line]))
		}
	}
	for len(asked) > 0 && len(answer.Frame()) > wire.MaxHandoverSize {
		for _, position := range asked[len(asked)/2:] {
			delete(answer.Answers, position)
		}
		asked = asked[:len(asked)/2]
	}
	return answer
}

// expected returns what a new collector must be told of a line, if this one can tell its fault from its health.
func (c *Collector) expected(line int, faulty bool) wire.Expected {
	name := c.lineTable.lines[line]
	if !c.doubts[name].vouches() || c.rechecks.holds(name) && len(c.rechecks[name].awaited) > 0 {
		return wire.Expected{}
	}
	e := c.known(line, faulty)
	if c.disputes.accused(name) { // It can speak only for a fault that it sees itself.
		e.Complete, e.Early, e.Baselines = faulty, true, slices.DeleteFunc(e.Baselines, func(b wire.Baseline) bool { return !b.Alerting })
	}
	return e
}

// known returns what the detector holds of a line. While a fault shows, the baselines of the other metrics are spare.
func (c *Collector) known(line int, faulty bool) wire.Expected {
	d, levels := c.doubts[c.detector.Lines()[line]], c.detector.Baselines(line)
	// A witness that has only just met the line may not have had a sample of its levels yet.
	unmet := d != nil && d.stage == witnessing && d.verdicts < detect.WarmUp && len(levels) == 0
	e := wire.Expected{Complete: true, Worked: c.detector.Worked(line), Failing: c.detector.Failing(line), Early: unmet || c.detector.Learning(line, longestPoll)}
	faulty = faulty || slices.ContainsFunc(levels, func(l detect.Baseline) bool { return l.Alerting })
	for _, level := range levels {
		b := toWire(level)
		if b.Spare = faulty && !level.Alerting; b.Valid() && (level.Alerting || !level.Fitful) {
			e.Baselines = append(e.Baselines, b)
		}
	}
	return e
}
