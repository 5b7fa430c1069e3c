package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/demo"
	simfleet "github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
)

type liveCommand struct {
	Window     time.Duration `default:"10s"`
	Windows    int           `default:"30"`
	Attack     liar.Attack   `default:"mixed"`
	StormEvery int           `help:"Fault every line in each Nth window."`
	Kill       demo.Kill     `default:"none" help:"'leader' kills it every ten windows."`
}

// Run times the incidents' events on a real cluster, and checks its suspects at the end.
func (c *liveCommand) Run(f *fleet) error {
	scratch, err := os.MkdirTemp("", "quorvet-lab-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	config := demo.Config{
		Scenario: scenario.Default(), Lines: f.Lines, Collectors: f.Collectors, PerLine: f.PerLine, Aggregators: 5, AggregatorCores: 2,
		Window: c.Window, Windows: c.Windows, Readers: 1, Kill: c.Kill, KillEvery: 10, Dir: filepath.Join(scratch, "cluster"), Progress: io.Discard,
		PerProcess: simfleet.MaxPerProcess,
	}
	config.Scenario.Seed, config.Scenario.Source, config.Scenario.Attack, config.Scenario.Liars = f.Seed, scenario.PValues, c.Attack, f.Liars
	config.Scenario.StormEvery, config.Scenario.StormShare = c.StormEvery, 1

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	o := observer{fleet: f, dir: config.Dir, schedule: wire.Schedule{Window: c.Window}, left: c.Windows, delays: map[int64]time.Duration{}}
	config.OnWindow = func(row score.Row) { o.see(ctx, row) }
	_, err = demo.Run(ctx, config)
	cancel()
	o.following.Wait()
	if err := errors.Join(err, o.err); err != nil {
		return err
	}
	if len(o.delays) == 0 {
		return errors.New("no window had events")
	}
	delays := slices.Sorted(maps.Values(o.delays))
	fmt.Printf("%d windows had events, readable after their close in: median %v, worst %v; the slowest window itself took %.0f ms\n",
		len(delays), delays[len(delays)/2], delays[len(delays)-1], o.slowest)
	for _, storm := range slices.Backward(o.storms) {
		if delay, had := o.delays[storm.Number]; had {
			fmt.Printf("a storm of %d alerts was committed in %d ms, and its first event read in %v\n", storm.AlertCount, storm.LatencyMS, delay)
		}
	}
	return nil
}

// observer is an operator at a running demo.
type observer struct {
	*fleet
	dir      string
	schedule wire.Schedule
	left     int // windows

	operator  *client.Client
	following sync.WaitGroup
	delays    map[int64]time.Duration // by window
	storms    []client.Summary
	slowest   float64 // window, in milliseconds
	err       error
}

func (o *observer) see(ctx context.Context, row score.Row) {
	o.slowest = max(o.slowest, row.LatencyMS)
	if o.operator == nil && o.err == nil {
		var access client.Config
		if access, o.err = cluster.Access(o.dir, principal.Operator); o.err == nil {
			o.operator, o.err = client.New(access)
		}
		if o.err == nil {
			o.following.Go(func() { o.follow(ctx, row.Window) })
		}
	}
	if o.left--; o.left == 0 && o.err == nil {
		o.err = errors.Join(o.findStorms(ctx), o.countSuspects(ctx))
	}
}

func (o *observer) follow(ctx context.Context, after int64) {
	for event, err := range o.operator.FollowEvents(ctx, 0) {
		if err == nil && event.Window > after {
			after = event.Window
			o.delays[after] = time.Since(o.schedule.Close(after)).Round(time.Millisecond)
		}
	}
}

func (o *observer) findStorms(ctx context.Context) error {
	for summary, err := range o.operator.Summaries(ctx, client.Period{}) {
		if err != nil {
			return err
		}
		if 2*summary.AlertCount > o.Lines {
			o.storms = append(o.storms, summary)
		}
	}
	return nil
}

func (o *observer) countSuspects(ctx context.Context) error {
	named, framed := 0, 0
	for suspect, err := range o.operator.Suspects(ctx) {
		if err != nil {
			return err
		}
		if id, _ := o.epoch.CollectorID(suspect.Collector); o.liars.Has(id) {
			named++
		} else {
			framed++
		}
	}
	fmt.Printf("named %d of %d liars, and %d honest collectors\n", named, o.liars.Count(), framed)
	return nil
}
