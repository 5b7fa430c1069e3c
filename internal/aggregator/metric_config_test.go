package aggregator_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// startWhole runs a whole collector, whose feed gives each line a level.
func startWhole(t *testing.T, c *simcluster.Cluster, name string, local bool, level func(line string) float64) (stop func()) {
	dir := folder.CollectorDir(c.Dir, name)
	own := must.Get(folder.LoadCollector(dir))
	running := must.Get(collector.New(collector.Config{
		Uplink: uplink.Config{Credentials: own.Credentials, Seeds: own.Addresses(), Dial: c.Network.Start(name).Dial},
		Window: c.Schedule.Window, Data: filepath.Join(dir, "data"), LocalTest: local,
		Poll: func(window int64, lines []string, d *detect.Detector) {
			if metric, tested := d.Metric("level"); tested {
				for line, name := range lines {
					d.Observe(line, metric, c.Schedule.Start(window), level(name)+float64(window%3)/10)
				}
			}
		},
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var ended sync.WaitGroup
	ended.Go(func() { must.Do(running.Run(ctx)) })
	return func() { cancel(); ended.Wait() }
}

// twoRegions has three collectors and ten lines in each of east and west.
func twoRegions() simcluster.Config {
	config := simcluster.Config{Aggregators: 3, Mergers: 2, LinesFile: []byte("line,region\n"), CollectorsFile: []byte("collector,region\n"), Log: io.Discard}
	for _, region := range []string{"east", "west"} {
		for i := range 10 {
			if config.LinesFile = fmt.Appendf(config.LinesFile, "%s-line-%d,%[1]s\n", region, i); i < 3 {
				config.CollectorsFile = fmt.Appendf(config.CollectorsFile, "%s-%d,%[1]s\n", region, i)
			}
		}
	}
	return config
}

func TestAMetricConfigReachesTheFleetAndOutlastsRestartsAndARestore(t *testing.T) {
	lengthy.Test(t)
	checkMetricConfigs(t, twoRegions())
}

// On so quick a network, a collector's old and new words about itself reach its aggregators in the same millisecond.
func TestTheFleetsListHasEachNewConfigOnAVeryQuickNetwork(t *testing.T) {
	lengthy.Test(t)
	config := twoRegions()
	config.Network.RoundTrip = 200 * time.Microsecond
	checkMetricConfigs(t, config)
}

func checkMetricConfigs(t *testing.T, config simcluster.Config) {
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		var faulty atomic.Bool
		startAll := func() (stop func()) {
			var stops []func()
			for _, name := range c.CollectorNames() {
				stops = append(stops, startWhole(t, c, name, name == "east-0", func(line string) float64 {
					if strings.HasSuffix(line, "line-1") || faulty.Load() && line == "east-line-2" {
						return 5
					}
					return 30
				}))
			}
			return func() {
				for _, stop := range stops {
					stop()
				}
			}
		}
		stopAll, operator, ctx := startAll(), c.Operator(), t.Context()
		defer func() { stopAll() }()
		// expect takes the configs of the east and the west, and the lines that alert.
		expect := func(east, west string, alerting ...string) {
			t.Helper()
			time.Sleep(100 * time.Second)
			for _, one := range must.Get(operator.Fleet(ctx, client.FleetQuery{})).Items {
				want := wire.ConfigID(map[string]string{"east": east, "west": west}[one.Region])
				if one.Name == "east-0" {
					want = wire.LocalConfig
				}
				if one.Config != want || one.States[0] != "ok" {
					t.Fatalf("%+v should be well, with config %s", one, want)
				}
			}
			var lines []string
			for _, alert := range must.Get(operator.Latest(ctx)).Alerts {
				lines = append(lines, alert.Line)
			}
			if slices.Sort(lines); !slices.Equal(lines, alerting) {
				t.Fatalf("the alerts are %v, and not %v", lines, alerting)
			}
		}
		time.Sleep(4 * time.Minute)
		faulty.Store(true)
		expect("", "", "east-line-2")
		began := must.Get(operator.Latest(ctx)).Number

		// Only a limit can find a line that has always been bad.
		const common, strict = "metrics: {level: {bad: low, tolerance: 3}}", "metrics: {level: {bad: low, limit: 10}}"
		must.Get(operator.SetMetricConfig(ctx, "", common))
		expect(common, common, "east-line-2")
		must.Get(operator.SetMetricConfig(ctx, "west", strict))
		expect(common, strict, "east-line-2", "west-line-1")
		for number := must.Get(operator.Latest(ctx)).Number; number > began; number-- {
			if w := must.Get(operator.Window(ctx, number)); !slices.ContainsFunc(w.Alerts, func(a client.Alert) bool { return a.Line == "east-line-2" }) || len(w.Alerts) > 2 {
				t.Errorf("window %d after the change has %v", number-began, w.Alerts)
			}
		}
		if acts := actsOf(t, c); len(acts) != 2 || acts[0] != "changed by operator: set the metric config of region west to "+wire.ConfigID(strict) {
			t.Errorf("the acts are %q", acts)
		}

		var backup bytes.Buffer
		must.Get(operator.Backup(ctx, &backup, false))
		must.Get(operator.SetMetricConfig(ctx, "west", ""))
		must.Get(operator.SetMetricConfig(ctx, "", ""))
		expect("", "", "east-line-2")

		stopAll()
		for _, a := range c.Aggregators[:3] {
			a.Kill()
			must.Do(a.Restore(backup.Bytes()))
		}
		stopAll = startAll()
		time.Sleep(30 * time.Second)
		start(c.Aggregators[:3])
		time.Sleep(time.Minute)
		expect(common, strict, "east-line-2", "west-line-1")
	})
}
