package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// backlog is a real uplink that reports a fault on all its lines in every window, and one aggregator's ingest server.
type backlog struct {
	rig
	schedule wire.Schedule
	first    int64
	// conn is the aggregator's end of the newest link.
	conn   atomic.Value
	server *Server
	uplink *uplink.Uplink
	// noRoom counts the reports that were refused for want of it.
	noRoom atomic.Int64
}

// newBacklog starts a collector that cannot connect before a moment.
func newBacklog(t *testing.T, reachable time.Time) *backlog {
	epoch := must.Get(placement.Synthetic(3500, 3, 3, placement.Key{}))
	b := &backlog{schedule: wire.Schedule{Window: 10 * time.Second}}
	b.first = b.schedule.At(time.Now())
	b.rig = rig{t: t, replica: statetest.New(t, b.schedule, epoch, b.first), authority: must.Get(identity.NewAuthority("test"))}
	b.replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "only"}}})
	b.me = identity.Identity{Role: identity.Collector, Name: epoch.Collectors[epoch.Committees[0].Members[0]].Name}
	b.own, b.reports = epoch.Inventory.Name(0), reports.New(b.replica.Head, time.Now)
	in := New(Config{Reports: b.reports, Head: b.replica.Head, Now: time.Now, Ready: func() bool { return true }, Answered: func(code int) {
		if code == http.StatusTooManyRequests {
			b.noRoom.Add(1)
		}
	}})
	server := b.credentials(identity.Identity{Role: identity.Aggregator, Name: "0"}).ServerTLS(wire.ReportProtocol)
	link := uplink.New(uplink.Config{Credentials: b.credentials(b.me), Seeds: []string{"only"}, Dial: func(context.Context, string, string) (net.Conn, error) {
		if time.Now().Before(reachable) {
			return nil, errors.New("down")
		}
		near, far := net.Pipe()
		b.conn.Store(far)
		go in.ServeLink(tls.Server(far, server), b.me)
		return near, nil
	}})
	b.server, b.uplink = in, link
	go link.Run(t.Context())
	go b.report(link, len(epoch.Committees[0].Lines))
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return b
}

func storm(lines int) (report fdr.Report) {
	for line := range uint32(lines) {
		report.Lines, report.P = append(report.Lines, line), append(report.P, fdr.Strong)
	}
	return report
}

func (b *backlog) report(link *uplink.Uplink, lines int) {
	for w := b.first; b.t.Context().Err() == nil; w++ {
		time.Sleep(time.Until(b.schedule.Close(w)))
		link.Send(wire.Report{Epoch: 1, Window: w, Report: storm(lines)})
	}
}

// The reports of the outage are over twice what an aggregator will hold at once.
func TestAStormDuringAnOutageLosesNoReport(t *testing.T) {
	for _, c := range []struct{ outage, unlinked int64 }{{80, 0}, {80, 80}, {400, 0}, {400, 200}} { // in windows
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBacklog(t, time.Now().Add(time.Duration(c.unlinked)*10*time.Second))
				last := b.first + c.outage - 1
				for time.Now().Before(b.schedule.Close(last)) {
					time.Sleep(time.Second)
					b.reports.Sweep()
				}
				var lost []int64
				for w := max(b.first, last-b.schedule.Horizon()+1); w <= last+10; w++ {
					if !b.await(w, b.schedule.Close(max(w, last)).Add(wire.Cutoff)) {
						lost = append(lost, w-b.first)
					}
					b.replica.Must(t, &state.Lose{Through: w})
				}
				if len(lost) > 0 {
					t.Errorf("windows %v had no report by their cutoff", lost)
				}
			})
		})
	}
}

// On each new link the collector sends its whole backlog again, ahead of the newest report.
func TestABacklogThatIsSentAgainOnEachLinkDelaysNoNewReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now())
		for w := b.first; w < b.first+25; w++ {
			time.Sleep(time.Until(b.schedule.Close(w).Add(-2 * time.Second)))
			b.conn.Load().(net.Conn).Close()
			if !b.await(w, b.schedule.Close(w).Add(time.Second)) {
				t.Fatalf("the report on window %d is over a second late", w-b.first)
			}
		}
	})
}

// The aggregator asks for every window of the outage, newest first.
func TestRequestedReportsWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now())
		last := b.first + 85
		time.Sleep(time.Until(b.schedule.Close(last).Add(time.Second)))
		id, _ := b.replica.Head().Current.CollectorID(b.me.Name)
		for w := last; w >= b.first; w-- {
			b.server.Request(w, []uint32{id})
			synctest.Wait()
		}
		for w, cutoff := b.first, time.Now().Add(wire.Cutoff); w <= last; w++ {
			if !b.await(w, cutoff) {
				t.Fatalf("window %d had no report by the cutoff", w-b.first)
			}
			b.replica.Must(t, &state.Lose{Through: w})
		}
		if refused := b.noRoom.Load(); refused > 0 {
			t.Errorf("%d reports were sent when there was no room", refused)
		}
	})
}

// Another link was quicker with a backlog, whose windows are final when it arrives here.
func TestABacklogThatComesTooLateDelaysNoNewReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now())
		last := b.first + 60
		time.Sleep(time.Until(b.schedule.Close(last - 1)))
		b.replica.Must(t, &state.Lose{Through: last - 1})
		time.Sleep(time.Until(b.schedule.Close(last).Add(-2 * time.Second)))
		b.conn.Load().(net.Conn).Close()
		time.Sleep(time.Second)
		for w := b.first; w < last-2; w++ {
			b.uplink.SendTo(0, wire.Report{Epoch: 1, Window: w, Report: storm(3500)})
		}
		if !b.await(last, b.schedule.Close(last).Add(time.Second)) {
			t.Fatal("the new report is over a second late")
		}
	})
}

// await reports whether a window's report has come by its cutoff.
func (b *backlog) await(window int64, cutoff time.Time) bool {
	for b.said(window).Verdict == wire.Missing && time.Now().Before(cutoff) {
		time.Sleep(100 * time.Millisecond)
		b.reports.Sweep()
	}
	return b.said(window).Verdict != wire.Missing
}
