package apitest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Condition is how a replica behaves.
type Condition int32

// The conditions.
const (
	Healthy    Condition = iota
	Behind               // applies nothing until a barrier
	CutOff               // applies nothing, and its barriers fail
	Recovering           // is cut off, and not serving
	Paused               // takes requests, and never answers
	Forgetful            // commits a change, but loses the answer
	Slow                 // passes a barrier only as its caller stops waiting
	Stopping             // commits a change, and can then read nothing, as when its disk has just filled
)

// evidenceWindows is how many windows' reports a replica holds.
const evidenceWindows = 3

// Replica is one aggregator. It implements api.Cluster.
type Replica struct {
	Address string
	// Barriers counts the barriers that it was asked for.
	Barriers atomic.Int64
	// LongAlone says that it has passed no barrier for longer than api.RevocationBound.
	LongAlone atomic.Bool
	// DeclaredAlone says that an administrator has touched its file `alone`.
	DeclaredAlone atomic.Bool
	// Submits counts the commands that it has sent on.
	Submits atomic.Int64

	cluster   *Cluster
	index     int
	server    *http.Server
	signOn    *signon.Provider
	condition atomic.Int32
	stopped   atomic.Bool
	applied   int // under the cluster's lock
	onAppend  func()

	mu    sync.RWMutex
	disk  *statetest.Disk
	store *state.Store
}

func newReplica(c *Cluster, index int) *Replica {
	r := &Replica{cluster: c, index: index, disk: statetest.NewDisk()}
	r.store = state.NewStore(func(read func(raftlog.Reader) error) error {
		if r.stopped.Load() {
			return raftlog.ErrStopped
		}
		r.mu.RLock()
		defer r.mu.RUnlock()
		return read(r.disk)
	})
	return r
}

func (r *Replica) serve(listener net.Listener, node *folder.Aggregator, options Options) {
	handler := api.New(api.Config{Store: r.store, Cluster: r, Admin: editor{Replica: r}, Tokens: node.Tokens, SignOn: r.signOn, InContact: func(limit time.Duration) bool {
		return r.DeclaredAlone.Load() || limit > 0 && !r.LongAlone.Load()
	}, CheckMetricConfig: options.CheckMetricConfig, SpoolFolder: options.SpoolFolder})
	if options.Wrap != nil {
		handler = options.Wrap(handler)
	}
	r.Address = node.Address()
	r.server = &http.Server{
		TLSConfig:   node.Credentials.ServerTLS("h2", "http/1.1"),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return api.Greet(r.store)(ctx) },
		ErrorLog:    slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if r.Condition() == Paused {
				<-request.Context().Done()
				return
			}
			handler.ServeHTTP(w, request)
		}),
	}
	go r.server.ServeTLS(listener, "", "") //nolint:errcheck // It ends with Kill.
	r.cluster.t.Cleanup(r.Kill)
}

// Kill closes the replica's address and connections, for good.
func (r *Replica) Kill() { r.server.Close() }

// Condition returns how the replica behaves.
func (r *Replica) Condition() Condition { return Condition(r.condition.Load()) }

// Set changes how the replica behaves.
func (r *Replica) Set(condition Condition) {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	if r.condition.Store(int32(condition)); condition == Healthy {
		r.catchUp()
	}
}

// AlterItem changes what a stream holds for a window in place, as a bug or a bad disk might.
func (r *Replica) AlterItem(stream raftlog.Stream, window int64, change func(stored []byte)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.disk.Stored(stream, uint64(window)))
}

// AlterKey is AlterItem for a key's value.
func (r *Replica) AlterKey(key []byte, change func(stored []byte)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	stored, _ := r.disk.Get(key) // It is in memory.
	change(stored)
	r.disk.Set(key, stored)
}

// OnAppend has a function called in the midst of each command that appends to a stream.
func (r *Replica) OnAppend(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onAppend = do
}

type watchedTx struct {
	raftlog.Tx
	onAppend func()
}

func (tx watchedTx) Append(stream raftlog.Stream, seq uint64, value []byte) {
	if tx.Tx.Append(stream, seq, value); tx.onAppend != nil {
		tx.onAppend()
	}
}

// catchUp applies the rest of the log, and returns the last outcome.
func (r *Replica) catchUp() (outcome []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; r.applied < len(r.cluster.log); r.applied++ {
		var err error
		if outcome, err = r.store.Apply(watchedTx{r.disk, r.onAppend}, r.cluster.log[r.applied]); err != nil {
			r.cluster.t.Errorf("replica %d: %v", r.index, err)
		}
		r.store.Publish()
	}
	return outcome
}

