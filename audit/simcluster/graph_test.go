package simcluster_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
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

// runGraphing runs a real collector, on all of whose lines the light is -19.4, until stop is called. That of line-7 falls in a window.
func runGraphing(t *testing.T, c *simcluster.Cluster, name string, onset int64, config collector.Config) (stop func()) {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	config.Uplink.Credentials, config.Uplink.Seeds, config.Uplink.Dial = home.Credentials, home.Addresses(), c.Network.Start(name).Dial
	config.Window, config.Poll = c.Schedule.Window, func(window int64, lines []string, d *detect.Detector) {
		id, _ := d.Metric("rx_power_dbm")
		for position, line := range lines {
			level := -19.4
			if line == "line-7" && window >= onset {
				level = -31.2
			}
			for second := range time.Duration(4) {
				d.Observe(position, id, c.Schedule.Start(window).Add(second*2*time.Second), level+0.01*float64(second%2))
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	edge := must.Get(collector.New(config))
	running.Go(func() { must.Do(edge.Run(ctx)) })
	return func() { cancel(); running.Wait() }
}

func TestAGraphOutlivesRestartsMovesAndTheLineItself(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 9, PerLine: 3, Lines: 12, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		began, data := time.Now(), t.TempDir()
		onset := c.Schedule.At(began.Add(10 * time.Minute).Truncate(time.Minute))
		runAll := func() (stops []func()) {
			for _, name := range c.CollectorNames() {
				stops = append(stops, runGraphing(t, c, name, onset, collector.Config{Data: data + "/" + name}))
			}
			return stops
		}
		stops := runAll()
		time.Sleep(time.Until(c.Schedule.Start(onset).Add(-95 * time.Second)))
		for _, stop := range stops {
			stop()
		}
		for _, stop := range runAll() {
			defer stop()
		}
		time.Sleep(4 * time.Minute)
		must.Get(c.Operator().Change(t.Context(), client.ChangeRequest{Rotate: true, Batch: 3, AcceptRisks: true}))
		time.Sleep(15 * time.Minute)
		if status := must.Get(c.Operator().Status(t.Context())); status.Epoch == 1 {
			t.Fatal("no seat has moved")
		}
		must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Retire: []string{"line-3"}, AcceptRisks: true}))
		retired := time.Now()
		time.Sleep(time.Minute)
		c.Aggregators[c.Leader()].PowerOff()
		time.Sleep(time.Minute)
		for line := range 12 {
			g := must.Get(c.Operator().Graph(t.Context(), fmt.Sprint("line-", line), ""))
			alerted := slices.ContainsFunc(g.Spells, func(s client.Spell) bool { return s.State == "alert" })
			if len(g.Series) != 1 || g.Answered != 3 || alerted != (line == 7) {
				t.Fatalf("the graph is %+v", g)
			}
			points := g.Series[0].Points
			if points[0].Start.After(began.Add(time.Minute)) || points[len(points)-1].End().Before(retired.Add(-time.Minute)) {
				t.Errorf("%s has points from %v to %v", g.Line, points[0].Start, points[len(points)-1].End())
			}
			for i, p := range points {
				want := -19.4
				if line == 7 && !p.Start.Before(c.Schedule.Start(onset)) {
					want = -31.2
				}
				if p.Value != (client.Range{Min: want, Max: want}) || i > 0 && !points[i-1].End().Equal(p.Start) {
					t.Fatalf("point %d of %s is %+v, want %v and no gap", i, g.Line, p, want)
				}
			}
			if last := points[len(points)-1]; last.HealthyFrom == nil || math.Abs(last.HealthyFrom.Min+21.4) > 0.5 {
				t.Errorf("%s is healthy from %v", g.Line, last.HealthyFrom)
			}
		}
	})
}

func TestLiarsNeitherBendAGraphNorHoldItUp(t *testing.T) {
	lengthy.Test(t)
	flat := func(value float64, points int, names ...string) (g wire.Graph) {
		for _, name := range names {
			g.Series = append(g.Series, wire.Series{Name: name, Points: slices.Repeat([]wire.Point{{Value: float32(value), Low: float32(value)}}, points)})
		}
		return g
	}
	const metric = "rx_power_dbm"
	lies := []func(points int) wire.Graph{
		func(n int) wire.Graph { return flat(math.NaN(), n, metric) },
		func(n int) wire.Graph { return flat(math.Inf(-1), n, metric) },
		func(n int) wire.Graph { return flat(math.MaxFloat32, n, "call this number", metric) },
		func(n int) wire.Graph { return flat(0, n, metric, metric, metric) },
		func(n int) wire.Graph { return flat(0, n-1, metric) },
		func(n int) wire.Graph { return flat(0, 100*n, metric) }, // It ends the link.
	}
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Mergers: 5, Collectors: 9, PerLine: 9, Lines: 12, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for seat, name := range c.CollectorNames() {
			var config collector.Config
			switch seat {
			case 0, 1:
				config.Uplink.Graph = func(line string, q wire.GraphQuery) wire.Graph { return lies[line[len(line)-1]-'0'](len(q.Spans())) }
			case 2: // It answers as 0.4.0 does.
			case 3:
				home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
				slow := func(int64, string) []wire.Reason { time.Sleep(3 * time.Second); return nil }
				go uplink.New(uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start(name).Dial, Why: slow}).Run(t.Context())
				continue
			default:
				config.Data = t.TempDir()
			}
			defer runGraphing(t, c, name, math.MaxInt64, config)()
		}
		time.Sleep(6 * time.Minute)
		for lie := range lies {
			asked := time.Now()
			g := must.Get(c.Operator().Graph(t.Context(), fmt.Sprint("line-", lie), ""))
			if took := time.Since(asked); len(g.Series) != 1 || len(g.Series[0].Points) < 5 || len(g.Series[0].Points) > 8 || took > 3*time.Second {
				t.Fatalf("lie %d gives %+v after %v", lie, g, took)
			}
			for _, p := range g.Series[0].Points {
				if p.Value != (client.Range{Min: -19.4, Max: -19.4}) || p.HealthyFrom != nil && (p.HealthyFrom.Min < -22 || p.HealthyFrom.Max > -21) {
					t.Errorf("lie %d gives %+v, healthy from %v", lie, p, p.HealthyFrom)
				}
			}
			time.Sleep(10 * time.Second)
		}
	})
}
