package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// ErrRestored ends a merger whose cluster was restored from a backup. What it holds is of another history, so it must be run afresh.
var ErrRestored = errors.New("the cluster was restored from a backup")

var errNoVoter = errors.New("no voter is being followed")

const (
	// redial is the pause before a merger tries the next voter.
	redial = 100 * time.Millisecond
	// homeAfter is how many pulses its preferred voter must have been heard for, before it goes back to that one.
	homeAfter = 30
)

// follower is a merger's source. It follows one voter at a time. See feed.go.
type follower struct {
	node *node
	// anyLineage dials as a merger with no state would, since one that is refused could not learn of a restore.
	anyLineage *peer.Mesh
	// current is nil until a voter has briefed the merger. Its session may be over.
	current atomic.Pointer[following]
	// replicas and polls are replaced, never modified.
	replicas       atomic.Pointer[[]raftlog.Member]
	polls          atomic.Pointer[map[int]*wire.Anchors]
	storm, stopped atomic.Bool
	// noting keeps replicas and its file in step.
	noting sync.Mutex
	// calls has a place for each call that is out. Each takes a connection.
	calls   chan struct{}
	answers pollAnswers
}

type following struct {
	voter uint64
	*peer.End[word, briefing]
}

// newFollower begins with the replicas in the folder, and those that the merger last knew. All of the former may have left.
func newFollower(s *node) *follower {
	const mostCalls = 16
	f := &follower{node: s, calls: make(chan struct{}, mostCalls)}
	f.anyLineage = peer.NewMesh(s.id, func(ctx context.Context, id uint64) (net.Conn, error) {
		return s.dialAs(ctx, id, func() uint64 { return noLineage })
	})
	replicas, remembered := logMembers(s.Folder), []raftlog.Member{}
	if text, err := os.ReadFile(s.Folder.ReplicasPath); err == nil && json.Unmarshal(text, &remembered) == nil {
		listed := idsOf(replicas)
		replicas = append(replicas, slices.DeleteFunc(remembered, func(m raftlog.Member) bool { return slices.Contains(listed, m.ID) })...)
	}
	f.replicas.Store(&replicas)
	f.polls.Store(&map[int]*wire.Anchors{})
	return f
}

// Status implements source.
func (f *follower) Status() raftlog.Status {
	status := raftlog.Status{Phase: raftlog.PhaseCatchingUp, Members: *f.replicas.Load()}
	if f.current.Load() != nil && !f.stopped.Load() {
		status.Serving, status.Phase = true, raftlog.PhaseServing
		status.Leader, status.Term = f.node.windows.Claimant()
	}
	return status
}

// Barrier implements source.
func (f *follower) Barrier(ctx context.Context) error {
	for {
		if leader := f.Status().Leader; leader != 0 {
			if _, err := barrierCall.Call(ctx, f.node.mesh, leader, keeping{}); err == nil {
				return nil
			}
		}
		if err := clock.Sleep(ctx, redial); err != nil {
			return err
		}
	}
}

// run follows one voter after another, until ctx ends or the cluster has been restored.
func (f *follower) run(ctx context.Context) error {
	defer f.stopped.Store(true)
	complaint := rate.Sometimes{Interval: complainEvery}
	for voter := uint64(0); ; {
		voter = f.after(voter)
		err := f.follow(ctx, voter)
		if errors.Is(err, ErrRestored) {
			return err
		} else if errors.Is(err, errHomeward) {
			voter = 0
			continue
		}
		if f.awaitLeader(ctx); ctx.Err() != nil {
			return nil
		}
		complaint.Do(func() { f.node.Logger.Info("looking for a voter to follow", "tried", voter-1, "error", err) })
	}
}

// awaitLeader pauses between attempts. No voter feeds without a leader, so in an outage they are a pulse apart.
func (f *follower) awaitLeader(ctx context.Context) {
	for began := time.Now(); clock.Sleep(ctx, redial) == nil && time.Since(began) < pulse; {
		if status := f.Status(); !status.Serving || status.Leader != 0 {
			return
		}
	}
}

// preferred lists the voters: first those at this merger's site, and otherwise by a hash that spreads the mergers.
func (f *follower) preferred() []uint64 {
	s := f.node
	sites, voters := s.store.Head().Sites, placement.Owners(int(s.id), s.windows.Voters())
	if f.current.Load() == nil {
		sites = s.Folder.Aggregators.Sites()
	}
	far := func(id uint64) int { return int(number(sites[id] != sites[s.id])) }
	slices.SortStableFunc(voters, func(a, b uint64) int { return far(a) - far(b) })
	return voters
}

