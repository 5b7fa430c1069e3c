package collector

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// levels gives some metrics' values in one poll of a line.
type levels map[string]float64

// feedLevels polls each line once a window, and returns the reports. L3 has odd, and the others healthy.
func (b *bench) feedLevels(windows int, healthy, odd levels) []wire.Report {
	return b.feedModel(windows, func(line string, _ int64) levels {
		if line == "L3" {
			return odd
		}
		return healthy
	})
}

// feedModel is feedLevels for values that change. Those that are not whole numbers get some noise.
func (b *bench) feedModel(windows int, model func(line string, window int64) levels) []wire.Report {
	from := len(b.sent())
	for range windows {
		var rows strings.Builder
		for _, line := range b.currentLineTable().lines {
			noise := 0.02 * b.random.NormFloat64()
			for metric, value := range model(line, b.schedule().At(b.now())) {
				if value != float64(int64(value)) {
					value += noise
				}
				fmt.Fprintf(&rows, "%s,line=%s value=%f\n", metric, line, value)
			}
		}
		b.write("%s", rows.String())
		time.Sleep(window)
	}
	return b.sent()[from:]
}

type rules = map[string]detect.MetricConfig

// newBenchOn starts a collector on twenty lines, of which the cluster knows no fault.
func newBenchOn(t *testing.T, data string, config rules) *bench {
	b := newBenchWith(t, data, assignment(0, names(0, 20)), config)
	b.tell(troubleOf(nil, nil))
	return b
}

// heirOf starts a collector that meets L3 while it is faulty, and is handed what another offers.
func heirOf(t *testing.T, old *bench, config rules) *bench {
	offered := old.offered(3)
	old.stop()
	b := newBenchOn(t, "", config)
	b.tell(troubleOf(l3, nil))
	b.answering(offered...)
	return b
}

// newBenchKeeping starts a collector whose cluster has the same anchors for every line.
func newBenchKeeping(t *testing.T, data string, anchors ...anchor.Anchor) *bench {
	b := newBenchOn(t, data, nil)
	b.keeping(anchors...)
	return b
}
