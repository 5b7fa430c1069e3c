package census

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

const last = 179_900_000

var (
	schedule = wire.Schedule{Window: 10 * time.Second}
	closed   = schedule.Close(last)
)

func newReplica(t testing.TB, lines, collectors, perLine int) *statetest.Replica {
	return statetest.New(t, schedule, must.Get(placement.Synthetic(lines, collectors, perLine, placement.Key{})), last)
}

func pagesOf(books []Book) map[uint64]Page {
	pages := map[uint64]Page{}
	for i := range books {
		pages[uint64(i+1)] = books[i].Page()
	}
	return pages
}

func TestTheTroubledComeFirstWithEachOfTheirStates(t *testing.T) {
	t.Parallel()
	r, books, now := newReplica(t, 300, 9, 3), make([]Book, 5), closed.Add(9*time.Second)
	r.Must(t, &state.Quarantine{Collectors: []uint32{5}}, &state.Revoke{Role: principal.Collector, Name: r.Head().Current.Collectors[6].Name})
	books[0].Reported(0, now, last, 0) // Its copy came in time.
	books[1].Reported(0, closed.Add(time.Second), last, 0)
	books[1].Reported(0, now, last-7, 100)
	books[1].Presented(0, closed, closed, now.Add(30*24*time.Hour))
	for i := range 2 { // It has renewed this, but a resumed link still shows it.
		books[i].Presented(0, now, closed.Add(-time.Hour), now.Add(time.Hour))
	}
	books[0].Reported(1, closed, last, 10)
	books[0].Reported(2, closed, last, 11)
	books[0].Presented(2, closed, closed, now.Add(time.Hour))
	books[0].Reported(3, closed, last, 1<<20)
	books[0].Reported(4, now, last, 0)
	books[0].Reported(5, closed.Add(-10*time.Second), last-1, 0)
	books[0].Reported(8, closed.Add(-20*time.Second), last-2, 0)
	books[0].Heard(8, now)
	books[0].Heard(1000, now)

	list, got := NewList(r.Head(), now, pagesOf(books)), []string{}
	for _, row := range list.Select(client.FleetQuery{}) {
		c := list.Public(row)
		got = append(got, fmt.Sprintf("%d %s %d", row.Collector, strings.Join(c.States, "+"), c.BlindLines))
	}
	want := []string{"8 silent 0", "7 unseen 0", "6 revoked 0", "5 quarantined 0", "4 late 0", "3 blind 100", "2 blind+expiring 11", "1 ok 10", "0 ok 0"}
	if !slices.Equal(got, want) {
		t.Errorf("the list is %q", got)
	}
	if counts := list.Summary(list.Select(client.FleetQuery{State: "expiring"})); counts.Total != 1 || counts.States["blind"] != 1 {
		t.Errorf("those that expire: %+v", counts)
	}
}

func TestACollectorIsNotBlamedForAggregatorsThatWereNotAsked(t *testing.T) {
	t.Parallel()
	head, pages := newReplica(t, 100, 3, 3).Head(), pagesOf(make([]Book, 5))
	for lost, want := range []string{"unseen", "unknown"} {
		delete(pages, head.Owners(0)[lost])
		list := NewList(head, closed, pages)
		if counts := list.Summary(list.rows); counts.States[want] != 3 || len(counts.Unasked) != lost+1 {
			t.Errorf("without %d owners: %+v", lost+1, counts)
		}
	}
}

func TestLiarsCannotSwellTheCounts(t *testing.T) {
	t.Parallel()
	books := make([]Book, 5)
	for id := range uint32(99) {
		books[0].Told(id, closed, wire.About{Version: fmt.Sprint("v", min(id, 60)), Blind: [3]wire.BlindReason{{Lines: 1 << 30, Why: "a lie"}}})
	}
	list := NewList(newReplica(t, 330, 99, 3).Head(), closed, pagesOf(books))
	if versions := list.Summary(list.rows).Versions; len(versions) != mostVersions+1 || versions["v60"] != 39 || versions["others"] != 41 {
		t.Errorf("the versions are %v", versions)
	}
	if c := list.Public(list.rows[0]); c.WhyBlind != nil {
		t.Errorf("no report had a blind line, and the reasons are %v", c.WhyBlind)
	}
}

// BenchmarkALargeFleet has 120,000 collectors, each of which three aggregators have seen. One in ten has reasons that no other has.
func BenchmarkALargeFleet(b *testing.B) {
	const fleet = 120_000
	head, books := newReplica(b, fleet, fleet, 21).Head(), make([]Book, 5)
	for id := range uint32(fleet) {
		about := wire.About{Version: "0.5.0", Config: wire.DefaultConfig, Blind: [3]wire.BlindReason{{Lines: id % 20, Why: "rx_power: it has stopped"}}}
		if id%10 == 0 {
			about.Blind[1].Why = fmt.Sprintf("%200d", id)
		}
		for link := range uint32(3) {
			book := &books[(id+link)%5]
			book.Told(id, closed, about)
			book.Presented(id, closed, closed, closed.Add(500*time.Hour))
			book.Reported(id, closed, last, int(id%20))
		}
	}
	b.Run("note a report", func(b *testing.B) {
		for id := uint32(0); b.Loop(); id = (id + 7915) % fleet {
			books[0].Reported(id, closed, last, 0)
		}
	})
	b.Run("copy, send and join", func(b *testing.B) {
		for b.Loop() {
			var sent bytes.Buffer
			var pages map[uint64]Page
			must.Do(gob.NewEncoder(&sent).Encode(pagesOf(books)))
			b.ReportMetric(float64(sent.Len())/1e6, "MB")
			must.Do(gob.NewDecoder(&sent).Decode(&pages))
			NewList(head, closed, pages)
		}
	})
	list := NewList(head, closed, pagesOf(books))
	b.Run("list all in JSON", func(b *testing.B) {
		for b.Loop() {
			all := make([]client.Collector, len(list.rows))
			for i, row := range list.rows {
				all[i] = list.Public(row)
			}
			b.ReportMetric(float64(len(must.Get(json.Marshal(all))))/1e6, "MB")
		}
	})
	b.Run("search and count", func(b *testing.B) {
		for b.Loop() {
			list.Summary(list.Select(client.FleetQuery{Search: "collector"}))
		}
	})
}
