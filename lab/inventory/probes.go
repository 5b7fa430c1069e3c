package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

// probes runs one committee of real collectors, which probe by TCP. Each line is a listener on a loopback address
// of its own, which needs Linux. The lines move in turn, the dead ones too.
type probes struct {
	Binary  string
	Lines   int           `default:"2000"`
	Dead    int           `default:"10" help:"Lines that die before the changes begin."`
	Seats   int           `default:"21"`
	Rate    int           `default:"25" help:"Addresses a second."`
	Lag     time.Duration `default:"5s" help:"From a change until its edit is sent."`
	Outage  time.Duration `help:"Kill two of the three aggregators for so long, once the changes have begun."`
	Windows int           `default:"15"`
}

// A modem answers at one address at a time.
type modem struct {
	name     string
	listener net.Listener
	dead     bool
}

func (m *modem) move(number int) (address string) {
	if m.listener != nil {
		m.listener.Close()
	}
	ip := netip.AddrFrom4([4]byte{127, 64 + byte(number>>16), byte(number >> 8), byte(number)})
	listener := must.Get(net.Listen("tcp", netip.AddrPortFrom(ip, 0).String()))
	if m.listener = listener; m.dead {
		listener.Close()
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func (p probes) Run() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	modems, rows := make([]modem, p.Lines), []string{"line,address,ping_limit"}
	for i := range modems {
		modems[i].name = fmt.Sprint(map[bool]string{true: "dead-", false: "well-"}[i < p.Dead], i)
		rows = append(rows, modems[i].name+","+modems[i].move(i)+",1000")
	}
	c := must.Get(cluster.Create(cluster.Config{Binary: p.Binary, Aggregators: 3, Options: folder.Options{
		Inventory: must.Get(topology.ReadInventory(strings.NewReader(strings.Join(rows, "\n")), nil)), Collectors: placement.SyntheticCollectors(p.Seats), PerLine: p.Seats,
	}}))
	defer c.Close()
	must.Do(c.StartAll())
	for _, collector := range placement.SyntheticCollectors(p.Seats) {
		must.Get(c.Launch(collector.Name, c.Command("collector", folder.CollectorDir(c.Dir, collector.Name), "--probe=tcp", "--listen=127.0.0.1:0")))
	}
	time.Sleep(40 * time.Second)
	for i := range p.Dead {
		modems[i].dead = true
		modems[i].listener.Close()
	}
	time.Sleep(30 * time.Second)
	var changing sync.WaitGroup
	defer changing.Wait()
	defer cancel()
	changing.Go(func() { p.change(ctx, must.Get(client.New(must.Get(c.Access(principal.Operator)))), modems) })
	windows, fdp, first := 0, 0.0, c.Schedule.At(time.Now())
	if p.Outage > 0 {
		time.Sleep(c.Schedule.Window)
		c.Aggregator(0).Kill()
		c.Aggregator(1).Kill()
		time.Sleep(p.Outage)
		must.Do(errors.Join(c.Start(0), c.Start(1)))
	}
	for window, err := range c.Reader().Follow(ctx, first) {
		must.Do(err)
		window.Alerts = append(window.Alerts, must.Get(c.Reader().Late(ctx, window.Number, time.Minute)).Alerts...)
		wrong := 0
		for _, alert := range window.Alerts {
			if strings.HasPrefix(alert.Line, "well-") {
				wrong++
			}
		}
		fmt.Printf("%d of %d dead lines alert, and %d others; %d are blind\n", len(window.Alerts)-wrong, p.Dead, wrong, window.BlindLines)
		if windows, fdp = windows+1, fdp+float64(wrong)/float64(max(1, len(window.Alerts))); windows == p.Windows {
			break
		}
	}
	fmt.Printf("the mean FDP is %.1f%%\n", 100*fdp/float64(windows))
	return nil
}

func (p probes) change(ctx context.Context, editor *client.Client, modems []modem) {
	const perSecond = 5
	due := make(chan []client.LinePut, 3600*perSecond)
	go send(ctx, editor, due)
	for number := len(modems); clock.Sleep(ctx, time.Second/perSecond) == nil; {
		var edit client.InventoryEdit
		for range p.Rate / perSecond {
			m := &modems[number%len(modems)]
			edit.Put = append(edit.Put, client.LinePut{Line: m.name, Address: new(m.move(number))})
			number++
		}
		time.AfterFunc(p.Lag, func() { due <- edit.Put })
	}
}

// send puts what has gathered, and keeps it until the cluster has taken it.
func send(ctx context.Context, editor *client.Client, due <-chan []client.LinePut) {
	for edit := (client.InventoryEdit{}); clock.Sleep(ctx, 20*time.Millisecond) == nil; {
		for len(due) > 0 {
			edit.Put = append(edit.Put, <-due...)
		}
		if len(edit.Put) == 0 {
			continue
		}
		if _, err := editor.EditInventory(ctx, edit); err == nil {
			edit.Put = nil
		} else if ctx.Err() == nil {
			fmt.Println("an edit failed:", err)
		}
	}
}
