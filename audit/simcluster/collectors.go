package simcluster

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A Test gives a collector's report on its lines in a window, or false for none. It is
// called at the window's close, in a goroutine of its own, and may sleep to be late.
type Test func(collector string, window int64, lines []string) (report fdr.Report, send bool)

// Faulty is the Test of honest collectors that find a clear fault on the named lines, and none on others.
func Faulty(faulty ...string) Test {
	return func(_ string, _ int64, lines []string) (report fdr.Report, send bool) {
		for position, line := range lines {
			if slices.Contains(faulty, line) {
				report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong)
			}
		}
		return report, true
	}
}

// Collector is a real uplink on a host that has the collector's name.
type Collector struct {
	*uplink.Uplink
	// Stop closes its links, and ends its reporting.
	Stop func()
	// Dialled has, by address, when it last began a connection.
	Dialled *sync.Map
}

// StartCollectors starts every collector that has a folder, and returns them by name once all have their assignments.
func (c *Cluster) StartCollectors(test Test) map[string]Collector {
	c.t.Helper()
	collectors := map[string]Collector{}
	for _, name := range c.CollectorNames() {
		collectors[name] = c.StartCollector(name, test)
	}
	for name, collector := range collectors {
		c.Await(name+" to connect", func() bool { return collector.Assignment() != nil })
	}
	return collectors
}

// StartCollector starts a collector that has a folder. With a nil Test it only keeps its links.
func (c *Cluster) StartCollector(name string, test Test) Collector {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
	process := c.Network.Start(name)
	process.ByteTime = c.ByteTime
	dialled := new(sync.Map)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled.Store(address, time.Now())
		return process.Dial(ctx, network, address)
	}
	link := uplink.New(uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: dial,
		Why: func(window int64, line string) []wire.Reason {
			if c.Why == nil {
				return nil
			}
			return c.Why(name, window, line)
		}})
	ctx, stop := context.WithCancel(c.life)
	c.running.Go(func() { link.Run(ctx) })
	if test != nil {
		c.running.Go(func() { c.report(ctx, name, link, test) })
	}
	return Collector{link, stop, dialled}
}

func (c *Cluster) report(ctx context.Context, name string, link *uplink.Uplink, test Test) {
	if pace.Until(ctx, func() bool { return link.Assignment() != nil }) != nil {
		return
	}
	for window := c.Schedule.LastClosed(link.Now()); pace.Sleep(ctx, min(c.Schedule.Close(window).Sub(link.Now()), time.Minute)); window++ {
		if c.Schedule.Close(window).Sub(link.Now()) > time.Minute { // The cluster's time was set back.
			window = c.Schedule.LastClosed(link.Now())
			continue
		}
		assignment := link.Assignment()
		if next := assignment.Next; next != nil && next.FirstWindow == 0 {
			link.SendWarmupReport(wire.Report{Epoch: next.Epoch, Window: window})
		}
		if duty := assignment.For(window); len(duty.Lines) > 0 {
			c.running.Go(func() {
				if report, send := test(name, window, duty.Lines); send {
					link.Send(wire.Report{Epoch: duty.Epoch, Window: window, Report: report})
				}
			})
		}
	}
}
