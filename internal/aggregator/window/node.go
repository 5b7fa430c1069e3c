package window

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// Heartbeats go this often while a young window is undecided, and otherwise at the idle rate.
	quickBeat, idleBeat = 25 * time.Millisecond, time.Second
	// silence is the least time without a heartbeat that counts. It allows for a lost packet.
	silence = 110 * time.Millisecond
	// longestBreather bounds what [breathe] adds to any wait.
	longestBreather = 15 * time.Millisecond
	// queuedDeliveries is how many may wait to be taken.
	queuedDeliveries = 4096
)

// Store is the replicated state.
type Store interface {
	Watch() (*state.Head, <-chan struct{})
	Set(window int64) (*wire.Set, error)
	Undecided(window int64) ([]uint32, error)
	CountUndecided(window int64) (int, error)
	LateAlerts(window int64) (*wire.LateList, error)
}

// Config joins a Node to its aggregator.
type Config struct {
	Mesh    *peer.Mesh
	Reports *reports.Store
	Store   Store
	Clock   *clock.Clock
	Uptime  *QuorumUptime
	// Leader returns the leader, or 0 while none is known, and the log's term.
	Leader func() (id, term uint64)
	// Voters returns the aggregators that vote.
	Voters func() []uint64
	// Vote, if set, returns whom this aggregator has voted for in that term, or 0.
	Vote func() uint64
	// Ask asks those of the collectors that are linked here for a window's report. It must not block.
	Ask func(window int64, collectors []uint32)
	// SendAway is called while the node is cut off. It must not block.
	SendAway func()
	// Commit returns once the commands are applied here, in order. It fails if the last is refused.
	Commit func(context.Context, []state.Command) error
	// Published is told of each window that this node has led to its label.
	Published func(Outcome)
	Logger    *slog.Logger
}

// Node is one aggregator's part in every window. It is safe for concurrent use.
type Node struct {
	Config
	self     uint64
	notes    sender
	requests chan delivered
	// pulls has the requests on missed windows.
	pulls      chan delivered
	handover   handover
	deliveries chan delivered
	leading    chan context.Context
	// weakBudget is the constant of that name, but in tests.
	weakBudget atomic.Int64
	// unanswered is what Unanswered returns.
	unanswered atomic.Int64
	progress   progress

	mu      sync.Mutex
	started time.Time
	peers   map[uint64]heartbeat
	// leaderless is how long this node has listened in vain for a leader that hears it too, and that it keeps up with.
	leaderless time.Duration
	// announced has when each epoch's first window became known, here or to a peer. It is zero for those that were known at the start.
	announced map[uint64]time.Time
	// announcedLate is the latest of those that came after its epoch's first close.
	announcedLate time.Time
	silences      silences
}

type sender interface {
	Send(to uint64, n note)
	Close()
}

type heartbeat struct {
	at, started, epochAt time.Time
	mutualAt             time.Time // the last heartbeat whose sender heard this node too
	decided              int64
	epoch, leader, leads uint64
	absent               []absence
	// unheard says that its sender did not hear this node.
	unheard bool
}

// missed reports whether its sender's quick heartbeats for an undecided window have stopped coming.
func (h heartbeat) missed(head *state.Head, window int64, now time.Time) bool {
	closed := head.Schedule.Close(window)
	return h.decided < window && now.Sub(later(h.at, closed)) > silence+now.Sub(closed)/8
}

// lacks reports whether its sender has yet to hear of an epoch, as when its disk hangs. It can then neither take reports nor answer.
func (h heartbeat) lacks(epoch uint64) bool { return !h.at.IsZero() && h.epoch < epoch }

type delivered struct {
	from uint64
	note
}

// New returns a node. Call it before the mesh is in use.
func New(config Config) *Node {
	n := &Node{
		Config: config, self: config.Mesh.Self(), peers: map[uint64]heartbeat{},
		requests: make(chan delivered, 1024), pulls: make(chan delivered, 1024), deliveries: make(chan delivered, queuedDeliveries), leading: make(chan context.Context),
	}
	n.Uptime.clock, n.handover.news = n.Clock, make(chan struct{}, 1)
	n.weakBudget.Store(weakBudget)
	n.notes = peer.NewStream(config.Mesh, "notes", n.receive)
	return n
}

// Run does the node's work until ctx ends.
func (n *Node) Run(ctx context.Context) {
	defer n.notes.Close()
	for head, _ := n.Store.Watch(); !n.Clock.Known() || head.Current == nil || head.Restored; head, _ = n.Store.Watch() {
		if clock.Sleep(ctx, quickBeat) != nil {
			return
		}
	}
	n.mu.Lock()
	n.started = n.Clock.Now()
	n.mu.Unlock()
	head, _ := n.Store.Watch()
	n.noteEpochs(head, time.Time{})
	var loops sync.WaitGroup
	loops.Go(func() { n.beat(ctx) })
	loops.Go(func() { n.hold(ctx) })
	loops.Go(func() { n.pull(ctx) })
	loops.Go(func() { n.lead(ctx) })
	loops.Go(func() { n.leadMissed(ctx) })
	loops.Wait()
}

