// Package apitest serves the real API and state machine over TLS, on replicas
// whose log is a slice in memory. A test decides the windows, and says which
// replicas are behind, cut off or paused.
package apitest

import (
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

// First is a test cluster's first window.
const First int64 = 179_900_000

// Clear is the strength of a clear fault.
const Clear wire.Strength = 255

// Options describes a test cluster. It has two committees of five.
type Options struct {
	// Inventory is 960 synthetic lines by default: one node of 20 ports.
	Inventory *topology.Inventory
	// Replicas is 3 by default.
	Replicas int
	// SignOn, if set, gives each replica its identity provider.
	SignOn func(addresses []string) *signon.Provider
	// CheckMetricConfig is needed only by a test that sets one.
	CheckMetricConfig func(text []byte) error
	// SpoolFolder is that of api.Config.
	SpoolFolder string
	// Wrap, if set, goes around each replica's handler.
	Wrap func(http.Handler) http.Handler
}

// Cluster is a set of replicas. It ends with the test.
type Cluster struct {
	// Dir is the folder that init made.
	Dir      string
	Replicas []*Replica
	Tokens   *folder.Keyring
	// Book has what the aggregators have seen of the collectors, and Unasked the id of one that does not say.
	Book    census.Book
	Unasked atomic.Uint64

	t       testing.TB
	tracker *incident.Tracker
	tracked int64
	stall   atomic.Int64

	mu       sync.Mutex
	log      [][]byte
	primary  *Replica // It serves no one, and is never behind.
	suspects []suspects.Finding
}

// New starts a cluster in which no window is decided yet.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.Inventory == nil {
		options.Inventory = topology.SyntheticInventory(960)
	}
	if options.Replicas == 0 {
		options.Replicas = 3
	}
	c := &Cluster{Dir: filepath.Join(t.TempDir(), "cluster"), t: t}
	c.primary = newReplica(c, 0)
	var listeners []net.Listener
	var addresses []string
	for range options.Replicas {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	must.Do(folder.Init(c.Dir, folder.Options{
		Inventory: options.Inventory, Collectors: placement.SyntheticCollectors(10), PerLine: 5,
		Aggregators: addresses, Key: &placement.Key{},
	}))
	c.Tokens = must.Get(folder.LoadOperator(c.Dir)).Tokens
	for i, listener := range listeners {
		node := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, i)))
		c.Replicas = append(c.Replicas, newReplica(c, i))
		if options.SignOn != nil {
			c.Replicas[i].signOn = options.SignOn(addresses)
		}
		c.Replicas[i].serve(listener, node, options)
	}
	c.found()
	return c
}

func (c *Cluster) found() {
	node := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, 0)))
	epoch := must.Get(must.Get(node.FirstEpoch()).MarshalBinary())
	c.Commit(&state.Bootstrap{Cluster: node.ID, Schedule: node.Schedule}, &state.Stage{Epoch: epoch}, &state.Activate{Epoch: 1, First: First})
	c.tracker = incident.NewTracker(incident.DefaultPolicy(), node.Schedule)
}

// Client returns a client of all the replicas, with the token of "ana" in a role.
func (c *Cluster) Client(role principal.Role) *client.Client {
	access := must.Get(folder.LoadClient(c.Dir, principal.Reader))
	reader := must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: c.Token(role), Timeout: time.Minute}))
	c.t.Cleanup(reader.Close)
	return reader
}

// Token returns the token of "ana" in a role.
func (c *Cluster) Token(role principal.Role) string {
	return c.Tokens.Issue(principal.Identity{Role: role, Name: "ana"})
}

// Head is the state with all that is committed.
func (c *Cluster) Head() *state.Head { return c.primary.store.Head() }

// Now is a second after the end of the last window, and any Stall.
func (c *Cluster) Now() time.Time {
	return c.Head().Schedule.End(c.Head().Last).Add(time.Second + time.Duration(c.stall.Load()))
}

// Stall sets how much time has passed without a window.
func (c *Cluster) Stall(d time.Duration) { c.stall.Store(int64(d)) }

// Commit appends commands to the log. None may be refused.
func (c *Cluster) Commit(commands ...state.Command) {
	c.t.Helper()
	for _, command := range commands {
		must.Get(c.submit(command))
	}
}

func (c *Cluster) submit(command state.Command) ([]byte, error) {
	data, err := state.Encode(command)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.log = append(c.log, data)
	outcome := c.primary.catchUp()
	for _, r := range c.Replicas {
		if r.Condition() == Healthy {
			r.catchUp()
		}
	}
	return state.Outcome(outcome)
}

// Decide publishes the next window, and returns its number. Its alerts are clear faults.
func (c *Cluster) Decide(alerts, blind []uint32) int64 {
	return c.DecideAfter(40*time.Millisecond, Alerts(alerts), blind)
}

// DecideAfter commits the next window so long after its close.
func (c *Cluster) DecideAfter(latency time.Duration, alerts []wire.Alert, blind []uint32) int64 {
	c.t.Helper()
	head := c.Head()
	window := head.Last + 1
	c.Commit(state.NewDecide(window, head.Current.Number, alerts, blind, nil, len(blind)),
		&state.AppendRecord{Window: window, NowMS: head.Schedule.Close(window).Add(latency).UnixMilli()})
	return window
}

// Track brings the incidents up to the last window, and keeps their opening evidence.
func (c *Cluster) Track() {
	c.t.Helper()
	head := c.Head()
	for window := max(c.tracked+1, head.Oldest); window <= head.Last; window++ {
		record := must.Get(c.primary.store.Record(window))
		changes := must.Get(c.tracker.Step(incident.Window{Record: record, Labels: head.Facts}, must.Get(c.primary.store.Epoch(record.Epoch))))
		track := state.NewTrack(c.tracked, window, changes)
		track.AddMoves(c.tracker.NewMoves())
		c.Commit(track)
		c.tracked = window
		for _, change := range changes {
			keep := &state.KeepEvidence{Incident: change.Incident.ID}
			for _, line := range change.Incident.Sample {
				e := state.LineEvidence{Line: line.ID, Testimonies: testimonies(head.Current.Epoch, line.ID)}
				if change.Incident.Kind == incident.Fault {
					e.Reason = Reason
				}
				keep.Lines = append(keep.Lines, e)
			}
			c.Commit(keep)
		}
	}
}

// Suspect sets what the replicas say of suspects.
func (c *Cluster) Suspect(findings ...suspects.Finding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.suspects = findings
}

// Lines returns the ids in [from, to).
func Lines(from, to uint32) []uint32 {
	ids := make([]uint32, to-from)
	for i := range ids {
		ids[i] = from + uint32(i)
	}
	return ids
}

// Scatter spreads alerts of many strengths over an inventory, the same way each time.
func Scatter(count, lines int) []wire.Alert {
	random := rand.New(rand.NewPCG(1, 2))
	alerts, step := make([]wire.Alert, count), lines/count
	for i := range alerts {
		alerts[i] = wire.Alert{Line: uint32(i*step + random.IntN(step)), E: wire.Strength(128 + random.IntN(128))}
	}
	return alerts
}

// Alerts makes each line a clear fault.
func Alerts(lines []uint32) []wire.Alert {
	alerts := make([]wire.Alert, len(lines))
	for i, line := range lines {
		alerts[i] = wire.Alert{Line: line, E: Clear}
	}
	return alerts
}
