package core

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// flaw is a safeguard that a simulation leaves out, to show that it matters.
type flaw int

const (
	noFlaw flaw = iota
	noGuard
	noSync
	noWitnesses
)

// world is a simulated cluster and its network. A seed fixes all that happens in it.
type world struct {
	rand  *rand.Rand
	flaw  flaw
	now   int
	hosts []*host
	// flights holds messages by the tick at which they arrive.
	flights map[int][]Message
	// blocked holds, for each direction, the tick until which it delivers nothing.
	blocked map[[2]uint64]int
	// remembers gives the hosts a memory that outlives their processes.
	remembers bool
	// longestLoad, if set, is the most ticks for which a start goes on loading.
	longestLoad int
	// calm stops all faults.
	calm  bool
	trace func(string, ...any)

	// Each seed draws its own weather.
	keep                                         int
	lossRate, strayRate, applyRate               float64
	faultRate, ambushRate, changeRate, writeRate float64

	record
}

// record is what the checks remember.
type record struct {
	entries     map[uint64]*pb.Entry
	states      map[uint64]uint64
	leaders     map[uint64]uint64
	commands    map[uint64][]byte
	lastApplied uint64
	committed   Point
	membership  Membership
	// fenceOwed is the lowest term that is below none that exists, and above every candidacy.
	fenceOwed uint64
	// fewestVoters is the size of the smallest membership ever proposed or used.
	fewestVoters int
	seen         coverage
}

// coverage counts the events that a run is meant to include.
type coverage struct{ commands, installs, changes, lostDisks, strays, elections, resumptions int }

func (c *coverage) add(d coverage) {
	*c = coverage{
		c.commands + d.commands, c.installs + d.installs, c.changes + d.changes,
		c.lostDisks + d.lostDisks, c.strays + d.strays, c.elections + d.elections, c.resumptions + d.resumptions,
	}
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newWorld(seed uint64, f flaw) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	w := &world{
		rand: r, flaw: f, flights: map[int][]Message{}, blocked: map[[2]uint64]int{},
		keep: pick(r, 2, 8, 1000), lossRate: pick(r, 0, 0.02, 0.15), strayRate: pick(r, 0, 0.02, 0.1),
		applyRate: pick(r, 0.2, 0.9), faultRate: pick(r, 0.01, 0.03, 0.06), ambushRate: pick(r, 0, 0.005, 0.05),
		changeRate: pick(r, 0, 0, 0.1), writeRate: pick(r, 0.03, 0.15),
	}
	voters := pick(r, 3, 5, 5)
	w.record = record{
		entries: map[uint64]*pb.Entry{}, states: map[uint64]uint64{}, leaders: map[uint64]uint64{},
		commands: map[uint64][]byte{}, fewestVoters: voters,
	}
	for i := range voters + r.IntN(2) {
		w.membership.Members = append(w.membership.Members, Member{ID: uint64(i + 1), Voter: i < voters})
	}
	for i := range len(w.membership.Members) + int(10*w.changeRate) {
		h := &host{id: uint64(i + 1), w: w, votes: map[uint64]uint64{}}
		h.disk.put(image{}, true)
		if i < len(w.membership.Members) {
			h.disk.put(bootstrapImage(w.membership.Members), true)
		}
		h.disk.backups = []image{{}, h.disk.current()}
		w.hosts = append(w.hosts, h)
	}
	return w
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		w.trace("%5d "+format, append([]any{w.now}, args...)...)
	}
}

// violation is a broken promise, as opposed to a panic of Raft's own.
type violation string

func (w *world) failf(format string, args ...any) {
	panic(violation(fmt.Sprintf("tick %d: ", w.now) + fmt.Sprintf(format, args...)))
}

func (w *world) send(m Message) {
	delay := 1 + w.rand.IntN(2)
	if !w.calm {
		if w.chance(w.lossRate) {
			return
		}
		// A stray comes seconds late, long after restarts and elections, and perhaps twice.
		if w.chance(w.strayRate) {
			w.seen.strays++
			w.deliverIn(1+w.rand.IntN(400), m)
			if w.chance(0.5) {
				return
			}
		}
	}
	w.deliverIn(delay, m)
}

func (w *world) deliverIn(ticks int, m Message) {
	w.flights[w.now+ticks] = append(w.flights[w.now+ticks], m)
}

func (w *world) tick() {
	w.now++
	for _, m := range w.flights[w.now] {
		h := w.hosts[m.To-1]
		switch until := w.blocked[[2]uint64{m.From, m.To}]; {
		case until > w.now && w.chance(0.3):
			w.deliverIn(until-w.now, m)
		case until > w.now:
		case h.awake():
			if w.trace != nil {
				w.tracef("%d->%d %v %+v %+v %+v", m.From, m.To, m.Raft, m.Poll, m.Answer, m.Receipt)
			}
			h.receive(m)
			h.drain()
		case h.node != nil:
			w.deliverIn(h.wakeAt-w.now, m)
		}
	}
	delete(w.flights, w.now)
	for _, h := range w.hosts {
		h.tick()
	}
}

