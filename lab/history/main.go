// Command history measures real aggregators on a long history that ends in an
// outage: storage, catch-up, start, reads, memory and verify.
//
//	CGO_ENABLED=0 go run ./lab/history
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/clock"
)

func main() {
	var p past
	flag.Int64Var(&p.windows, "windows", 3_153_600, "windows of history")
	flag.IntVar(&p.alerts, "alerts", 100, "alerts in an average window")
	flag.DurationVar(&p.outage, "outage", 7*24*time.Hour, "time since the last of them")
	flag.Parse()
	if err := run(context.Background(), p); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, p past) error {
	c, err := cluster.Create(cluster.Config{Cores: 2, Options: folder.Options{
		Inventory: topology.SyntheticInventory(2_000_000), Collectors: placement.SyntheticCollectors(12_000),
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	first, alerts, err := p.write(ctx, c, c.Dir)
	if err != nil {
		return err
	}
	fmt.Printf("%d windows, %d alerts\n", p.windows, alerts)
	report("restored from a backup", dataDir(c, 0), alerts)

	ready := func() error {
		_, err := c.Ready(ctx)
		return err
	}
	return errors.Join(
		timed("four empty replicas fetch the history", c.StartAll, ready),
		timed("the outage is deferred", func() error { return catchUp(ctx, c) }),
		timed("a report, while spells are being made", reportOn(c, first, "region")),
		timed("one replica restarts", func() error { return c.Restart(3) }, ready),
		timed("an emptied replica catches up", func() error {
			c.Aggregator(4).Kill()
			return errors.Join(os.RemoveAll(dataDir(c, 4)), c.Start(4))
		}, ready),
		readAtRandom(ctx, c.Reader().Pin(c.Addresses()[3]), first, p.windows),
		timed("verify", func() error {
			verify := c.Command("verify", c.Dir)
			verify.Stdout, verify.Stderr = os.Stdout, os.Stderr
			return verify.Run()
		}),
		clock.Sleep(ctx, time.Duration(min(p.windows, 30*8640))*time.Millisecond), // The leader has then made the spells.
		timed("a report by region", reportOn(c, first, "region")),
		timed("a report by line", reportOn(c, first, "line")),
		func() error {
			_, err := fmt.Printf("most memory held by an aggregator: %d MiB\n", c.Usage().PeakMemory>>20)
			return err
		}(),
	)
}

// reportOn returns the step that reports on the first 30 days.
func reportOn(c *cluster.Cluster, first int64, by string) func() error {
	from := c.Schedule.Start(first)
	return c.Command("report", c.Dir, "--from", from.Format(time.RFC3339), "--to", from.AddDate(0, 0, 30).Format(time.RFC3339), "--by", by, "--csv").Run
}

func timed(what string, steps ...func() error) error {
	began := time.Now()
	for _, step := range steps {
		if err := step(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
	fmt.Printf("%s: %.1f s\n", what, time.Since(began).Seconds())
	return nil
}

// catchUp waits for the windows that had closed when it was called. No collector
// runs, so the last of them wait out the cutoff.
func catchUp(ctx context.Context, c *cluster.Cluster) error {
	for goal := c.Schedule.LastClosed(time.Now()); ; {
		if latest, err := c.Reader().Latest(ctx); err == nil && latest.Number >= goal {
			return nil
		}
		if err := clock.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

func readAtRandom(ctx context.Context, reader *client.Client, first, windows int64) error {
	took := make([]time.Duration, 2000)
	for i := range took {
		began := time.Now()
		if _, err := reader.Window(ctx, first+rand.Int64N(windows)); err != nil {
			return err
		}
		took[i] = time.Since(began).Round(10 * time.Microsecond)
	}
	slices.Sort(took)
	fmt.Printf("2,000 reads at random: p50 %v, p99 %v, worst %v\n", took[1000], took[1980], took[1999])
	return nil
}

func dataDir(c *cluster.Cluster, index int) string {
	return filepath.Join(folder.AggregatorDir(c.Dir, index), "data")
}

func report(how, dir string, alerts int) {
	size := diskUse(dir)
	fmt.Printf("%s: %d MB on disk, %.2f bytes an alert\n", how, size/1e6, float64(size)/float64(alerts))
}

func diskUse(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size
}
