package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// guard makes a start safe although the disk may be old or empty, as long as
// only a minority of the voters' disks are so at one time. Such a disk has
// forgotten terms, votes and acknowledgements, and messages that rest on them
// may still be on their way. The guard holds three rounds of polls, each until a
// quorum has answered, and uses no clock:
//
//  1. listen: T is the highest term heard.
//  2. level: the quorum moves to T.
//  3. fence: the quorum, and this node, move to T+2 and report their logs.
//
// A term is only ever created one above a term that a majority holds, by an
// election, or two above, by a fence. So this node has voted in no term above
// T+1, and has been in none above T+2: after the fence its term is no lower than
// it ever was, and it cannot vote twice. No leader that counted on the old disk
// can commit anything more, and all that such leaders did commit is in the most
// up-to-date log reported, the floor.
//
// The node then copies that log. Until its own disk reaches the floor it stays
// suspect and takes no part in Raft: it neither votes, stands nor acknowledges.
// All this is left out if the start is witnessed.
type guard struct {
	n *Node
	// firstTerm is the one that the disk held at the start.
	firstTerm uint64

	stage stage
	nonce uint64
	raise uint64
	// answers are those to the current round, which began at the tick began.
	answers map[uint64]Answer
	began   int

	// membership is the latest that any replica knows to be committed.
	membership Membership
	// contacts are the seeds, and all that have called. expected are those that may be new members, until they answer.
	contacts, expected []uint64
	// peers holds each replica's run, as last heard.
	peers map[uint64]sighting
	// vouchers are those that name this run, the latest last.
	vouchers []Voucher

	// supersededAt is the tick at which a later lineage last answered.
	supersededAt *int
	contested    bool
	// outlived says that this replica has been in a later lineage than its disk's.
	outlived    bool
	predecessor predecessor

	// busy is the leader that last asked for the fence to wait, at the tick busyAt.
	busy   uint64
	busyAt int

	// floor is nil until the fence has been answered.
	floor  *Point
	copier copier
	// held is the latest message from a leader, which is answered once the guard lifts.
	held *pb.Message
}

type stage int

const (
	listen stage = iota
	level
	fence
	// rest is the pause before the fence round is held again. That can lower
	// the floor, if the only log that reached it has since been lost.
	rest
)

type sighting struct {
	start uint64
	at    int
	last  Point
}

const (
	pollTicks = 5
	restTicks = 30
	// busyTicks is the longest that a fence waits for a busy leader.
	busyTicks = 200
)

func newGuard(n *Node) *guard {
	g := &guard{n: n, firstTerm: n.term(), membership: n.log.committedMembership(), peers: map[uint64]sighting{n.cfg.ID: {start: n.start}}}
	g.contacts, g.expected = slices.Clone(n.cfg.Seeds), slices.Clone(n.cfg.Expected)
	g.outlived = !n.log.empty() && n.cfg.Remembered.Lineage > n.log.head.Lineage
	g.copier = copier{n: n, nonce: n.nonce()}
	g.begin(listen, 0)
	return g
}

