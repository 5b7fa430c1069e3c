// Command transport compares the ways that reports can reach an aggregator, and
// what each further owner of a committee costs. One real aggregator of two cores
// takes the share of a full-size fleet that each of five would: 2,400
// collectors for each owner, a tenth of them flooding.
//
//	go run ./lab/transport
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
)

type trial struct {
	transport string
	connect   func(collector) (sender, error)
	owners    int
}

func main() {
	windows := flag.Int("windows", 5, "windows to time in each trial")
	only := flag.String("transport", "", "run only the trials whose transport begins so, such as JSON")
	flag.Parse()
	if err := compare(context.Background(), *windows, *only); err != nil {
		log.Fatal(err)
	}
}

func compare(ctx context.Context, windows int, only string) error {
	fmt.Println("| transport | owners | close to commit, median (worst) | core-seconds a window | memory | refused: honest, floods |\n| --- | --- | --- | --- | --- | --- |")
	for _, t := range []trial{
		{"frames", frames, 3}, {"JSON, HTTP/1.1", overHTTP(false), 3}, {"JSON, HTTP/2", overHTTP(true), 3},
		{"frames", frames, 1}, {"frames", frames, 2}, {"frames", frames, 5},
	} {
		if !strings.HasPrefix(t.transport, only) {
			continue
		}
		if err := t.run(ctx, windows); err != nil {
			return fmt.Errorf("%s, %d owners: %w", t.transport, t.owners, err)
		}
	}
	return nil
}

func (t trial) run(ctx context.Context, windows int) error {
	committees := 571 * t.owners / 5
	c, err := cluster.Create(cluster.Config{Aggregators: 1, Cores: 2, Options: folder.Options{
		Inventory: topology.SyntheticInventory(3500 * committees), Collectors: placement.SyntheticCollectors(21 * committees), PerLine: 21,
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.StartAll(); err != nil {
		return err
	}
	if _, err := c.Ready(ctx); err != nil {
		return err
	}
	if _, err := c.Reader().Await(ctx, c.Schedule.At(time.Now())+1, time.Minute); err != nil {
		return err
	}
	senders, err := t.connectAll(c)
	defer func() {
		for _, s := range senders {
			if s.close != nil {
				s.close()
			}
		}
	}()
	if err != nil {
		return err
	}
	var latencies []int64
	var cpu time.Duration
	refused := new(refusals)
	for i := range windows + 2 { // The first two windows may wait behind ones that had no reports.
		if i == 2 {
			latencies, cpu, refused = nil, c.Usage().CPU, new(refusals)
		}
		latency, err := play(ctx, c, senders, refused)
		if err != nil {
			return err
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	usage := c.Usage()
	fmt.Printf("| %s | %d | %d ms (%d) | %.2f | %d MiB | %d, %d |\n", t.transport, t.owners, latencies[windows/2], latencies[windows-1],
		(usage.CPU-cpu).Seconds()/float64(windows), usage.PeakMemory>>20, refused.honest.Load(), refused.floods.Load())
	return nil
}

func (t trial) connectAll(c *cluster.Cluster) ([]sender, error) {
	home, err := folder.LoadAggregator(folder.AggregatorDir(c.Dir, 0))
	if err != nil {
		return nil, err
	}
	epoch, err := home.FirstEpoch()
	if err != nil {
		return nil, err
	}
	senders := make([]sender, len(epoch.Collectors))
	var group errgroup.Group
	group.SetLimit(32)
	for id := range senders {
		group.Go(func() error {
			own, err := folder.LoadCollector(folder.CollectorDir(c.Dir, epoch.Collectors[id].Name))
			if err == nil {
				senders[id], err = t.connect(collector{own, epoch, uint32(id)})
			}
			return err
		})
	}
	return senders, group.Wait()
}

// refusals counts the reports for which the aggregator was too busy.
type refusals struct{ honest, floods atomic.Int64 }

// play sends every report at a window's close, and returns the record's latency.
func play(ctx context.Context, c *cluster.Cluster, senders []sender, refused *refusals) (int64, error) {
	window := c.Schedule.At(time.Now().Add(3 * time.Second))
	var group errgroup.Group
	for id, s := range senders {
		send := s.prepare(window)
		group.Go(func() error {
			time.Sleep(time.Until(c.Schedule.Close(window)))
			switch err := send(); {
			case !errors.Is(err, errBusy):
				return err
			case floods(id):
				refused.floods.Add(1)
			default:
				refused.honest.Add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	record, err := c.Reader().Await(ctx, window, time.Minute)
	if err != nil {
		return 0, err
	}
	return record.LatencyMS, nil
}
