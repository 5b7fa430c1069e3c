package anchors_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Each region's config ignores the other's metric. A collector has only its present region's, so it drops every sample of its coming lines.
func TestRegionalConfigsStallNoChangeAcrossRegions(t *testing.T) {
	lengthy.Test(t)
	metrics := map[string]string{"north": "snr_margin_db", "south": "rx_power_dbm"}
	config := simcluster.Config{Aggregators: 1, LinesFile: []byte("line,region,node,port\n"), CollectorsFile: []byte("collector,region,reaches\n"), Log: io.Discard}
	for i := range 24 { // The new key is random, and leaves all in their regions once in 343,000 times.
		config.LinesFile = fmt.Appendf(config.LinesFile, "line-1%d,north,n%[1]d,p\nline-2%[1]d,south,s%[1]d,p\n", i)
		config.CollectorsFile = fmt.Appendf(config.CollectorsFile, "collector-%d,centre,north;south\n", i)
	}
	simcluster.Run(t, config, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, window: cluster.Schedule.At(time.Now())}
		defer c.stopAll()
		var failed atomic.Bool
		c.model = c.polled(func(line string, _ int64) map[string]float64 {
			fall := 0.0
			if failed.Load() && (line == "line-10" || line == "line-20") {
				fall = 12
			}
			if strings.HasPrefix(line, "line-1") {
				return map[string]float64{metrics["north"]: 20.5 - fall}
			}
			return map[string]float64{metrics["south"]: -10.5 - fall}
		})
		for region, metric := range metrics {
			must.Get(c.operator.SetMetricConfig(t.Context(), region, fmt.Sprintf("{metrics: {%s: {bad: low}}, others: {ignore: true}}", metric)))
		}
		for _, name := range c.CollectorNames() {
			c.start(name)
		}
		c.skip(2 * detect.WarmUp)
		c.expect(1, nil, nil, nil)
		failed.Store(true)
		c.skip(5)
		c.begin(client.ChangeRequest{Rotate: true, Batch: 8})
		for !must.Get(c.operator.Progress(t.Context())).Done {
			if alerts, _ := c.next(); !slices.Equal(alerts, []string{"line-10", "line-20"}) {
				t.Fatalf("%v alert", alerts)
			}
			if p := must.Get(c.operator.Progress(t.Context())); !p.ReadyAt.IsZero() && time.Since(p.ReadyAt) > 10*time.Minute {
				t.Fatalf("ten minutes after its warm-up, a step waits for %d collectors that are running and fed", p.WaitingFor.Count)
			}
		}
		c.expect(10, []string{"line-10", "line-20"}, nil, nil)
	})
}

// The liar has the first member asked while only that one is fed. It then has nothing new to say once the second has levels too.
func TestOneLiarCannotKeepAnchorsFromBeingStored(t *testing.T) {
	lengthy.Test(t)
	for name, stirs := range map[string]bool{"quiet": false, "stirring": true} {
		t.Run(name, func(t *testing.T) {
			onPlot(t, 3, 1, false, always(abstains), func(p *plot) {
				var fed atomic.Bool
				feed := p.model
				p.model = func(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
					if fed.Load() {
						feed(d, lines, window, random)
					}
				}
				p.restart(p.honest[1])
				if p.moved.Store(&lineset.Bitmap{}); stirs {
					p.moved.Store(&lineset.Bitmap{1<<plotLines - 1})
				}
				p.skip(50)
				p.moved.Store(&lineset.Bitmap{})
				fed.Store(true)
				p.skip(detect.WarmUp + 90)
				p.expect(1, nil, nil, nil)
				p.moved.Store(nil)
				p.restart(p.honest[0])
				p.skip(60)
				if _, blind := p.next(); len(blind) > 0 {
					p.t.Errorf("%v are blind", blind)
				}
			})
		})
	}
}