// Serving implements api.Cluster.
func (r *Replica) Serving() bool { return r.Condition() != Recovering }

// Barrier implements api.Cluster.
func (r *Replica) Barrier(ctx context.Context) error {
	slow := r.Condition() == Slow
	if r.Barriers.Add(1); slow {
		<-ctx.Done()
	}
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	if condition := r.Condition(); condition == CutOff || condition == Recovering {
		return errors.New("no leader")
	}
	r.catchUp()
	return nil
}

// Submit implements api.Cluster.
func (r *Replica) Submit(ctx context.Context, command state.Command) ([]byte, error) {
	r.Submits.Add(1)
	command, err := state.Guard(ctx, command)
	if err != nil {
		return nil, err
	}
	result, err := r.cluster.submit(command)
	r.stopped.Store(r.Condition() == Stopping)
	if r.Condition() == Forgetful {
		return nil, raftlog.ErrOutcomeUnknown
	}
	return result, err
}

// Record implements api.Cluster.
func (r *Replica) Record(_ context.Context, act state.Act) { r.cluster.Commit(state.NewRecorded(act)) }

// SaveRevocations implements api.Cluster. These replicas are never restored.
func (r *Replica) SaveRevocations(context.Context) error {
	if r.Condition() == CutOff {
		return errors.New("no majority")
	}
	return nil
}

// Keep implements api.Cluster.
func (*Replica) Keep(context.Context) {}

// Now implements api.Cluster.
func (r *Replica) Now() time.Time { return r.cluster.Now() }

// Status implements api.Cluster. Replica 0 leads, and a recovery waits for it.
func (r *Replica) Status(context.Context) client.Status {
	status := client.Status{Self: r.index, Term: 1, Time: r.Now(), CollectorsHeard: 10}
	if r.Condition() == CutOff {
		status.Leader = client.NoLeader
	}
	for _, other := range r.cluster.Replicas {
		entry := client.AggregatorStatus{
			Index: other.index, Address: other.Address, Voter: true, Reachable: other.Condition() != Paused,
			Serving: other.Serving(), Phase: raftlog.PhaseServing, LastWindow: other.store.Head().Latest,
		}
		if !entry.Serving {
			entry.Phase, entry.WaitingFor = raftlog.PhaseRecovering, []int{0}
		}
		status.Aggregators = append(status.Aggregators, entry)
	}
	return status
}

// Evidence implements api.Cluster.
func (r *Replica) Evidence(_ context.Context, window int64, line uint32) ([]wire.Testimony, error) {
	if window <= r.cluster.Head().Last-evidenceWindows {
		return nil, nil
	}
	record, err := r.store.Record(window)
	if err != nil {
		return nil, err
	}
	epoch, err := r.store.Epoch(record.Epoch)
	if err != nil {
		return nil, err
	}
	said := testimonies(epoch, line)
	if annex, _ := r.store.Annex(window); slices.Contains(annex.Off, line) {
		for at := range said[2:] {
			said[2+at] = wire.Testimony{Collector: said[2+at].Collector, Verdict: wire.Off}
		}
	}
	return said, nil
}

// Reason is that of every fault. Its metric's name would be markup, or a formula, if it were not kept as text.
var Reason = wire.Reason{Metric: "=<b>rx</b>_dbm", Value: -31.24, Expected: -19.4}

// Why implements api.Cluster.
func (*Replica) Why(context.Context, int64, uint32, []wire.Testimony) wire.Reason { return Reason }

// testimonies has one collector missing, one passing the line, and three finding it faulty.
func testimonies(epoch *placement.Epoch, line uint32) []wire.Testimony {
	committee, _, watched := epoch.Position(line)
	if !watched {
		return nil
	}
	seats := epoch.Committees[committee].Members
	return []wire.Testimony{
		{Collector: seats[0], Verdict: wire.Missing},
		{Collector: seats[1], Verdict: wire.Outlier, P: fdr.Strong},
		{Collector: seats[2], Verdict: wire.Normal},
		{Collector: seats[3], Verdict: wire.Outlier, P: fdr.Strong + 2000},
		{Collector: seats[4], Verdict: wire.Outlier, P: fdr.Strong + 1000},
	}
}

// Suspects implements api.Cluster.
func (r *Replica) Suspects(context.Context) ([]suspects.Finding, error) {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.suspects, nil
}

// Vouch implements api.Cluster. It ends a recovery.
func (r *Replica) Vouch() error {
	if r.Serving() {
		return errors.New("this aggregator is not recovering")
	}
	r.Set(Healthy)
	return nil
}
