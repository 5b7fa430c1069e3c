//go:build integration

package simcluster_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

// margin is every line's sample in some second. Its mean differs from minute to minute, and from its last sample.
func margin(at time.Time) float64 {
	return 20 + float64(at.Unix()/60%3)/2 + float64(at.Unix()%10)/5
}

func startRealCollector(c *simcluster.Cluster, name, data string) (stop func()) {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	running := must.Get(collector.New(collector.Config{
		Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start(name).Dial},
		Window: c.Schedule.Window, Data: data,
		Poll: func(window int64, lines []string, d *detect.Detector) {
			metric, _ := d.Metric("snr_margin_db")
			for at := c.Schedule.Start(window); at.Before(c.Schedule.End(window)); at = at.Add(time.Second) {
				for position := range lines {
					d.Observe(position, metric, at, margin(at))
				}
			}
		},
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var done sync.WaitGroup
	done.Go(func() { _ = running.Run(ctx) })
	return func() { cancel(); done.Wait() }
}

// The collectors go on measuring through an outage, a change of one seat, a restart of one, and a retirement of another line.
func TestRealCollectorsGraphsHaveTheMeanOfEachMinuteThatWasMeasured(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: 6, Collectors: 4, PerLine: 3, Seed: seed, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				v, data, stops := &viewed{Cluster: c, t: t, op: c.Operator(), random: rand.New(rand.NewPCG(seed, 0))}, map[string]string{}, map[string]func(){}
				for _, name := range c.CollectorNames() {
					data[name] = t.TempDir()
					stops[name] = startRealCollector(c, name, data[name])
					defer func() { stops[name]() }()
				}
				began, members := time.Now(), committees(t, c)[0]
				var retired, returned time.Time
				acts := []func(){
					v.outage,
					func() {
						must.Get(v.op.Change(t.Context(), client.ChangeRequest{Remove: members[:1], AcceptRisks: true}))
					},
					func() {
						stops[members[1]]()
						stops[members[1]] = startRealCollector(c, members[1], data[members[1]])
					},
					func() {
						retired = c.Schedule.Start(must.Get(v.op.EditInventory(t.Context(), client.InventoryEdit{Retire: []string{"line-1"}, AcceptRisks: true})).FirstWindow)
						v.pass(25, 40)
						returned = time.Now()
						must.Get(v.op.EditInventory(t.Context(), client.InventoryEdit{Put: client.LinePuts{{Line: "line-1"}}}))
					},
				}
				for _, i := range v.random.Perm(len(acts)) {
					v.pass(30, 50)
					acts[i]()
				}
				v.pass(60, 60)
				wantGraph(t, must.Get(v.op.Graph(t.Context(), "line-0", "")), began, began)
				g := must.Get(v.op.Graph(t.Context(), "line-1", ""))
				wantGraph(t, g, retired, returned)
				if !slices.ContainsFunc(g.Spells, func(s client.Spell) bool {
					return s.State == "unwatched" && s.Start.Equal(retired) && s.End.After(returned)
				}) {
					t.Errorf("no spell marks the retirement: %+v", g.Spells)
				}
			})
		})
	}
}

// wantGraph wants no point inside a gap, and the true mean for each whole minute since the graph's first.
func wantGraph(t *testing.T, g client.Graph, gapFrom, gapTo time.Time) {
	points := g.Series[0].Points
	if first := points[0].Start; first.After(gapFrom.Add(time.Minute)) {
		t.Errorf("%s begins at %v", g.Line, first)
	}
	for start := points[0].End(); start.Before(g.To.Add(-2 * time.Minute)); start = start.Add(time.Minute) {
		at, mean := slices.IndexFunc(points, func(p client.GraphPoint) bool { return p.Start.Equal(start) }), 0.0
		for second := range time.Duration(60) {
			mean += margin(start.Add(second*time.Second)) / 60
		}
		switch end := start.Add(time.Minute); {
		case start.After(gapFrom) && end.Before(gapTo) && at >= 0:
			t.Errorf("%s has a point at %v, when it was retired", g.Line, start)
		case !end.Before(gapFrom) && start.Before(gapTo.Add(30*time.Second)):
		case at < 0:
			t.Errorf("%s has no point at %v", g.Line, start)
		case math.Abs(points[at].Value.Min-mean) > 0.15 || math.Abs(points[at].Value.Max-mean) > 0.15:
			t.Errorf("%s has %+v at %v, where the mean is %.2f", g.Line, points[at].Value, start, mean)
		}
	}
}
