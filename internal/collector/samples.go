package collector

import (
	"fmt"
	"time"

	"github.com/quorvet/quorvet/internal/detect"
	"github.com/quorvet/quorvet/internal/feed"
)

// Ready reports whether the collector knows its lines.
func (c *Collector) Ready() bool { return c.currentRoster().assignment != nil }

// Take passes samples to the test. The collector must be Ready.
func (c *Collector) Take(samples []feed.Sample, local bool) {
	var counts [outcomeCount]uint64
	var first [outcomeCount]*feed.Sample

	c.mu.Lock()
	now := c.uplink.Now()
	c.skew = steadySkew(c.skew, measureSkew(now))
	for i := range samples {
		s := &samples[i]
		result := c.observe(s, clusterTime(s.Time, now, c.skew, local), now)
		if counts[result]++; first[result] == nil {
			first[result] = s
		}
	}
	c.mu.Unlock()

	for result, s := range first {
		if s != nil {
			c.account(outcome(result), counts[result], func() string { return describe(s, now) })
		}
	}
}

var detectorOutcomes = [...]outcome{
	detect.Taken: taken, detect.Delayed: delayed, detect.Late: late, detect.Early: early, detect.Invalid: malformed, detect.Full: overflow,
}

func (c *Collector) observe(s *feed.Sample, t, now time.Time) outcome {
	line, ok := c.roster.index[string(s.Line)]
	if !ok {
		return unassigned
	}
	metric, ok := c.metrics[string(s.Metric)]
	if !ok {
		name := string(s.Metric)
		if c.detector.Ignores(name) {
			return ignored
		}
		if metric, ok = c.detector.Metric(name); !ok {
			return excess
		}
		c.metrics[name] = metric
	}
	// A stamp in the future must not buy its series a long tenure.
	if !c.sources.admit(line, metric, s.Series, min(t.Unix(), now.Unix())) {
		return ambiguous
	}
	return detectorOutcomes[c.detector.Observe(line, metric, t, s.Value)]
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