// hold keeps a message from Raft.
func (g *guard) hold(m *pb.Message) {
	if kind := m.GetType(); (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && m.GetTerm() >= g.held.GetTerm() {
		g.held = m
	}
}

func (g *guard) begin(s stage, raise uint64) {
	g.stage, g.raise, g.began = s, raise, g.n.now
	g.nonce, g.answers = g.n.nonce(), map[uint64]Answer{}
	if s != rest {
		g.poll()
	}
}

// awaited lists the replicas that must be heard from, although they are not known to vote.
func (g *guard) awaited() []uint64 { return append(g.unheard(), g.outnumberedBy(g.best())...) }

// poll asks the voters again, even those that have answered: they may have
// ceased to be suspect. The first round asks every contact too.
func (g *guard) poll() {
	targets := append(append(g.membership.Voters(), g.n.cfg.ID), g.awaited()...)
	if g.stage == listen {
		targets = append(append(targets, g.membership.ids(false)...), g.contacts...)
	}
	poll := &Poll{Nonce: g.nonce, Raise: g.raise, Membership: g.membership}
	if len(g.vouchers) > 0 {
		poll.Voucher = g.vouchers[len(g.vouchers)-1]
	}
	slices.Sort(targets)
	for _, id := range slices.Compact(targets) {
		g.n.send(Message{To: id, Poll: poll})
	}
}

func (g *guard) tick() {
	switch age := g.n.now - g.began; {
	case g.stage == rest && age >= restTicks:
		g.begin(fence, g.raise)
	case g.awaitsLoad() && age%restTicks != 0: // Each poll holds up a peer's log for a sync.
	case g.stage != rest && age%pollTicks == 0:
		g.poll()
	}
	g.catchUp()
}

func (g *guard) receive(m Message) {
	a := *m.Answer
	if a.Nonce == g.copier.nonce && m.Lineage == g.n.log.head.Lineage {
		if g.floor != nil {
			g.copier.receive(m.From, a, *g.floor)
		}
		return
	}
	if a.Busy {
		g.busy, g.busyAt = m.From, g.n.now
	} else if m.From == g.busy {
		g.busy = 0
	}
	if a.Nonce != g.nonce {
		return
	}
	g.expected = slices.DeleteFunc(g.expected, func(id uint64) bool { return id == m.From })
	g.predecessor.hear(m, g.n.log.head.Lineage)
	if !g.sameLineage(m) {
		return
	}
	known := g.peers[m.From].start == a.Start
	g.peers[m.From] = sighting{a.Start, g.n.now, a.Last}
	if a.Suspect && !known {
		// Suspects count only if they were all running before the round
		// began. Otherwise disks that were lost one after another could
		// make up more than a minority of one round's answers.
		g.begin(g.stage, g.raise)
		return
	}
	g.answers[m.From] = a
	if g.floor == nil && g.witnessed() {
		g.n.raiseTerm(g.highestTerm()) // The last run may have led a term that it had yet to store.
		g.lift()
	} else if g.quorate() && !g.awaitsLoad() {
		g.advance()
	}
}

// awaitsLoad says that the cluster is running without this node, which is still loading. Its fence
// would cost an election, and would do so at each try if it cannot load. It is only after an outage that others need it sooner.
func (g *guard) awaitsLoad() bool {
	t := g.tally()
	return g.n.cfg.Loading && g.stage == listen && t.answered-t.suspect >= g.membership.majority()
}

// sameLineage says whether an answer counts. An empty node that has not yet
// joined a lineage starts over with the latest that it hears of.
func (g *guard) sameLineage(m Message) bool {
	head := &g.n.log.head
	if m.Answer.empty() || m.Lineage == head.Lineage {
		return true
	}
	if m.Lineage < head.Lineage || g.floor != nil {
		return false
	}
	switch neverRun := g.n.log.last().Term == BootstrapTerm; {
	case g.n.log.empty():
		head.Lineage, g.membership = m.Lineage, m.Answer.Membership
		g.predecessor = predecessor{}
		g.begin(listen, 0)
		g.n.recall()
	case neverRun && m.Answer.Last.Term == BootstrapTerm && m.Answer.Origin.Before(head.Origin.Stamp):
		// Only the two machines' clocks say that the older backup was restored later, so an operator must choose.
		g.supersededAt, g.contested = new(g.n.now), true
	case neverRun && (head.Lineage == 0 || m.Answer.Last.Term == BootstrapTerm):
		// It has never run: it was founded by a token, or is one of several restored together.
		g.n.out.Discard = true
	default:
		g.supersededAt, g.contested = new(g.n.now), false
	}
	return false
}

// superseded says that the disk is outlived, or that a replica of a later lineage has answered lately.
func (g *guard) superseded() bool { return g.outlived || g.succeeded() }

func (g *guard) succeeded() bool {
	return g.supersededAt != nil && g.n.now-*g.supersededAt <= sightingTicks
}

func (g *guard) highestTerm() (highest uint64) {
	for _, a := range g.answers {
		highest = max(highest, a.Term)
	}
	return highest
}

func (g *guard) advance() {
	switch g.stage {
	case listen:
		g.begin(level, g.highestTerm())
	case level:
		if now := g.n.now; g.busy == 0 || now-g.busyAt > restTicks || now-g.began >= busyTicks {
			g.begin(fence, g.raise+2)
		}
	case fence:
		if floor := g.tally().last; g.floor == nil || floor.Before(*g.floor) {
			g.floor = &floor
		}
		g.copier.choose(g.answers, *g.floor, g.held.GetFrom())
		g.begin(rest, g.raise)
		g.catchUp()
	}
}

// catchUp copies more of the log, or lifts the guard if the durable log has reached the floor.
func (g *guard) catchUp() {
	n := g.n
	if g.floor == nil {
		return
	}
	if n.log.last().Before(*g.floor) {
		g.copier.ask()
		return
	}
	g.lift()
}

func (g *guard) lift() {
	n := g.n
	if n.cfg.Loading {
		return
	}
	n.guard = nil
	if n.election.campaignAt < n.now+retryTicks {
		n.campaignIn(retryTicks)
	}
	if g.held != nil {
		n.receiveRaft(g.held)
	}
}
