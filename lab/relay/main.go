// Command relay measures what a real relay costs and adds, and what a collector saves behind one.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

type options struct {
	Lines      int           `default:"100000" help:"The relay's lines, of three series each."`
	Load       int           `default:"3500" help:"The lines of a committee."`
	Poll       time.Duration `default:"10s" help:"How often each node is polled."`
	Batch      int           `default:"10000" help:"The most samples in a write."`
	Mixed      bool          `help:"Give each write lines of every node, as a poller of single lines would."`
	For        time.Duration `default:"60s" help:"How long to measure, after three polls."`
	Stalled    int           `help:"Members of each committee that stop reading."`
	Collectors bool          `help:"Instead, compare two real collectors: one behind a relay, and one that is written to."`
	Binary     string        `help:"The program. By default it is built."`
}

func main() {
	var o options
	kong.Parse(&o, kong.Description("Measure a relay, with Prometheus remote write."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if o.Collectors {
		compareCollectors(ctx, o)
	} else {
		measureRelay(ctx, o)
	}
}

// A rig is a real aggregator and a real relay.
type rig struct {
	*cluster.Cluster
	relay *child.Process
	// feed is where the relay takes writes.
	feed string
}

func newRig(ctx context.Context, o options, nodes []node, collectors, perLine, relayed int) *rig {
	var inventory strings.Builder
	inventory.WriteString("line,node,port\n")
	for _, n := range nodes {
		for i, line := range n.lines {
			fmt.Fprintf(&inventory, "%s,%s,%d\n", line, n.name, i/32)
		}
	}
	r := &rig{Cluster: must.Get(cluster.Create(cluster.Config{Binary: o.Binary, Aggregators: 1, Options: folder.Options{
		Inventory: must.Get(topology.ReadInventory(strings.NewReader(inventory.String()), nil)), Collectors: placement.SyntheticCollectors(collectors),
		PerLine: perLine, Window: 10 * time.Second,
	}}))}
	must.Do(r.StartAll())
	must.Get(r.Ready(ctx))
	for _, err := r.Reader().Relays(ctx); err != nil; _, err = r.Reader().Relays(ctx) { // The cluster is being founded.
		must.Do(clock.Sleep(ctx, 200*time.Millisecond))
	}
	addresses := must.Get(cluster.FreeAddresses(2))
	listed := client.Relay{Name: "lab", Address: addresses[0]}
	for _, n := range nodes[:relayed] {
		listed.Nodes = append(listed.Nodes, n.name)
	}
	must.Get(must.Get(client.New(must.Get(r.Access(principal.Operator)))).SetRelays(ctx, []client.Relay{listed}))
	token := must.Get(r.Command("relays", "token", listed.Name, r.Dir).Output())
	must.Do(r.Command("relay", filepath.Join(r.Dir, "relay"), "--join", string(token), "--join-only").Run())
	r.feed = addresses[1]
	r.startRelay()
	must.Do(clock.Sleep(ctx, 3*time.Second)) // The assignments get its key.
	return r
}

func (r *rig) startRelay() {
	r.relay = must.Get(r.Launch("relay", r.Command("relay", filepath.Join(r.Dir, "relay"), "--listen", r.feed)))
}

// cost describes what a process has used since some reading, so long ago.
func cost(p *child.Process, before child.Usage, took time.Duration) string {
	now := p.Usage()
	return fmt.Sprintf("%.2f%% of a core, at most %d MiB", 100*(now.CPU-before.CPU).Seconds()/took.Seconds(), now.PeakMemory>>20)
}

func compareCollectors(ctx context.Context, o options) {
	nodes := []node{newNode(0, o.Load), newNode(1, o.Load)}
	r := newRig(ctx, o, nodes, 2, 1, 1)
	defer r.Close()
	processes, feeds := map[bool]*child.Process{}, map[bool]string{} // by whether it is relayed
	for i, address := range must.Get(cluster.FreeAddresses(2)) {
		name := fmt.Sprint("collector-", i)
		relayed := len(assignmentOf(r, name).Relayed) > 0
		processes[relayed], feeds[relayed] = must.Get(r.Launch(name, r.Command("collector", folder.CollectorDir(r.Dir, name), "--listen", address))), address
	}
	go newPoller(r.feed, nodes[:1], o).run(ctx)
	go newPoller(feeds[false], nodes[1:], o).run(ctx)
	must.Do(clock.Sleep(ctx, max(30*o.Poll, time.Minute))) // The baselines are learnt.
	direct, relayed := processes[false].Usage(), processes[true].Usage()
	must.Do(clock.Sleep(ctx, o.For))
	fmt.Printf("written to: %s\nbehind a relay: %s\n", cost(processes[false], direct, o.For), cost(processes[true], relayed, o.For))
	last := must.Get(r.Reader().Latest(ctx))
	fmt.Printf("the last window has %d blind lines and %d alerts\n", last.BlindLines, last.AlertCount)
}
