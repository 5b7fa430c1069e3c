package anchors_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A history is a line's level before and after some moment.
type history struct{ before, after float64 }

// A world has the lines' true history, and one member of three that acts on another.
type world struct {
	truth, lie history
	liar       int
}

// seenBy returns the levels that a member acts on. The third has none from before, since it has lost its disk.
func (w world) seenBy(member int) history {
	seen := w.truth
	if member == w.liar {
		seen = w.lie
	}
	if member == 2 {
		seen.before = 0
	}
	return seen
}

// In one world the lines are well, and a liar acts as if they had fallen. In the other they have fallen, and a liar acts as if they were well.
// Every member then sends the same reports and offers the same anchors in both. To pass the lines would hide a fault, and to alert would be false.
func TestLimitOneLiarKeepsLinesWithNoAnchorsBlind(t *testing.T) {
	lengthy.Test(t)
	steady, fallen := history{20, 20}, history{32, 20}
	worlds := map[string]world{"healthy": {truth: steady, lie: fallen, liar: 1}, "faulty": {truth: fallen, lie: steady, liar: 0}}
	for member := range 3 {
		if worlds["healthy"].seenBy(member) != worlds["faulty"].seenBy(member) {
			t.Fatalf("member %d can tell the worlds apart", member)
		}
	}
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: plotLines, Collectors: 3, PerLine: 3, Log: io.Discard}, func(t *testing.T, cluster *simcluster.Cluster) {
				c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, window: cluster.Schedule.At(time.Now())}
				defer c.stopAll()
				moment := c.window + 2*detect.WarmUp
				start := func(member int) {
					c.model = c.levelsOf(w.seenBy(member), moment)
					c.start(c.CollectorNames()[member])
				}
				start(0)
				start(1)
				c.skip(2*detect.WarmUp + 2)
				start(2)
				for range 3 * detect.WarmUp {
					if alerts, blind := c.next(); len(alerts) > 0 || !slices.Equal(slices.Sorted(slices.Values(blind)), slices.Sorted(slices.Values(lineNames(0, plotLines)))) {
						t.Fatalf("%v alert, and %v are blind", alerts, blind)
					}
				}
			})
		})
	}
}

func (c *carrier) levelsOf(h history, moment int64) func(*detect.Detector, []string, int64, *rand.Rand) {
	return func(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
		level := h.after
		if window < moment {
			level = h.before
		}
		metric, _ := d.Metric("snr_margin_db")
		for position := range lines {
			for second := range time.Duration(10) {
				d.Observe(position, metric, c.Schedule.Start(window).Add(second*time.Second), level+0.2*random.NormFloat64())
			}
		}
	}
}
