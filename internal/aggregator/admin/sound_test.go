//go:build integration

package admin_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A set does not wait for a report that is sent late, and a busy machine makes
// a drill's collectors late. So the drill notes what they send, and when.

// prompt is how soon after the close a report must be sent for its set to rest on it.
const prompt = 50 * time.Millisecond

// sentReports has what the drill's collectors sent.
type sentReports struct {
	mu  sync.Mutex
	all []sentReport
	// unwritten has, by collector, the positions of the reports that it has made since its last write.
	unwritten map[string][]int
}

type sentReport struct {
	wire.Report
	collector     string
	duty          *wire.Duty
	delay         time.Duration
	made, written time.Time
}

func (s *sentReports) add(collector string, a *wire.Assignment, r wire.Report) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwritten == nil {
		s.unwritten = map[string][]int{}
	}
	s.unwritten[collector] = append(s.unwritten[collector], len(s.all))
	s.all = append(s.all, sentReport{r, collector, a.For(r.Window), now.Sub(a.Schedule().Close(r.Window)), now, now})
}

// dialer notes a collector's next write to any aggregator after each report, which cannot have left before that.
func (s *sentReports) dialer(collector string) func(context.Context, string, string) (net.Conn, error) {
	watchStalls()
	writing := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, at := range s.unwritten[collector] {
			s.all[at].written = time.Now()
		}
		delete(s.unwritten, collector)
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn.(*net.TCPConn), writing}, nil
	}
}

type watchedConn struct {
	*net.TCPConn
	writing func()
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.writing()
	return c.TCPConn.Write(p)
}

// of returns each collector's first report on a window that names a revision since its move.
func (s *sentReports) of(w *client.Window, move uint64) (reports []sentReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := map[string]bool{}
	for _, r := range s.all {
		suits := r.Epoch >= move && r.Epoch <= w.Epoch && r.duty.Epoch == r.Epoch
		if r.Window == w.Number && suits && !seen[r.collector] {
			reports, seen[r.collector] = append(reports, r), true
		}
	}
	return reports
}

func (d *drill) reportsOn(w *client.Window) []sentReport {
	return d.sent.of(w, cmp.Or(must.Get(d.operator.StagedChange(d.Context(), w.Epoch)).Move, w.Epoch))
}

// sound checks that every window from the given one up to now was published with no blind
// line, and with the given lines among its alerts. Only late reports excuse one that was not, and at most a tenth.
func (d *drill) sound(from int64, alerting ...string) {
	d.Helper()
	end, excused := d.now(), 0
	for w, err := range d.operator.Follow(d.Context(), from) {
		if err != nil {
			d.Fatal(err)
		}
		missing := slices.DeleteFunc(slices.Clone(alerting), func(line string) bool { return alerts(w, line) })
		if w.Status != "published" || w.BlindLines > 0 && len(d.wronglyBlind(w)) > 0 || len(missing) > 0 {
			if excused++; w.Status != "published" {
				d.Fatalf("window %d of %d was %s", w.Number-from, end-from, w.Status)
			}
			if err := d.excuse(w, missing); err != nil {
				d.Fatalf("window %d of %d, in epoch %d: %v; after %d ms, %d blind, alerts %v", w.Number-from, end-from, w.Epoch, err, w.LatencyMS, w.BlindLines, w.Alerts)
			}
		}
		if w.Number >= end {
			d.Logf("%d windows were sound, %d of them by their late lists", end-from+1, excused)
			if int64(excused) > 1+(end-from)/10 {
				d.Fatal("too many reports were late")
			}
			return
		}
	}
}

// excuse checks that each fault which a set lacks was named undecided and alerted late,
// and that each blind line had a majority of verdicts on the way, while the prompt ones left it open.
func (d *drill) excuse(w *client.Window, missing []string) error {
	time.Sleep(time.Until(w.End.Add(wire.Cutoff)))
	late, undecided := must.Get(d.operator.Late(d.Context(), w.Number, time.Minute)), must.Get(d.operator.Undecided(d.Context(), w.Number))
	blind, reports := d.blind(w), d.reportsOn(w)
	if !late.Complete || len(blind) != w.BlindLines {
		return fmt.Errorf("%d blind lines are listed, and the late list is %+v", len(blind), late)
	}
	for _, line := range missing {
		if !slices.Contains(blind, line) || !slices.Contains(undecided.Lines, line) || !alerts(&client.Window{Alerts: late.Alerts}, line) {
			slowest := slices.MaxFunc(append(reports, sentReport{}), func(a, b sentReport) int { return cmp.Compare(a.delay, b.delay) })
			return fmt.Errorf("%s is lost: %d undecided, late alerts %v, the last report sent after %v", line, len(undecided.Lines), late.Alerts, slowest.delay)
		}
	}
	for _, line := range d.wronglyBlind(w) {
		var members, onTime, strong int
		var delays []time.Duration // of its verdicts
		for _, r := range reports {
			position := slices.Index(r.duty.Lines, line)
			if position < 0 {
				continue
			}
			if members++; slices.Contains(r.NoData, uint32(position)) {
				continue
			}
			r.delay += stoodStill(r.made, r.written) // Any other wait before its write is the collector's own fault.
			if delays = append(delays, r.delay); r.delay <= prompt {
				onTime++
				if i := slices.Index(r.Lines, uint32(position)); i >= 0 && r.P[i] >= fdr.Strong {
					strong++
				}
			}
		}
		seats := max(members, d.perLine)
		open := 2*strong < seats && 2*(strong+seats-onTime) > seats
		if 2*len(delays) <= seats || onTime == len(delays) || !open {
			return fmt.Errorf("%s is blind, and of %d reports those with a verdict were sent after %v", line, members, delays)
		}
	}
	return nil
}

// wronglyBlind returns a window's blind lines, but for those that were added and may still be warming up.
func (d *drill) wronglyBlind(w *client.Window) []string {
	return slices.DeleteFunc(d.blind(w), func(line string) bool {
		from, added := d.learnt.Load(line)
		return added && w.Number < from.(int64)
	})
}

// untilDecided is until for the windows that left no line undecided.
func (d *drill) untilDecided(what string, holds func(*client.Window) bool) *client.Window {
	d.Helper()
	return d.until(what, func(w *client.Window) bool {
		return holds(w) && len(must.Get(d.operator.Undecided(d.Context(), w.Number)).Lines) == 0
	})
}
