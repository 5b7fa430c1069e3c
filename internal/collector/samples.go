package collector

import (
	"fmt"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
)

// Ready reports whether the collector knows its lines, and will test or save the samples that it has taken.
func (c *Collector) Ready() bool { return c.currentLineTable().assignment != nil && !c.stopped.Load() }

// Take passes samples to the test. The collector must know its lines.
func (c *Collector) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	var counts [outcomeCount]int
	var first [outcomeCount]*feed.Sample

	c.mu.Lock()
	now, uptime := c.now(), c.uptime()
	skew := c.skew.follow(measureSkew(now), stepsSince(c.started))
	for i := range samples {
		s := &samples[i]
		result := c.observe(s, clusterTime(s.Time, now, skew, local), uptime)
		if counts[result]++; first[result] == nil {
			first[result] = s
		}
	}
	c.mu.Unlock()

	for i, s := range first {
		if s == nil {
			continue
		}
		result := outcome(i)
		c.account(result, uint64(counts[i]), func() string { return describe(s, now) })
		switch result {
		case unassigned, ambiguous, excess:
			receipt.Unwanted += counts[i]
		case late, early, malformed, overflow:
			if receipt.Lost == 0 {
				receipt.Why = fmt.Sprintf("%s (%s: %s)", describe(s, now), outcomes[i].name, outcomes[i].why)
			}
			receipt.Lost += counts[i]
		}
	}
}

// uptime is never 0.
func (c *Collector) uptime() time.Duration { return time.Since(c.started) + 1 }

var detectorOutcomes = [...]outcome{
	detect.Taken: taken, detect.Delayed: delayed, detect.Late: late, detect.Early: early, detect.Invalid: malformed, detect.Full: overflow,
}

func (c *Collector) observe(s *feed.Sample, t time.Time, uptime time.Duration) outcome {
	if generation := c.generation + c.detector.Selections(); s.Slot.Generation != generation {
		if result := c.locate(s.Series, generation); result != taken {
			return result
		}
	}
	line, metric, sample := int(s.Slot.Line), detect.MetricID(s.Slot.Metric), seriesSample{s.Series, t, s.Value}
	if s.Slot.OtherState && !c.standsForUp(sample, line, metric, uptime) {
		return ignored
	}
	right, probe := noClaim, c.detector.IsProbe(metric)
	if probe && s.Probe != s.Source && c.detector.Fails(metric, s.Value) { // Of two samples with one time, only one would count.
		t = t.Add(time.Millisecond)
	}
	if s.Slot.Stray {
		metric, right = c.placeStray(sample, line, metric, uptime)
	} else if c.sources.of(metric).inUse[line].sends(sample, probe) {
		right = inUse
	} else if first := &c.sources.of(metric).inUse[line]; first.yields(sample) && !c.detector.Selected(line, metric) {
		*first, right = source{saved: first.saved}, inUse
		c.detector.DropWaiting(line, metric)
	} else if !first.contested() && s.Part != first.Part && renumbered(s.Labels, first.Labels) {
		right = named
	}
	if s.Value == 0 && (right != inUse || c.detector.Ranked(metric)) {
		c.detector.NoteZero(line, metric, t)
	}
	if right == noClaim && c.sources.of(metric).inUse[line].awaitsHeir(sample, uptime) && c.detector.Admits(line, metric, s.Value, s.Past.Mean, sample.moved()) {
		right = admitted
	}
	if right != inUse {
		result, apart := c.sources.of(metric).hold(line, metric, sample, right, c.detector.Alerting(line, metric), uptime)
		if apart {
			metric, apart = c.split(s.Series, line, metric)
		}
		if !apart {
			if result == ambiguous {
				c.detector.NoteUntested(line, metric, t)
			}
			return result
		}
	}
	result := detectorOutcomes[c.detector.Observe(line, metric, t, s.Value)]
	if result == taken || result == delayed {
		c.sources.of(metric).hear(line, sample, uptime)
	}
	return result
}

// locate fills in a series' slot, or says why it has none.
func (c *Collector) locate(s *feed.Series, generation int32) outcome {
	line, ok := c.lineTable.index[s.Line]
	if !ok {
		return unassigned
	}
	c.detector.NoteLabels(s.Metric, int(s.OfLabels))
	if c.detector.Ignores(s.Metric) {
		return ignored
	}
	metric, ok := c.detector.Metric(s.Metric)
	if !ok {
		return excess
	}
	metric, stray := c.route(s, line, metric)
	s.Slot = feed.Slot{Generation: generation, Line: int32(line), Metric: int32(metric), Stray: stray}
	s.Slot.OtherState = c.detector.IsLink(metric) && feed.NamesOtherState(s.Metric, s.Labels)
	return taken
}

// Drop accounts for samples that a parser passed over.
func (c *Collector) Drop(problem feed.Problem, n int, detail string) {
	result := [...]outcome{feed.Malformed: malformed, feed.Unnamed: unnamed, feed.Ignored: ignored}[problem]
	c.account(result, uint64(n), func() string { return detail })
}

func describe(s *feed.Sample, now time.Time) string {
	text := fmt.Sprintf("line %.80q, metric %.80q, value %v", s.Line, s.Metric, s.Value)
	if !s.Time.IsZero() {
		text += fmt.Sprintf(", stamped %s, %v old", s.Time.UTC().Format(time.RFC3339), now.Sub(s.Time).Round(time.Millisecond))
	}
	return text
}