// Lead has the node decide windows until leading ends.
func (n *Node) Lead(leading context.Context) error {
	select {
	case n.leading <- leading:
	case <-leading.Done():
	}
	<-leading.Done()
	return nil
}

// CutOff reports whether this node has had no leader for an Outage, or has lagged for as long. Reports are then better off elsewhere.
func (n *Node) CutOff() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.leaderless >= Outage
}

// Isolated reports whether a set is due, and this node is out of touch with the leader while no election will mend that:
// it lacks most voters, or a peer has a leader that it cannot reach.
// It knows that long before it is CutOff, and meanwhile cannot pass on the reports that it takes.
func (n *Node) Isolated() bool {
	head, _ := n.Store.Watch()
	leader, _ := n.Leader()
	now, voters := n.Clock.Now(), n.Voters()
	if now.Before(head.Schedule.Close(head.Decided() + 1)) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	lost := func(id uint64) bool { return n.lost(head, id, now) }
	if leader != 0 && leader != n.self && !lost(leader) {
		return false
	}
	reached := slices.DeleteFunc(slices.Clone(voters), lost)
	return 2*len(reached) <= len(voters) || leader != n.self && slices.ContainsFunc(reached, func(id uint64) bool {
		return n.peers[id].leader != 0 && lost(n.peers[id].leader)
	})
}

// lost reports whether a peer's heartbeats have stopped, in either direction, while a set is due. It needs n.mu.
func (n *Node) lost(head *state.Head, id uint64, now time.Time) bool {
	return id != n.self && (n.peers[id].unheard || n.peers[id].missed(head, head.Decided()+1, now))
}

// lags reports whether a replica lacks the leader's newest epoch or over a cutoff of its sets, as when its disk hangs.
// It would keep its collectors from hearing of that epoch, or that those windows are final.
func lags(head *state.Head, leader note) bool {
	return head.Current != nil && (leader.Epoch > head.EpochFor(math.MaxInt64).Number || leader.Decided-head.Decided() > max(1, int64(wire.Cutoff/head.Schedule.Window)))
}

// receive never blocks: what there is no room for is asked for again.
func (n *Node) receive(from uint64, note note) {
	head, _ := n.Store.Watch()
	n.mu.Lock()
	now, last := n.Clock.Now(), n.peers[from]
	if !note.Unheard {
		last.mutualAt = now
	}
	n.peers[from] = heartbeat{now, note.Started, note.EpochAt, last.mutualAt, note.Decided, note.Epoch, note.Leader, note.Leads, note.Absent, note.Unheard}
	n.hearSilences(note)
	n.mu.Unlock()
	leader, _ := n.Leader()
	if from == leader {
		n.hearStall(from, note)
	}
	if from == leader && !note.Unheard && !lags(head, note) { // A merger may know that only from this note.
		n.mu.Lock()
		n.leaderless = 0
		n.mu.Unlock()
	}
	if note.Request != nil && note.Request.Pull {
		offer(n.pulls, delivered{from, note})
	} else if note.Request != nil {
		offer(n.requests, delivered{from, note})
	}
	if note.Delivery != nil {
		offer(n.deliveries, delivered{from, note})
	}
}

func offer[T any](queue chan<- T, item T) {
	select {
	case queue <- item:
	default:
	}
}

func (n *Node) send(head *state.Head, to uint64, note note) {
	leader, term := n.Leader()
	if leader == n.self {
		note.Leads, note.Stalled, note.Complete = term, n.progress.stall(), n.progress.complete()
	}
	n.mu.Lock()
	note.Decided, note.Epoch, note.Started = head.Decided(), head.EpochFor(math.MaxInt64).Number, n.started
	if _, known := n.announced[note.Epoch]; known {
		note.EpochAt = later(n.announcedLate, n.started)
	}
	now, last := n.Clock.Now(), n.peers[to]
	if note.Delivery == nil && note.Request == nil && to != n.self && !head.IsMerger(n.self) && !head.IsMerger(to) {
		note.Silences = new(n.silences)
	}
	note.Unheard = to != n.self && (!last.fresh(now) || last.missed(head, head.Decided()+1, now))
	if !n.lost(head, leader, now) {
		note.Leader = leader
	}
	n.mu.Unlock()
	n.notes.Send(to, note)
}

// broadcast goes to every aggregator, but not from one merger to another.
func (n *Node) broadcast(head *state.Head, note note) {
	merger := head.IsMerger(n.self)
	if !merger {
		n.mu.Lock()
		note.Absent = n.absences(head, n.Clock.Now())
		n.mu.Unlock()
	}
	for _, a := range head.Aggregators {
		if !merger || !a.Merger {
			n.send(head, a.ID, note)
		}
	}
}

