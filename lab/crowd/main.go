// Command crowd starts a whole fleet at once against a running cluster, then
// restarts every aggregator, and prints how links and verdicts come back. The
// defaults give each aggregator the 18,000 connections that it has among 20 with
// 120,000 collectors.
//
//	go run ./lab/crowd
//	go run ./lab/crowd --aggregators 20 --cores 1 --collectors 24000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/fleet"
	"github.com/quorvet/quorvet/internal/sim/scenario"
)

// linesEach is the lines for each collector, as at full size.
const linesEach = 167

func main() {
	var config cluster.Config
	flag.StringVar(&config.Binary, "binary", "", "the quorvet program (default: build it)")
	flag.StringVar(&config.Dir, "dir", "", "keep the cluster and its logs here")
	flag.IntVar(&config.Aggregators, "aggregators", 3, "aggregators")
	flag.IntVar(&config.Cores, "cores", 2, "cores of each aggregator")
	collectors := flag.Int("collectors", 18_000, "collectors")
	outage := flag.Duration("outage", 20*time.Second, "how long the aggregators stay down")
	watch := flag.Duration("watch", time.Minute, "how long to watch the start, and the return")
	flag.Parse()
	config.Options = folder.Options{
		Inventory: topology.SyntheticInventory(*collectors * linesEach), Collectors: placement.SyntheticCollectors(*collectors), Window: 10 * time.Second,
	}
	if err := run(config, *collectors, *outage, *watch); err != nil {
		log.Fatal(err)
	}
}

func run(config cluster.Config, collectors int, outage, watch time.Duration) error {
	c, err := cluster.Create(config)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, stop := c.Supervise(context.Background())
	defer stop()
	if err := c.StartAll(); err != nil {
		return err
	}
	if _, err := c.Ready(ctx); err != nil {
		return err
	}
	hosted := fleet.Config{Dir: c.Dir, Scenario: scenario.Default(), Span: fleet.Span{End: collectors}}
	hosted.Scenario.Source = scenario.PValues
	go fleet.Spawn(ctx, c, hosted, fleet.MaxPerProcess) //nolint:errcheck // A fleet that exits ends ctx.

	fmt.Printf("The fleet starts, and wants %d links.\n", collectors*min(wire.Owners, config.Aggregators))
	first := c.Schedule.At(time.Now())
	follow(ctx, c, watch)
	for _, member := range c.Aggregators {
		c.Aggregator(member.Index).Kill()
	}
	time.Sleep(outage)
	fmt.Printf("The aggregators return after %v, in window %d.\n", outage, c.Schedule.At(time.Now()))
	if err := c.StartAll(); err != nil {
		return err
	}
	follow(ctx, c, watch)
	printWindows(ctx, c, first)
	fmt.Printf("Most memory in one aggregator: %d MiB.\n", c.Usage().PeakMemory>>20)
	return context.Cause(ctx)
}

// follow prints the links and the aggregators' CPU time whenever the links have changed.
func follow(ctx context.Context, c *cluster.Cluster, watch time.Duration) {
	began, used, before := time.Now(), c.Usage().CPU, -1
	for ; time.Since(began) < watch && ctx.Err() == nil; time.Sleep(2 * time.Second) {
		asking, cancel := context.WithTimeout(ctx, 5*time.Second)
		status, err := c.Reader().Status(asking)
		cancel()
		links := 0
		for _, aggregator := range status.Aggregators {
			links += aggregator.Links
		}
		if err == nil && links != before {
			before = links
			fmt.Printf("%5.0f s %7d links %6.1f core-seconds, term %d\n", time.Since(began).Seconds(), links, (c.Usage().CPU - used).Seconds(), status.Term)
		}
	}
}

func printWindows(ctx context.Context, c *cluster.Cluster, first int64) {
	ctx, cancel := context.WithTimeout(ctx, wire.Deadline)
	defer cancel()
	for number := first; number < c.Schedule.LastClosed(time.Now()); number++ {
		if w, err := c.Reader().Window(ctx, number); err == nil {
			fmt.Printf("window %d %-9s %6d ms %8d blind %8d degraded\n", number, w.Status, w.LatencyMS, w.BlindLines, w.DegradedLines)
		}
	}
}
