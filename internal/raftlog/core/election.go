package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// These are in ticks. None of them bears on safety.
const (
	heartbeatTicks = 10
	// electionTicks of silence from the leader start an election.
	electionTicks = 35
	// leaseTicks of silence let a follower support another's election.
	leaseTicks = 32
	// quorumTicks without word from a majority make a leader step down.
	quorumTicks = 50
	// staggerTicks separate the voters' campaigns, so that votes seldom split.
	staggerTicks = 3
	// retryTicks separate pre-votes, which cost nothing and disturb nobody.
	retryTicks = 15
	// deferTicks let a better candidate finish its pre-vote.
	deferTicks = 5
	// ballotTicks are allowed for a vote, besides the time of a few writes. They
	// double after each one that fails, since others' disks may be slower.
	ballotTicks  = 30
	maxDoublings = 4
	// slowDiskTicks is how far a leader's disk may trail a majority of the
	// others, with one more tick for each slowDiskBytes that it has to write.
	slowDiskTicks = 30
	slowDiskBytes = 200 << 10
	// maxWriteTicks caps what one stalled write adds to the timers.
	maxWriteTicks = 100
)

// election holds a follower's timers. Raft's own are left unticked: they draw
// on a random source that cannot be seeded, and take no hints.
type election struct {
	// leader is the last one heard from, at the tick heardAt. On a leader, that
	// is the tick of its election.
	leader  uint64
	heardAt int
	// gain shortens a follower's timers while its leader hurries, and is negative while that asks for patience.
	// A leader does not hurry before the tick heavyUntil.
	gain, heavyUntil int
	// skipping says that a leader is leaving Raft unticked until its next heartbeat.
	skipping bool
	// campaignAt is the tick at which to stand.
	campaignAt int
	// deaf counts the calls of TickDeaf since the last Tick.
	deaf int
	// ballots counts the votes held since there was a leader.
	ballots   int
	deference deference
	// unheard is a candidate's request that came while the leader seemed alive.
	unheard *pb.Message

	// A leader's disk must store the committed entry owed by the tick owedBy.
	owed   uint64
	owedBy int

	// A node that stands aside steps down at the tick resignAt, and does not stand before heldUntil. Each is 0 until it is set.
	resignAt, heldUntil int
}

// deference keeps votes from splitting where a trip takes longer than the
// stagger: a voter lets a better candidate go first. It does so once for each
// leader lost, so that one who cannot win holds up nobody for long.
type deference int

const (
	mayDefer deference = iota
	deferring
	deferred
)

// TickDeaf takes the place of Tick while messages may be waiting unread. Nobody's
// silence counts, and a leader goes on with its heartbeats.
func (n *Node) TickDeaf() {
	if n.election.deaf++; n.election.deaf%n.WakeTicks() == 1 && n.leads() {
		n.beat()
	}
}

// leaseEnd is the tick from which a follower supports another's election.
func (e *election) leaseEnd() int { return e.heardAt + leaseTicks - e.gain }

func (n *Node) tickElection() {
	if n.now == n.election.leaseEnd() {
		n.forgetLeader()
	}
	if n.now >= n.election.campaignAt {
		n.campaign()
	}
}

// forgetLeader lets the node support a candidate, even one that has asked already.
func (n *Node) forgetLeader() {
	_ = n.raft.ForgetLeader()
	if m := n.election.unheard; m != nil {
		n.election.unheard = nil
		n.receiveRaft(m)
	}
}

// weighCandidate takes a request for support in a term that this node has not entered.
func (n *Node) weighCandidate(m *pb.Message, status raft.BasicStatus) {
	n.collect()
	e, own, theirs := &n.election, n.appended, Point{Term: m.GetLogTerm(), Index: m.GetIndex()}
	ahead := m.GetFrom() < n.cfg.ID || status.RaftState == raft.StateFollower
	switch {
	case status.Lead != raft.None:
		e.unheard = m
	case e.deference == mayDefer && (own.Before(theirs) || own == theirs && ahead):
		e.deference = deferring
		e.campaignAt = max(e.campaignAt, n.now+deferTicks+n.cfg.Rand.IntN(deferTicks))
	}
}

// awaits says that an answer to a pre-vote may be counted. Raft would also count
// a late grant for another term, which does not show that its sender holds this one.
func (n *Node) awaits(answer *pb.Message) bool {
	return answer.GetReject() || answer.GetTerm() == n.term()+1 && n.election.deference != deferring
}

