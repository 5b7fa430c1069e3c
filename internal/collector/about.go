package collector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// newAboutPace bounds the news of blind lines, which would otherwise come with every report of a large fleet.
func newAboutPace() *rate.Limiter { return rate.NewLimiter(rate.Every(time.Minute), 10) }

// describeSelf keeps the cluster's list of collectors up to date.
func (c *Collector) describeSelf() {
	behind, sought := c.lateness(), c.sought()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.aboutPace.Tokens() >= 1 {
		if blind := c.blindReasons(behind, sought); blind != c.about.Blind && c.aboutPace.Allow() {
			c.about.Blind = blind
		}
	}
	c.about.Kafka = c.kafka.Load() != nil
	c.uplink.SetAbout(c.about)
}

// blindReasons returns the commonest in the last report. The caller holds the lock.
func (c *Collector) blindReasons(behind lateness, sought map[string]bool) (commonest [wire.MaxBlindReasons]wire.BlindReason) {
	if c.stats.noData == 0 || len(c.readings) == 0 {
		return commonest
	}
	last, counts := &c.readings[len(c.readings)-1], map[string]uint32{}
	for _, position := range last.report().NoData {
		name := last.duty.Lines[position]
		if line, stays := c.lineTable.index[name]; stays && !last.off[name] {
			counts[c.whyBlind(name, line, behind, sought)]++
		}
	}
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	for i, why := range reasons[:min(len(reasons), len(commonest))] {
		commonest[i] = wire.BlindReason{Lines: counts[why], Why: why}
	}
	return commonest
}

func (c *Collector) whyBlind(name string, line int, behind lateness, sought map[string]bool) string {
	switch withheld := c.memory.Why(name); {
	case c.lineTable.displaced[name]:
		return "its address was given to another line"
	case c.answeredByOthers(line):
		return "other lines have its address too"
	case behind.why(name) != "":
		return behind.why(name)
	case sought[name]:
		return whySought
	case withheld != "":
		return withheld
	}
	return c.detector.WhyBlind(line)
}