// beat sends the heartbeats. They also make TCP resend a lost note within a round trip, and not after its timeout.
func (n *Node) beat(ctx context.Context) {
	for ctx.Err() == nil {
		head, _ := n.Store.Watch()
		n.broadcast(head, note{})
		now := n.Clock.Now()
		newest := head.Schedule.LastClosed(now)
		pause := min(clock.UntilTick(idleBeat), head.Schedule.Close(newest+1).Sub(now)+quickBeat)
		if newest > head.Decided() {
			pause = min(pause, max(quickBeat, now.Sub(head.Schedule.Close(newest))/16))
		}
		_ = clock.Sleep(ctx, pause) // The loop's condition sees its error.
		n.mu.Lock()
		n.leaderless += pause // A longer sleep was this machine's own stall.
		n.mu.Unlock()
		n.progress.wait(pause)
		if n.CutOff() {
			n.SendAway()
		}
	}
}

// noteEpochs returns when each epoch that takes reports was announced. Until then, nobody could report on its windows.
func (n *Node) noteEpochs(head *state.Head, now time.Time) map[uint64]time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	announced := map[uint64]time.Time{}
	for active := range head.Epochs {
		if at, known := n.announced[active.Number]; known {
			announced[active.Number] = at
		} else if active.First != 0 {
			announced[active.Number] = now
		}
	}
	for _, last := range n.peers { // This node may have been the last to hear.
		for epoch, at := range announced {
			if last.epoch >= epoch && !last.epochAt.IsZero() {
				announced[epoch] = earlier(at, last.epochAt)
			}
		}
	}
	n.announced, n.announcedLate = announced, time.Time{}
	for active := range head.Epochs {
		if at := announced[active.Number]; at.After(head.Schedule.Close(active.First)) {
			n.announcedLate = later(n.announcedLate, at)
		}
	}
	return announced
}

// moments returns what the steps of each window see now.
func (n *Node) moments(head *state.Head, hasLeader bool) func(window int64) moment {
	now, resumed := n.Clock.Now(), time.Time{}
	if hasLeader {
		resumed = now.Add(-n.Uptime.Extend(0))
	}
	announced, merger := n.noteEpochs(head, now), head.IsMerger(n.self)
	return func(window int64) moment {
		resumed, epoch := resumed, head.EpochNumberFor(window)
		closed, decided := head.Schedule.Close(window), window <= head.Decided()
		if announced[epoch].After(closed) {
			resumed = later(resumed, announced[epoch])
		}
		var silent []uint64
		var lostAt time.Time
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, a := range head.Aggregators {
			last, suspect := n.peers[a.ID], a.ID != n.self
			if suspect && merger && a.Merger {
				last, suspect = n.hearsay(head, a.ID, now)
			}
			if !suspect || !n.silent(last, head, window, now) {
				continue
			}
			if silent = append(silent, a.ID); !last.lacks(epoch) {
				lostAt = later(lostAt, last.at)
			}
		}
		return moment{
			now: now, closed: closed, start: later(closed, resumed), resumed: resumed, lostAt: lostAt,
			decided: decided, silent: func(id uint64) bool { return slices.Contains(silent, id) },
		}
	}
}

// silent reports whether a window must do without an aggregator, given its last heartbeat. It needs n.mu.
func (n *Node) silent(last heartbeat, head *state.Head, window int64, now time.Time) bool {
	return window > head.Decided() && last.missed(head, window, now) || last.lacks(head.EpochNumberFor(window)) || now.Sub(later(last.at, n.started)) > 5*idleBeat/2
}

// liveWindows returns the closed windows that have no set, and can still be published.
func liveWindows(head *state.Head, now time.Time) (first, last int64) {
	return max(head.Decided(), head.Schedule.LastOverdue(now)) + 1, head.Schedule.LastClosed(now)
}

// unfinished reports whether a key names a window whose set or late list is still to be committed.
func unfinished(head *state.Head, key reports.Key) bool {
	return takesReports(head, key.Window) && head.EpochNumberFor(key.Window) == key.Epoch
}

func takesReports(head *state.Head, window int64) bool {
	return !head.LateFinal(window) && !head.Shelved(window)
}

func keyOf(head *state.Head, window int64) reports.Key {
	return reports.Key{Window: window, Epoch: head.EpochNumberFor(window)}
}

// breathe keeps a loop that is woken without a pause, as by a storm's views or commits, to a third of a core.
// Each of its steps visits every committee. It began the last at the given time.
func breathe(ctx context.Context, began time.Time) {
	if took := time.Since(began); took >= time.Millisecond/2 {
		_ = clock.Sleep(ctx, min(2*took, longestBreather)) // The loop sees its error.
	}
}

// untilNextClose is capped, since the cluster's clock may be set meanwhile.
func untilNextClose(schedule wire.Schedule, now time.Time) time.Duration {
	return min(clock.UntilTick(time.Second), schedule.Close(schedule.LastClosed(now)+1).Sub(now))
}
