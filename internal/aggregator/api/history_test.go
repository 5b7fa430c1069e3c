package api_test

import (
	"context"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

// onDisk is a lone replica with the real log and storage, for timing reads of history.
type onDisk struct {
	api.Cluster // The benchmarks call nothing else of it.
	log         *raftlog.Log
	store       *state.Store
	reader      *client.Client
}

func (*onDisk) Serving() bool                       { return true }
func (*onDisk) Now() time.Time                      { return time.Now() }
func (d *onDisk) Barrier(ctx context.Context) error { return d.log.Barrier(ctx) }

func (*onDisk) Status(context.Context) client.Status {
	return client.Status{Aggregators: []client.AggregatorStatus{{Serving: true}}}
}

func (d *onDisk) commit(b *testing.B, commands ...state.Command) {
	for _, command := range commands {
		must.Get(state.Outcome(must.Get(d.log.Propose(b.Context(), must.Get(state.Encode(command))))))
	}
}

func newOnDisk(b *testing.B) *onDisk {
	d, dir := new(onDisk), b.TempDir()
	d.store = state.NewStore(func(read func(raftlog.Reader) error) error { return d.log.Read(read) })
	token := filepath.Join(dir, "token")
	must.Do(os.WriteFile(token, []byte("bench"), 0o600))
	d.log = must.Get(raftlog.Open(raftlog.Config{
		Dir: filepath.Join(dir, "data"), Cluster: "bench", ID: 1, Members: []raftlog.Member{{ID: 1, Voter: true}},
		TokenPath: token, Machine: d.store, Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, raftlog.Member) (net.Conn, error) { return nil, errors.New("it has no peers") },
	}))
	var running sync.WaitGroup
	running.Go(func() { _ = d.log.Run(b.Context()) }) // Any failure shows in a commit.
	b.Cleanup(running.Wait)
	must.Get(d.log.Lead(b.Context()))
	epoch := must.Get(must.Get(placement.Synthetic(2_000_000, 210, 21, placement.Key{})).MarshalBinary())
	d.commit(b, &state.Bootstrap{Cluster: "bench", Schedule: wire.Schedule{Window: 10 * time.Second}},
		&state.Stage{Epoch: epoch}, &state.Activate{Epoch: 1, First: first})

	key := identity.NewTokenKey()
	server := httptest.NewTLSServer(api.New(api.Config{Store: d.store, Cluster: d, Tokens: key}))
	b.Cleanup(server.Close)
	d.reader = must.Get(client.New(client.Config{
		Addresses: []string{server.Listener.Addr().String()}, Token: key.Issue(principal.Identity{Role: principal.Reader, Name: "ana"}),
		CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
	}))
	return d
}

func (d *onDisk) verify(contents int64) func(*testing.B) {
	return func(b *testing.B) {
		for b.Loop() {
			found := must.Get(d.reader.Verify(b.Context(), client.VerifyOptions{Contents: contents}))
			b.ReportMetric(float64(must.Get(found.Windows, found.Err())), "windows")
		}
	}
}

// BenchmarkHistoryOfAYear has 3.15 million windows without alerts.
func BenchmarkHistoryOfAYear(b *testing.B) {
	d := newOnDisk(b)
	for range 385 {
		head := d.store.Head()
		through := head.Last + state.MaxAbandoned
		d.commit(b, &state.Abandon{Through: through, NowMS: head.Schedule.Close(through + 9).UnixMilli()})
	}
	b.Run("verify", d.verify(1000))
}

// BenchmarkHistoryOfADay has 8,640 windows of 6,000 alerts.
func BenchmarkHistoryOfADay(b *testing.B) {
	d, alerts := newOnDisk(b), apitest.Scatter(6000, 2_000_000)
	for window := first; window < first+8640; window++ {
		d.commit(b, state.NewDecide(window, 1, alerts, nil, nil, 0), &state.AppendRecord{Window: window})
	}
	b.Run("verify-links", d.verify(1))
	b.Run("verify-contents", d.verify(0))
	b.Run("one-line", func(b *testing.B) {
		for b.Loop() {
			for _, err := range d.reader.Spells(b.Context(), "line-1999999", client.Period{}) {
				must.Do(err)
			}
		}
	})
}
