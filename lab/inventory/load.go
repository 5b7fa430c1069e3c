package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// load runs real aggregators and a simulated fleet, and changes addresses in every other stretch of windows.
type load struct {
	Binary      string
	Lines       int           `default:"2000000"`
	Collectors  int           `default:"6000"`
	PerLine     int           `default:"21"`
	Aggregators int           `default:"3"`
	Window      time.Duration `default:"3s"`
	Rate        int           `default:"250" help:"Addresses a second."`
	Batch       int           `default:"1" help:"Addresses in a request."`
	Rounds      int           `default:"4"`
	Windows     int           `default:"6" help:"In a stretch."`
}

func address(number int) string {
	return netip.AddrFrom4([4]byte{10 + byte(number>>24), byte(number >> 16), byte(number >> 8), byte(number)}).String()
}

func patch(number int) facts.Patch {
	return facts.Patch{Address: new(must.Get(facts.ParseAddress(address(number))))}
}

func inventory(count int) *topology.Inventory {
	lines, listed := topology.SyntheticInventory(count), facts.NewDraft()
	for line := range count {
		must.Do(listed.Put(uint32(line), patch(line)))
	}
	lines.Listed = listed.Table()
	return lines
}

func (l load) Run() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c := must.Get(cluster.Create(cluster.Config{Binary: l.Binary, Aggregators: l.Aggregators, Cores: 2, Options: folder.Options{
		Inventory: inventory(l.Lines), Collectors: placement.SyntheticCollectors(l.Collectors), PerLine: l.PerLine, Window: l.Window,
	}}))
	defer c.Close()
	must.Do(c.StartAll())
	must.Get(c.Ready(ctx))
	fleet := c.Command("fleet", c.Dir, "--source=p-values", "--liars=0", "--lagging=0", "--hung=0", "--bad-uplinks=0", "--faults=2000", fmt.Sprint("--range=1:", l.Collectors))
	linked := must.Get(fleet.StdoutPipe())
	must.Get(c.Launch("fleet", fleet))
	fmt.Print(must.Get(bufio.NewReader(linked).ReadString('\n')))
	editor, listener := must.Get(client.New(must.Get(c.Access(principal.Operator)))), listen(ctx, c)

	time.Sleep(3 * l.Window) // The first window is still to come.
	l.latencies(ctx, c)
	var calm, busy, answers, heard []int64
	for range l.Rounds {
		calm = append(calm, l.latencies(ctx, c)...)
		var editing sync.WaitGroup
		stretch, end := context.WithCancel(ctx)
		editing.Go(func() { answers = append(answers, l.change(stretch, editor)...) })
		editing.Go(func() { heard = append(heard, timeToHear(stretch, editor, listener)...) })
		busy = append(busy, l.latencies(ctx, c)...)
		end()
		editing.Wait()
	}
	fmt.Println("in order:", calm, busy)
	summarise("a calm window's latency", calm)
	summarise("with changes", busy)
	summarise("an edit's answer", answers)
	summarise("from sending an edit until a collector has it", heard)
	began := time.Now()
	must.Do(editor.ExportInventory(ctx, io.Discard, client.LineQuery{}))
	fmt.Println("an export:", time.Since(began))
	return nil
}

func summarise(what string, ms []int64) {
	slices.Sort(ms)
	fmt.Printf("%s: %d of them, median %d ms, p90 %d, most %d\n", what, len(ms), ms[len(ms)/2], ms[len(ms)*9/10], ms[len(ms)-1])
}

// latencies returns those of the next stretch of windows.
func (l load) latencies(ctx context.Context, c *cluster.Cluster) (ms []int64) {
	for window, err := range c.Reader().Follow(ctx, c.Schedule.At(time.Now())) {
		must.Do(err)
		if ms = append(ms, window.LatencyMS); len(ms) == l.Windows {
			break
		}
	}
	return ms
}

// change sends edits at a steady rate until ctx ends, however slowly they are answered. Half of them displace a line.
func (l load) change(ctx context.Context, editor *client.Client) (ms []int64) {
	var mu sync.Mutex
	var sending sync.WaitGroup
	for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second * time.Duration(l.Batch) / time.Duration(l.Rate)) {
		time.Sleep(time.Until(due))
		sending.Go(func() {
			var edit client.InventoryEdit
			for i := range l.Batch {
				line := rand.N(l.Lines/l.Batch)*l.Batch + i
				edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", line), Address: new(address(rand.N(2 * l.Lines)))})
			}
			began := time.Now()
			if _, err := editor.EditInventory(context.WithoutCancel(ctx), edit); err != nil {
				fmt.Println("an edit failed:", err)
			}
			mu.Lock()
			defer mu.Unlock()
			ms = append(ms, time.Since(began).Milliseconds())
		})
	}
	sending.Wait()
	return ms
}

// listen links the one collector that the fleet leaves out.
func listen(ctx context.Context, c *cluster.Cluster) *uplink.Uplink {
	own := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, "collector-0")))
	link := uplink.New(uplink.Config{Credentials: own.Credentials, Seeds: own.Addresses()})
	go link.Run(ctx)
	go func() {
		for window := c.Schedule.At(time.Now()); ctx.Err() == nil; window++ {
			if time.Sleep(time.Until(c.Schedule.Close(window))); link.Assignment() != nil {
				link.Send(wire.Report{Epoch: link.Assignment().Epoch, Window: window})
			}
		}
	}()
	return link
}

func timeToHear(ctx context.Context, editor *client.Client, link *uplink.Uplink) (ms []int64) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(time.Second)) {
		put, began := client.LinePut{Line: link.Assignment().Lines[0], Address: new(fmt.Sprintf("2001:db8::%x", 1+rand.N(0xffff)))}, time.Now()
		must.Get(editor.EditInventory(context.WithoutCancel(ctx), client.InventoryEdit{Put: []client.LinePut{put}}))
		for link.Assignment().Addresses[0] != *put.Address {
			time.Sleep(2 * time.Millisecond)
		}
		ms = append(ms, time.Since(began).Milliseconds())
	}
	return ms
}
