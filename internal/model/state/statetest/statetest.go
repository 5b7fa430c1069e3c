// Package statetest runs the state machine in memory, without a log, for tests.
package statetest

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Replica is a store whose commands commit at once. It is safe for concurrent use.
type Replica struct {
	*state.Store
	mu   sync.RWMutex
	disk *Disk
}

// New returns a replica of a cluster of five aggregators, whose epoch starts at window first.
func New(t testing.TB, schedule wire.Schedule, epoch *placement.Epoch, first int64) *Replica {
	t.Helper()
	r := open(NewDisk())
	encoded, err := epoch.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	members := &state.SetAggregators{}
	for id := range uint64(5) {
		members.Aggregators = append(members.Aggregators, state.Aggregator{ID: id + 1, Address: fmt.Sprint("127.0.0.1:", id+1), Level: state.KnownCommandLevel})
	}
	r.Must(t, &state.Bootstrap{Cluster: "test", Schedule: schedule}, members, &state.TrackFaults{},
		&state.Stage{Epoch: encoded}, &state.Activate{Epoch: epoch.Number, First: first})
	return r
}

func open(d *Disk) *Replica {
	r := &Replica{disk: d}
	r.Store = state.NewStore(func(read func(raftlog.Reader) error) error {
		r.mu.RLock()
		defer r.mu.RUnlock()
		return read(reader{r.disk})
	})
	return r
}

// Restarted returns a replica that has loaded a copy of this one's storage.
func (r *Replica) Restarted(t testing.TB) *Replica {
	t.Helper()
	r.mu.RLock()
	defer r.mu.RUnlock()
	again := open(r.disk.clone())
	if err := again.Load(again.disk); err != nil {
		t.Fatal(err)
	}
	again.Publish()
	return again
}

// RestoredWithout is Restarted, from a backup that could not read some items, and took what the store holds in their place.
func (r *Replica) RestoredWithout(t testing.TB, gap raftlog.Gap) *Replica {
	t.Helper()
	backup := r.Restarted(t)
	backup.disk.lose(gap, r.Held(gap.Stream, gap.From, gap.To))
	return backup.Restarted(t)
}

// WithoutKeys is Restarted, from a backup that could not read some keys.
func (r *Replica) WithoutKeys(t testing.TB, lost raftlog.LostKeys) *Replica {
	t.Helper()
	backup := r.Restarted(t)
	backup.disk.deleteKeys(func(key string) bool { return string(lost.From) <= key && key < string(lost.To) })
	return backup.Restarted(t)
}

// WithHeldKeys is Restarted, from a backup that took from memory all the keys that it could.
func (r *Replica) WithHeldKeys(t testing.TB) *Replica {
	t.Helper()
	held := NewDisk()
	from, to, err := r.HeldKeys(held.Set)
	if err != nil {
		t.Fatal(err)
	}
	backup := r.WithoutKeys(t, raftlog.LostKeys{From: from, To: to})
	for key, value := range held.all() {
		backup.disk.Set([]byte(key), value)
	}
	return backup.Restarted(t)
}

// AlterKey replaces a key's stored value, which only a restart reads.
func (r *Replica) AlterKey(key string, alter func([]byte) []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, value, _ := r.disk.keys.Get(key)
	r.disk.Set([]byte(key), alter(value))
}

// Rot makes a stream's items in [from, to) unreadable, as a corrupt block does.
func (r *Replica) Rot(stream raftlog.Stream, from, to uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	items := r.disk.span(stream, from, to)
	for i := range items {
		items[i].rotten = true
	}
}

// Commit applies a command, and returns its result or its refusal.
func (r *Replica) Commit(command state.Command) ([]byte, error) {
	encoded, err := state.Encode(command)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	outcome, err := r.Apply(r.disk, encoded)
	if err != nil {
		return nil, err
	}
	r.Publish()
	return state.Outcome(outcome)
}

// Must applies commands, and fails the test if one is refused.
func (r *Replica) Must(t testing.TB, commands ...state.Command) {
	t.Helper()
	for _, command := range commands {
		if _, err := r.Commit(command); err != nil {
			t.Fatalf("%T: %v", command, err)
		}
	}
}

// Size returns the bytes of all stored keys and values.
func (r *Replica) Size() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.disk.size()
}

// ChangeLines returns the commands that put an inventory, given as CSV, in force after the next window.
func ChangeLines(head *state.Head, lines string) []state.Command {
	latest := head.Newest()
	inventory := must.Get(topology.ReadInventory(strings.NewReader(lines), latest.Inventory))
	plan := state.Plan{Edited: must.Get(latest.Edited(inventory, head.NextNumber(), head.FirstEditable(), placement.Change{}))}
	if staged := head.Staged(); staged != nil {
		plan.Staged = must.Get(staged.Following(plan.Edited))
	}
	var edits []facts.Edit
	for _, line := range inventory.ActiveIDs() {
		if patch, differs := head.Facts.PatchTo(inventory.Listed, line); differs {
			edits = append(edits, facts.Edit{Line: line, Patch: patch})
		}
	}
	plan.Facts = facts.EncodeEdits(edits)
	return []state.Command{must.Get(state.NewChangeEpoch(head, plan))}
}

// Keep returns the command that stores some anchors for a line, from answers that have just come.
func Keep(head *state.Head, line uint32, anchors ...anchor.Anchor) *state.KeepAnchors {
	var pack anchor.Pack
	pack.Add(anchor.Line{Number: line, Anchors: anchor.Sort(anchors)}, math.MaxInt)
	return &state.KeepAnchors{Revision: head.Revision, Asked: head.Last, Lines: pack.Bytes()}
}

// Silences returns all that are listed, by id.
func (r *Replica) Silences() ([]incident.Silence, error) { return r.SilencesSince(time.Time{}) }