// checkStep holds every applied entry against the first that was applied at its index.
func (w *world) checkStep(h *host, s Step) {
	first, known := w.entries[s.Index]
	if known && (first.GetTerm() != s.Term || !bytes.Equal(first.GetData(), s.entry.GetData())) {
		w.failf("host %d applies another entry at index %d", h.id, s.Index)
	}
	if s.Command != nil && !bytes.Equal(bytes.Join(s.Command, nil), w.commands[s.Proposal]) {
		w.failf("host %d applies a command that was never proposed", h.id)
	}
	if known {
		return
	}
	w.entries[s.Index], w.lastApplied = s.entry, max(w.lastApplied, s.Index)
	if s.Command != nil {
		w.seen.commands++
	}
	if s.Membership != nil {
		w.membership = *s.Membership
		w.seen.changes++
	}
}

func (w *world) checkState(h *host) {
	now := h.disk.current()
	if state, known := w.states[now.Applied.Index]; known && state != now.state {
		w.failf("host %d has another state at index %d", h.id, now.Applied.Index)
	}
	w.states[now.Applied.Index] = now.state
}

// checkFence holds the claim on which the guard rests. It fails long before
// the coincidences that would turn a breach into a wrong answer.
func (w *world) checkFence(h *host) {
	if term := h.node.term(); w.flaw == noFlaw && h.fenceOwed > 0 && (h.node.guard == nil || h.node.guard.floor != nil) {
		if term < h.fenceOwed {
			w.failf("host %d passes the guard in term %d, below %d", h.id, term, h.fenceOwed)
		}
		h.fenceOwed = 0
	}
}

// noteCommit records how far the entries of a host's term are committed.
func (w *world) noteCommit(h *host) {
	status := h.node.raft.BasicStatus()
	term, err := h.node.log.Term(status.GetCommit())
	if err != nil || term != status.GetTerm() {
		return
	}
	commit := Point{Term: term, Index: status.GetCommit()}
	if w.committed.Index < commit.Index {
		w.committed = commit
	}
	for _, other := range w.hosts {
		if term <= other.termBefore && other.mustHold.Index < commit.Index {
			other.mustHold = commit
		}
	}
}

// checkCaughtUp holds that a host says nothing in Raft, be it a vote, a pre-vote
// or an acknowledgement, until its disk durably holds all that it may have lost.
func (w *world) checkCaughtUp(h *host, m Message) {
	if (m.Raft != nil || m.Receipt != nil) && w.flaw == noFlaw && !h.disk.sinceSync[0].holds(h.mustHold) {
		w.failf("host %d sends %v before it holds entry %+v", h.id, m.Raft.GetType(), h.mustHold)
	}
}

// checkStatus holds that barriers are linearizable. The first is the one that
// a node must pass before it serves.
func (w *world) checkStatus(h *host) {
	if len(h.owed) == 0 {
		return
	}
	passed := h.node.Status().Barrier
	for barrier, owed := range h.owed {
		if barrier > passed {
			continue
		}
		if h.node.reached.Index < owed {
			w.failf("host %d serves at index %d, after %d was applied", h.id, h.node.reached.Index, owed)
		}
		delete(h.owed, barrier)
	}
}

// checkMessage holds that a term has one leader, that a host votes once in
// it, and that no host acts in a term below one that it has stored.
func (w *world) checkMessage(h *host, m Message) {
	term := m.Raft.GetTerm()
	switch kind := m.Raft.GetType(); {
	case kind == pb.MsgApp || kind == pb.MsgHeartbeat:
		if leader, known := w.leaders[term]; !known {
			w.seen.elections++
		} else if leader != h.node.start {
			w.failf("term %d has two leaders", term)
		}
		w.leaders[term] = h.node.start
	case kind == pb.MsgVote:
		w.fenceOwed = max(w.fenceOwed, term+1)
	case kind == pb.MsgVoteResp && !m.Raft.GetReject():
		if earlier, voted := h.votes[term]; voted && earlier != m.To {
			w.failf("host %d votes twice in term %d", h.id, term)
		}
		h.votes[term] = m.To
	}
	if w.flaw == noFlaw && m.Raft != nil && h.node.term() < h.highestTerm {
		w.failf("host %d is back in term %d, after term %d", h.id, h.node.term(), h.highestTerm)
	}
}

// leading returns a host that believes that it leads, if there is one.
func (w *world) leading() *host {
	hosts := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !h.awake() || !h.node.leads() })
	if len(hosts) == 0 {
		return nil
	}
	return pick(w.rand, hosts...)
}
