package collector

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkKeepReasons times what reasons cost in a window in which every line is down.
func BenchmarkKeepReasons(b *testing.B) {
	c := must.Get(New(Config{Uplink: uplink.Config{Logger: slog.New(slog.DiscardHandler)}, Window: window}))
	must.Do(c.adopt(assignment(0, names(0, 3500))))
	link, _ := c.detector.Metric("oper_status")
	first := c.schedule().At(time.Now())
	for w := first; w < first+5; w++ {
		for line := range c.lineTable.lines {
			c.detector.Observe(line, link, c.schedule().Start(w), float64(1+min(1, w-first)))
		}
		c.keep(w, c.dutyFor(w), c.detector.Seal(w), nil)
	}
	for b.Loop() {
		c.keepReasons()
	}
	if len(c.reasons.find(first+4, "L3499")) != 1 {
		b.Error("the last line has no reason")
	}
}
