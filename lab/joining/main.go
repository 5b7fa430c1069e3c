// Command joining times the windows of five real aggregators while a whole fleet joins, and then while it renews.
//
// Windows need reports, so the fleet starts from init's folders. Each collector then joins in its
// folder, which also ends its old key and its links: more work than a join from an empty folder.
//
//	go run ./lab/joining
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

var (
	collectors = flag.Int("collectors", 12_000, "the size of the fleet")
	lines      = flag.Int("lines", 2_000_000, "the number of lines")
	atOnce     = flag.Int("at-once", 200, "how many collectors join or renew at a time")
)

func main() {
	flag.Parse()
	fleet := placement.SyntheticCollectors(*collectors)
	c := must.Get(cluster.Create(cluster.Config{Cores: 2, Options: folder.Options{Inventory: topology.SyntheticInventory(*lines), Collectors: fleet}}))
	defer c.Close()
	ctx, stop := c.Supervise(context.Background())
	defer stop()
	must.Do(c.StartAll())
	must.Get(c.Ready(ctx))
	command := c.Command("fleet", c.Dir, "--source=p-values", "--liars=0", "--by-committee")
	output := must.Get(command.StdoutPipe())
	must.Get(c.Launch("fleet", command))
	log.Print(must.Get(bufio.NewReader(output).ReadString('\n')))

	var names []string
	for _, collector := range fleet {
		names = append(names, collector.Name)
	}
	tokens := must.Get(must.Get(folder.LoadOperator(c.Dir)).JoinTokens(time.Hour, names...))
	all := func(do func(int, join.Client) error) {
		var group errgroup.Group
		group.SetLimit(*atOnce)
		for i, name := range names {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 100+byte(i>>16), byte(i>>8), byte(i))}}
			group.Go(func() error {
				return do(i, join.Client{Dir: folder.CollectorDir(c.Dir, name), Logger: slog.New(slog.DiscardHandler), Dial: dialer.DialContext})
			})
		}
		must.Do(group.Wait())
	}
	fmt.Println("| the fleet | took | each window, ms | most blind lines | most degraded lines |\n| --- | --- | --- | --- | --- |")
	measure(ctx, c, "reports", func() {})
	measure(ctx, c, "joins", func() { all(func(i int, m join.Client) error { return m.Join(ctx, tokens[i]) }) })
	measure(ctx, c, "renews", func() { all(func(_ int, m join.Client) error { return m.Renew(ctx) }) })
}

// measure begins some work two seconds before a close. It prints the windows that close during it, and two more.
func measure(ctx context.Context, c *cluster.Cluster, name string, work func()) {
	first := c.Schedule.At(time.Now().Add(2 * time.Second))
	time.Sleep(time.Until(c.Schedule.Close(first)) - 2*time.Second)
	began := time.Now()
	work()
	took, last := time.Since(began), c.Schedule.At(time.Now())+1
	var latencies []int64
	var blind, degraded int
	for window := first; window <= last; window++ {
		w := must.Get(c.Reader().Await(ctx, window, time.Minute))
		latencies, blind, degraded = append(latencies, w.LatencyMS), max(blind, w.BlindLines), max(degraded, w.DegradedLines)
	}
	fmt.Printf("| %s | %.0f s | %v | %d | %d |\n", name, took.Seconds(), latencies, blind, degraded)
}
