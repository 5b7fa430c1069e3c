package anchors_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Each region's config ignores the other's metric. A collector has only its present region's, so it drops every sample of its coming lines.
func TestKnownIssueRegionalConfigsStallAChangeAcrossRegions(t *testing.T) {
	metrics := map[string]string{"north": "snr_margin_db", "south": "rx_power_dbm"}
	config := simcluster.Config{Aggregators: 1, LinesFile: []byte("line,region,node,port\n"), CollectorsFile: []byte("collector,region,reaches\n"), Log: io.Discard}
	for i := range 24 { // The new key is random, and leaves all in their regions once in 343,000 times.
		config.LinesFile = fmt.Appendf(config.LinesFile, "line-1%d,north,n%[1]d,p\nline-2%[1]d,south,s%[1]d,p\n", i)
		config.CollectorsFile = fmt.Appendf(config.CollectorsFile, "collector-%d,centre,north;south\n", i)
	}
	simcluster.Run(t, config, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, window: cluster.Schedule.At(time.Now())}
		defer c.stopAll()
		c.model = c.polled(func(line string, _ int64) map[string]float64 {
			if strings.HasPrefix(line, "line-1") {
				return map[string]float64{metrics["north"]: 20.5}
			}
			return map[string]float64{metrics["south"]: -20.5}
		})
		for region, metric := range metrics {
			must.Get(c.operator.SetMetricConfig(t.Context(), region, fmt.Sprintf("{metrics: {%s: {bad: low}}, others: {ignore: true}}", metric)))
		}
		for _, name := range c.CollectorNames() {
			c.start(name)
		}
		c.skip(2 * detect.WarmUp)
		c.expect(1, nil, nil, nil)
		c.begin(client.ChangeRequest{Rotate: true, Batch: 8})
		var progress client.ChangeProgress
		for stalled := false; !stalled && !progress.Done; {
			c.skip(10)
			progress = must.Get(c.operator.Progress(t.Context()))
			stalled = !progress.ReadyAt.IsZero() && time.Since(progress.ReadyAt) > 10*time.Minute
		}
		knownbug.Shows(t, progress.WaitingFor.Count > 0, "ten minutes after its warm-up, a step waits for %d collectors that are running and fed", progress.WaitingFor.Count)
	})
}

// The liar has the first member asked while only that one is fed. It then has nothing new to say once the second has levels too.
func TestKnownIssueOneLiarKeepsAnchorsFromBeingStored(t *testing.T) {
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
				if _, blind := p.next(); stirs {
					knownbug.Shows(p.t, len(blind) > 0, "a disk that is lost 15 minutes after the warm-up leaves %d lines blind", len(blind))
				} else if len(blind) > 0 {
					p.t.Errorf("%v are blind", blind)
				}
			})
		})
	}
}
