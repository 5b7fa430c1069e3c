// Command cost measures what a whole collector costs: real processes of any builds, side by side, each with its own
// aggregator and poller. It needs Linux.
//
//	go run ./lab/cost ./quorvet-before ./quorvet-after
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/sim/child"
)

type options struct {
	Builds []string        `arg:"" type:"existingfile" help:"Programs to compare."`
	Polls  []time.Duration `default:"1s,10s,60s" help:"Times between polls. Each build gets a collector for each."`
	Lines  int             `default:"3500" help:"Lines of each collector. They have five metrics."`
	Warm   time.Duration   `default:"8m" help:"Time before the measuring. Until two minutes before its end, lines are polled in every window at least."`
	Length time.Duration   `default:"10m" help:"Time that is measured. Baselines are saved every five minutes."`
	Storm  time.Duration   `default:"1m" help:"Time for which every line then fails."`
	Port   int             `default:"7400" help:"First of the aggregators' ports."`
	Dir    string          `placeholder:"DIR" help:"Keep the clusters here. A later run goes on from them, so it needs little warming."`
	Seed   uint64          `default:"1" help:"Seed of the lines."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("cost"), kong.Description("Measures real, fed collectors."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed.FatalIfErrorf(o.run(ctx, os.Stdout))
}

func (o options) run(ctx context.Context, out io.Writer) (err error) {
	scratch := ""
	if o.Dir == "" {
		if scratch, err = os.MkdirTemp("", "cost"); err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		o.Dir = scratch
	}
	processes, err := child.NewGroup(scratch)
	if err != nil {
		return err
	}
	defer processes.Close()
	ctx, stop := processes.Supervise(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	var rigs []*rig
	for _, poll := range o.Polls {
		for place, build := range o.Builds {
			r := &rig{options: o, build: build, poll: poll, port: o.Port + len(rigs), dir: filepath.Join(o.Dir, fmt.Sprint(place, "-", poll))}
			rigs = append(rigs, r)
			group.Go(func() error { return r.run(ctx, processes) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "poll\tbuild\t"+heading)
	for _, r := range rigs {
		fmt.Fprintf(table, "%v\t%s\t%s\n", r.poll, filepath.Base(r.build), r.result())
	}
	return table.Flush()
}
