package ingest

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A report has two clear faults, and doubts the first of them and a line that it passes.
func TestDoubtedVerdictsStandOnlyIfTheCollectorsAddressesWereCurrent(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		// lag is how far the cluster's word trails the time, or 0 if there is none.
		lag time.Duration
		// missed is how long before the close an address came that the collector lacks, or 0.
		missed time.Duration
		stand  bool
		// pushed counts the words that come unasked before the close.
		pushed int32
	}{
		"a working cluster":        {lag: 6 * second, stand: true},
		"a stall":                  {lag: 8 * second, pushed: 1},
		"no word":                  {},
		"a missed address":         {lag: 6 * second, missed: 3 * second},
		"an address still to come": {lag: 6 * second, missed: second / 2, stand: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			schedule, epoch := wire.Schedule{Window: 10 * second}, must.Get(placement.Synthetic(100, 3, 3, placement.Key{}))
			closing := schedule.LastClosed(time.Now()) + 2
			replica := statetest.New(t, schedule, epoch, closing-1)
			held := reports.New(replica.Head, time.Now)
			in := New(Config{Reports: held, Head: replica.Head, Now: time.Now, Ready: func() bool { return true }, Answered: func(int) {}})
			in.Complete = func(*state.Head) (time.Time, bool) { return time.Now().Add(-c.lag), c.lag > 0 }
			time.Sleep(time.Until(schedule.Close(closing).Add(-5 * second)))
			go in.NoteComplete(t.Context())

			near, far := net.Pipe()
			defer near.Close()
			var pushed atomic.Int32
			go in.ServeLink(far, principal.Identity{Role: principal.Collector, Name: epoch.Collectors[0].Name})
			go func() {
				for kind, _, err := wire.ReadFrame(near, 1<<20); err == nil; kind, _, err = wire.ReadFrame(near, 1<<20) {
					if kind == wire.KindComplete {
						pushed.Add(1)
					}
				}
			}()
			revision := replica.Head().Revision
			if c.missed > 0 {
				time.Sleep(time.Until(schedule.Close(closing).Add(-c.missed)))
				replica.Must(t, statetest.Readdress(epoch.Committees[0].Lines[9], "192.0.2.7"))
			}
			time.Sleep(time.Until(schedule.Close(closing)))
			if pushed.Load() != c.pushed {
				t.Errorf("%s: %d words came before the close", name, pushed.Load())
			}

			report := wire.Report{Epoch: epoch.Number, Window: closing, Report: fdr.Report{Lines: []uint32{3, 7}, P: []fdr.P{fdr.Strong, fdr.Strong}, NoData: []uint32{4}}}
			must.Get(near.Write(append(wire.Doubts{Revision: revision, Lines: []uint32{3, 5}}.Frame(), wire.Frame(wire.KindReport, report.Encode())...)))
			synctest.Wait()
			want := fdr.Report{Lines: []uint32{7}, NoData: []uint32{3, 4, 5}}
			if c.stand {
				want = report.Report
			}
			_, seat, _ := epoch.Seat(0)
			var got fdr.Report
			must.Do(held.Fetch(reports.Key{Window: closing, Epoch: epoch.Number}, reports.Pick{Seats: 1 << seat}).Findings[seat].Decode(&got, 100))
			if !slices.Equal(got.Lines, want.Lines) || !slices.Equal(got.NoData, want.NoData) {
				t.Errorf("%s: it holds %+v", name, got)
			}
			time.Sleep(wire.LinkTimeout)
		})
	}
}

// The third link may hear of an edit before the first does. If it said so, the whole committee would fetch.
func TestASpareLinkNamesOnlyTheRevisionFromBeforeTheLastClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		schedule, epoch := wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(100, 3, 3, placement.Key{}))
		closing := schedule.LastClosed(time.Now()) + 1
		replica := statetest.New(t, schedule, epoch, closing-1)
		in := New(Config{Reports: reports.New(replica.Head, time.Now), Head: replica.Head, Now: time.Now, Ready: func() bool { return true }})
		spare, start := newHearer(t, in, 0), replica.Head().Revision
		must.Get(spare.conn.Write(wire.Frame(wire.KindPing, []byte{1, wire.ToleratesLag})))
		time.Sleep(2 * wire.StatusDelay)
		spare.expect(t, start, start)

		replica.Must(t, statetest.Readdress(1, "192.0.2.1"))
		in.noteClosing(replica.Head(), closing, time.Now())
		replica.Must(t, statetest.Readdress(2, "192.0.2.2"))
		must.Get(spare.conn.Write(wire.Frame(wire.KindSparePing, nil)))
		time.Sleep(2 * wire.StatusDelay)
		spare.expect(t, start+1)

		must.Get(spare.conn.Write(wire.Frame(wire.KindPing, nil))) // It has become the first.
		time.Sleep(2 * wire.StatusDelay)
		spare.expect(t, wire.Facts{From: start + 1, To: start + 2, Lines: []wire.LineFacts{{Line: epoch.Inventory.Name(2), Address: "192.0.2.2"}}}, start+2)
		time.Sleep(wire.LinkTimeout)
	})
}

func TestLargeDoubtsMakeASmallReportCountAsLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, repeats = 2000, 40
		schedule, epoch := wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(lines, 3, 3, placement.Key{}))
		closed := schedule.LastClosed(time.Now())
		replica := statetest.New(t, schedule, epoch, closed-1)
		in := New(Config{Reports: reports.New(replica.Head, time.Now), Head: replica.Head, Now: time.Now, Ready: func() bool { return true }, Answered: func(int) {}})
		liar, began := newHearer(t, in, 0), time.Now()
		doubts := wire.Doubts{}.Frame()[wire.HeaderSize:]
		doubts = append(doubts, make([]byte, wire.MaxReportSize(lines)-len(doubts))...)
		report := wire.Report{Epoch: epoch.Number, Window: closed}
		for range repeats {
			must.Get(liar.conn.Write(append(wire.Frame(wire.KindDoubts, doubts), wire.Frame(wire.KindReport, report.Encode())...)))
		}
		// The first is free, and the last has yet to be paid for.
		if took, least := time.Since(began), schedule.Window*((repeats-2)*largest-burst)/perWindow; took < least {
			t.Errorf("%d were read in %v, and the limit allows that only in %v", repeats, took, least)
		}
		liar.conn.Close()
		time.Sleep(time.Minute)
	})
}