func (n *Node) campaign() {
	if n.holdsBack() {
		return
	}
	if n.election.deference == deferring {
		n.election.deference = deferred
	}
	n.campaignIn(retryTicks + n.cfg.Rand.IntN(retryTicks))
	if n.guard == nil {
		_ = n.raft.Campaign() // Raft keeps a learner from standing.
	}
}

// campaignIn sets the timer, later for each voter that comes before this one.
func (n *Node) campaignIn(ticks int) {
	for _, m := range n.log.head.Membership.Members {
		if m.Voter && m.ID < n.cfg.ID && m.ID != n.election.leader {
			ticks += staggerTicks
		}
	}
	n.election.campaignAt = n.now + ticks
}

func (n *Node) awaitBallot() {
	ticks := ballotTicks<<min(n.election.ballots, maxDoublings) + 3*n.writeTicks
	n.election.ballots++
	n.campaignIn(ticks + n.cfg.Rand.IntN(ticks/2))
}

func (n *Node) roleChanged(role raft.StateType) {
	switch role {
	case raft.StateCandidate:
		n.awaitBallot()
	case raft.StateLeader:
		n.election = election{leader: n.cfg.ID, heardAt: n.now}
	}
}

// observe sets the timers after Raft has taken a peer's message.
func (n *Node) observe(m *pb.Message, led bool) {
	status := n.raft.BasicStatus()
	current := m.GetTerm() == status.GetTerm()
	switch {
	case current && status.Lead == m.GetFrom():
		n.election = election{leader: m.GetFrom(), heardAt: n.now, gain: n.election.gainAfter(m)}
		n.campaignIn(electionTicks - n.election.gain)
	case current && m.GetType() == pb.MsgVote && status.GetVote() == m.GetFrom():
		n.awaitBallot()
	case led && status.RaftState != raft.StateLeader:
		n.campaign()
	case (m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgVote) && m.GetTerm() > status.GetTerm():
		n.weighCandidate(m, status)
	}
}

// SetBusy says whether an election would delay urgent work. While a leader says
// so it hurries, and a starting replica puts off its fence, for up to busyTicks.
func (n *Node) SetBusy(busy bool) { n.busy = busy }

// fence moves to a later term for a recovering replica. A leader that this
// deposes stands again at once, and the others give it time to.
func (n *Node) fence(term uint64) {
	if term <= n.term() {
		return
	}
	led := n.leads()
	n.raiseTerm(term)
	n.election.ballots = 0
	n.campaignIn(retryTicks + 2*n.writeTicks)
	if led {
		n.campaign()
	}
}

// Disconnected reports that a peer's connection broke. If it was the leader's,
// there is no need to sit out the timeout: a pre-vote succeeds only if a
// majority has lost the leader too.
func (n *Node) Disconnected(peer uint64) {
	if status := n.raft.BasicStatus(); status.Lead == peer {
		n.giveUpOnLeader()
	}
	n.Unreachable(peer)
}

func (n *Node) giveUpOnLeader() {
	n.campaignIn(0)
	n.forgetLeader()
	n.tickElection()
}

// Unreachable reports that messages to a peer may have been lost.
func (n *Node) Unreachable(peer uint64) { n.raft.ReportUnreachable(peer) }

// watchDisk hands over when a majority commits without the leader's own disk,
// for a disk that is stuck soon takes no more writes. A write that just misses a
// sync waits for the next, so among equally slow disks any may trail by a whole one.
func (n *Node) watchDisk() {
	e := &n.election
	late := n.synced < e.owed
	if late && n.now-e.owedBy < n.quickestOtherSync() {
		return
	}
	if late {
		n.HandOver()
	}
	e.owed, e.owedBy = n.raft.BasicStatus().GetCommit(), n.now+slowDiskTicks+n.unwritten/slowDiskBytes
}

// HandOver asks the voter that is furthest ahead to take the lead. It reports
// whether this node leads and there is such a voter.
func (n *Node) HandOver() bool { return n.HandOverTo(n.log.head.Membership.Voters()) }

// HandOverTo is HandOver among some voters. It changes their list.
func (n *Node) HandOverTo(voters []uint64) bool {
	voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == n.cfg.ID || !n.alive(id) })
	if !n.leads() || len(voters) == 0 {
		return false
	}
	voters = n.preferFresh(voters)
	matches, best := n.matches(), voters[0]
	for _, id := range voters {
		if matches[id] > matches[best] || matches[id] == matches[best] && n.heard[id] > n.heard[best] {
			best = id
		}
	}
	n.raft.TransferLeader(best)
	return true
}
