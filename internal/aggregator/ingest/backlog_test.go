package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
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
}

// newBacklog starts a collector that cannot connect before a moment.
func newBacklog(t *testing.T, reachable time.Time) *backlog {
	epoch := must.Get(placement.Synthetic(3500, 3, 3, placement.Key{}))
	b := &backlog{schedule: wire.Schedule{Window: 10 * time.Second}}
	b.first = b.schedule.At(time.Now())
	b.rig = rig{t: t, replica: statetest.New(t, b.schedule, epoch, b.first), authority: must.Get(identity.NewAuthority("test"))}
	b.replica.Must(t, &state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "only"}}})
	b.me = principal.Identity{Role: principal.Collector, Name: epoch.Collectors[epoch.Committees[0].Members[0]].Name}
	b.own, b.reports = epoch.Inventory.Name(0), reports.New(b.replica.Head, time.Now)
	in := New(Config{Reports: b.reports, Head: b.replica.Head, Now: time.Now, Ready: func() bool { return true }, Answered: func(int) {}})
	server := b.credentials(principal.Identity{Role: principal.Aggregator, Name: "0"}).ServerTLS(wire.ReportProtocol)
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
		report.Lines, report.P = append(report.Lines, line), append(report.P, fdr.Strong+1) // Not a coarse level, so it takes two bytes.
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
	lengthy.Test(t)
	for _, c := range []struct{ outage, unlinked int64 }{{80, 0}, {80, 80}, {400, 0}, {400, 200}} { // in windows
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBacklog(t, time.Now().Add(time.Duration(c.unlinked)*10*time.Second))
				last := b.first + c.outage - 1
				for time.Now().Before(b.schedule.Close(last)) {
					time.Sleep(time.Second)
					b.reports.Sweep()
				}
				for b.server.Links() == 0 {
					time.Sleep(time.Second)
				}
				var lost []int64
				for w := max(b.first, last-b.schedule.Horizon()+1); w <= last+10; w++ {
					if b.pull(w); !b.await(w, b.schedule.Close(max(w, last)).Add(wire.Cutoff)) {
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

// No window is decided, and the link is cut before each close.
func TestABacklogDelaysNoNewReportOnANewLink(t *testing.T) {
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

// pull asks for a window's report, as a holder does in its turn.
func (b *backlog) pull(window int64) {
	active := b.replica.Head().Current
	id, _ := active.CollectorID(b.me.Name)
	b.reports.Pull(reports.Key{Window: window, Epoch: 1}, active)
	b.server.Request(window, []uint32{id})
}

func TestABacklogIsSentOnlyWhenItIsPulledAndMeetsNoRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now().Add(850*time.Second))
		last := b.first + 85
		time.Sleep(time.Until(b.schedule.Close(last).Add(time.Second)))
		if b.said(last).Verdict == wire.Missing || b.said(last-10).Verdict != wire.Missing {
			t.Fatal("the newest report has not come, or an old one has")
		}
		for w := last; w >= b.first; w-- {
			b.pull(w)
		}
		for w, soon := b.first, time.Now().Add(time.Second); w <= last; w++ {
			if !b.await(w, soon) {
				t.Fatalf("window %d had no report after a second", w-b.first)
			}
		}
	})
}

// A collector of 0.4.0 sends its reports oldest first, each once on a link unless it is refused.
func TestACollectorThatAnswersNoPullsIsRefusedOnlyWhenItsReportIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now().Add(24*time.Hour))
		last := b.first + 59
		time.Sleep(time.Until(b.schedule.Close(last).Add(time.Second)))
		near, far := net.Pipe()
		defer near.Close()
		go b.server.ServeLink(far, b.me)
		sendFrom := func(first int64) {
			for w := first; w <= last; w++ {
				_, _ = near.Write(wire.Frame(wire.KindReport, (&wire.Report{Epoch: 1, Window: w, Report: storm(3500)}).Encode()))
			}
		}
		var refusals atomic.Int64
		go func() {
			for from := b.first; ; {
				switch kind, body, err := wire.ReadFrame(near, 1<<20); {
				case err != nil:
					return
				case kind == wire.KindRefusal && must.Get(wire.DecodeRefusal(body)).Retryable():
					from = must.Get(wire.DecodeRefusal(body)).Window
					refusals.Add(1)
				case kind == wire.KindStatus && from != 0:
					go sendFrom(from)
					from = 0
				}
			}
		}()
		time.Sleep(3 * time.Second)
		if refusals.Load() > 0 || b.said(last).Verdict == wire.Missing || b.said(last-5).Verdict != wire.Missing {
			t.Fatalf("%d refusals, the newest report is %v, and one beyond the quota %v", refusals.Load(), b.said(last).Verdict, b.said(last-5).Verdict)
		}
		for w := last - 20; w < last-2; w++ {
			if b.pull(w); !b.await(w, time.Now().Add(200*time.Millisecond)) {
				t.Fatalf("window %d had no report", w-b.first)
			}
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

// A collector trusts the cluster's word on its lines only while that is recent.
func TestAnOpenMissedListDoesNotAgeTheWordOnActiveFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, time.Now())
		live := b.first + 20
		time.Sleep(time.Until(b.schedule.Close(live)))
		now := time.Now().UnixMilli()
		b.replica.Must(t, &state.TrackFaults{}, &state.Defer{Through: live - 2, NowMS: now})
		for w := live - 1; w <= live; w++ {
			b.replica.Must(t, state.NewDecide(w, 1, nil, nil, nil, 0), &state.AppendRecord{Window: w, NowMS: now})
		}
		time.Sleep(2 * wire.StatusDelay)
		if faults, covered := b.uplink.ActiveFaults(); faults == nil || covered != live || b.uplink.Decided() != b.first-1 {
			t.Errorf("the word covers window %d, and %d is decided", covered-b.first, b.uplink.Decided()-b.first)
		}
	})
}