// after returns the voter to try after another, or after 0. It skips those that are not heard, unless none is.
func (f *follower) after(last uint64) uint64 {
	voters := f.preferred()
	next := slices.Index(voters, last) + 1
	voters = slices.Concat(voters[next:], voters[:next])
	return voters[max(0, slices.IndexFunc(voters, f.node.windows.Hears))]
}

var errHomeward = errors.New("the preferred voter is back")

// follow takes a voter's briefings, and returns why they ended.
func (f *follower) follow(ctx context.Context, voter uint64) error {
	s := f.node
	session, err := feedSession.Dial(ctx, f.anyLineage, voter)
	if err != nil {
		return err
	}
	defer session.Close(nil)
	first, this := word{Lineage: s.lineage(), Wanted: f.wanted()}, &following{voter, session}
	for active := range s.store.Head().Listers {
		first.Epochs = append(first.Epochs, active.Number)
	}
	session.Send(first)
	for polls := (map[int]*wire.Anchors{}); ; {
		var b briefing
		select {
		case b = <-session.Received:
		case <-session.Done():
			return context.Cause(session)
		}
		if own := s.lineage(); own < b.Lineage {
			return ErrRestored
		} else if own != b.Lineage && own != noLineage {
			return errNotHeard
		}
		if err := f.take(b.News); err != nil {
			return err
		}
		polls = maps.Clone(polls)
		maps.Copy(polls, b.Opened)
		for _, committee := range b.Closed {
			delete(polls, committee)
		}
		f.polls.Store(new(polls))
		if f.storm.Store(b.Storm); f.current.Swap(this) != this {
			s.Logger.Info("following a voter", "voter", voter-1)
			go f.tend(this, first.Wanted)
		}
	}
}

func (f *follower) take(news *state.News) error {
	s := f.node
	if news == nil {
		return nil
	}
	if err := s.store.Take(news); err != nil || news.Setup == nil {
		return err
	}
	f.setReplicas(asMembers(s.store.Head().Replicas()))
	return nil
}

// redirect takes a leader's word for who the replicas are, unless a voter keeps this merger up to date.
func (f *follower) redirect(replicas []raftlog.Member) {
	if now := f.current.Load(); now == nil || now.Err() != nil {
		f.setReplicas(replicas)
	}
}

func (f *follower) setReplicas(replicas []raftlog.Member) {
	f.noting.Lock()
	defer f.noting.Unlock()
	if s := f.node; !slices.Equal(replicas, *f.replicas.Swap(&replicas)) {
		text, _ := json.Marshal(replicas) // This type always encodes.
		if err := durable.Replace(s.Folder.ReplicasPath, 0o600, durable.Bytes(text)); err != nil {
			s.Logger.Warn("cannot note the voters for the next start", "error", err)
		}
	}
}

// tend tells a voter which committees report here, and leaves it when another would be better.
func (f *follower) tend(this *following, told []bool) {
	windows := f.node.windows
	for lagging, homeHeard := 0, 0; this.Err() == nil; _ = clock.Tick(this, pulse) {
		if wanted := f.wanted(); !slices.Equal(wanted, told) {
			this.Send(word{Wanted: wanted})
			told = wanted
		}
		home := f.preferred()[0]
		if lagging = streak(lagging, windows.Lags()); lagging > 2 {
			this.Close(errors.New("it is not keeping up with the log"))
		}
		if homeHeard = streak(homeHeard, home != this.voter && windows.Hears(home)); homeHeard > homeAfter {
			this.Close(errHomeward)
		}
	}
}

func streak(count int, goesOn bool) int {
	if goesOn {
		return count + 1
	}
	return 0
}

// wanted says, by committee, which send their reports or copies here, or should.
func (f *follower) wanted() (wanted []bool) {
	s := f.node
	head := s.store.Head()
	for _, active := range []*state.ActiveEpoch{head.Current, head.Next} {
		if active == nil {
			continue
		}
		wanted = append(wanted, make([]bool, max(0, len(active.Committees)-len(wanted)))...)
		for committee, heard := range s.reports.Heard(active) {
			rank := slices.Index(head.Owners(committee), s.id)
			wanted[committee] = wanted[committee] || heard != 0 || 0 <= rank && rank < wire.Copies
		}
	}
	return wanted
}

// keepTime takes the cluster's time from the voter, whose clock has weighed all the voters'.
// It does not take the uptime. A collector that found no merger heard of no new address, just as in an outage of the voters.
func (f *follower) keepTime(ctx context.Context) {
	for s := f.node; clock.Tick(ctx, s.pulsePause()) == nil; {
		if now := f.current.Load(); now != nil {
			s.askTime(now, now.voter, func(h health, asked time.Time) {
				if !h.Now.IsZero() {
					s.clock.Observe(0, h.Now, asked, 1)
					s.clock.TellLead(h.Lead)
				}
			})
		}
	}
}
