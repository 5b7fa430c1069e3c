package core

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Config describes a Node. Sizes that are 0 take their defaults.
type Config struct {
	ID uint64
	// Seeds are the replicas to poll until the membership is known.
	Seeds []uint64
	// Expected are the seeds that may have joined since the disk was written.
	Expected   []uint64
	Remembered Remembered
	// Removed, if set, says that a replica is known to have left for good, though a restore may have brought it back.
	Removed func(id uint64) bool
	// Previous, if not 0, is the Start of an earlier run of which the disk is known to hold every synced write.
	Previous uint64
	// Loading says that the driver cannot apply entries until it calls Loaded. The guard does its rounds meanwhile, but does not lift.
	Loading bool
	// Now is the time by which a witness measures a voter's stop. Ticks will not do, since a paused replica gets none.
	Now func() time.Time
	// Rand must give a different sequence at each start.
	Rand   *rand.Rand
	Logger *slog.Logger
	// PieceBytes is the size at which a command is split.
	PieceBytes int
	// KeepEntries and KeepBytes are about how much of the applied entries stays in the log.
	KeepEntries, KeepBytes int
}

const (
	defaultPieceBytes  = 1 << 20
	defaultKeepEntries = 1024
	defaultKeepBytes   = 16 << 20
)

// Node is one replica, from one start to the next. It is not safe for concurrent use.
type Node struct {
	cfg  Config
	raft *raft.RawNode
	log  *storedLog
	out  Output

	// start tells this run of the replica from every other.
	start uint64
	// now counts ticks.
	now int
	// heard holds the tick of each peer's latest Raft message.
	heard   map[uint64]int
	watches map[uint64]watch

	// guard is nil once the disk is known to hold all that the replica ever acknowledged.
	guard    *guard
	survey   *survey
	rival    *rival
	election election
	stall    stall
	aside    aside
	barriers barriers
	pieces   assembler

	// unwritten counts the bytes of entries that wait for the disk, and
	// writeTicks is how long the latest sync took.
	unwritten, writeTicks int
	// appended is the last entry that Raft has asked to store, and synced the index of the last that is durable.
	appended Point
	synced   uint64
	unsynced unsynced
	// receipts holds each voter's latest, and this node's own.
	receipts map[uint64]Receipt
	// probed holds the term and place of the last large probe to each peer.
	probed map[uint64]Point
	// busy is the driver's word that an election would come at a bad time.
	busy bool
	// thrifty is its word that commits are in no hurry.
	thrifty bool
	// patience is the driver's word too, in ticks.
	patience int
	// reached is the last entry that Raft knows to be applied.
	reached Point
	// installed is the index of the last fetched state that Raft took.
	installed uint64
	fetching  bool
	fetched   *fetched
	// changeTerm is the term in which a membership was proposed, until one is applied.
	changeTerm uint64
}

// New starts a replica on what its disk holds.
func New(cfg Config, stored Stored) (*Node, error) {
	if cfg.PieceBytes == 0 {
		cfg.PieceBytes = defaultPieceBytes
	}
	if cfg.KeepEntries == 0 {
		cfg.KeepEntries = defaultKeepEntries
	}
	if cfg.Removed == nil {
		cfg.Removed = func(uint64) bool { return false }
	}
	log, err := newStoredLog(stored, cfg.KeepEntries, cmp.Or(cfg.KeepBytes, defaultKeepBytes))
	if err != nil {
		return nil, err
	}
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        cfg.ID,
		ElectionTick:              quorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   log,
		Applied:                   stored.Applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             uint64(cfg.PieceBytes),
		MaxCommittedSizePerReady:  16 * uint64(cfg.PieceBytes),
		MaxInflightMsgs:           256,
		MaxInflightBytes:          16 * uint64(cfg.PieceBytes),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(cfg.Logger),
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	n := &Node{cfg: cfg, raft: rawNode, log: log, reached: stored.Applied, heard: map[uint64]int{}, watches: map[uint64]watch{}, receipts: map[uint64]Receipt{}, probed: map[uint64]Point{}}
	n.appended, n.synced = log.last(), log.last().Index
	n.start, n.aside.told = n.nonce(), map[uint64]fitness{}
	n.guard = newGuard(n) // Every start is suspect: a restored disk looks like a clean restart.
	n.Barrier()
	n.recall()
	return n, nil
}

// Start tells this run of the replica from every other.
func (n *Node) Start() uint64 { return n.start }

// Loaded ends Config.Loading.
func (n *Node) Loaded() {
	n.cfg.Loading = false
	if g := n.guard; g != nil && g.floor == nil { // The round's answers may be seconds old.
		g.begin(g.stage, g.raise)
	}
}

// nonce returns a random number that is never 0.
func (n *Node) nonce() uint64 { return n.cfg.Rand.Uint64() | 1 }

// Tick tells the node that TickInterval has passed.
func (n *Node) Tick() {
	n.now++
	n.election.deaf = 0
	if n.guard != nil {
		n.guard.tick()
	} else {
		n.tickWatches()
	}
	if n.survey != nil {
		n.tickSurvey()
	}
	if n.fetched != nil {
		n.offerFetched()
	}
	if n.leads() {
		n.tickLeader()
	} else {
		n.tickElection()
	}
}

// Idle returns the number of the next tick, counted from 1, at which the node
// may have something to send. A driver can sleep until then, if it delivers the
// ticks that are due before any other input. A leader that has lost its
// majority then steps down up to one heartbeat late.
func (n *Node) Idle() int {
	e := n.election
	switch {
	case n.guard != nil || n.survey != nil || n.fetched != nil || n.barriers.done < n.barriers.issued:
		return 1
	case n.leads() && n.synced < e.owed:
		return 1
	case n.leads() && n.busy:
		return min(heartbeatTicks-(n.now-e.heardAt)%heartbeatTicks, hurriedBeatTicks-n.now%hurriedBeatTicks)
	case n.leads():
		return heartbeatTicks - (n.now-e.heardAt)%heartbeatTicks
	case n.now < e.leaseEnd():
		return max(1, min(e.campaignAt, e.leaseEnd())-n.now)
	}
	return max(1, e.campaignAt-n.now)
}

// Receive takes a message from a peer.
func (n *Node) Receive(m Message) {
	if m.Poll != nil && m.Poll.Renews || m.Answer != nil && m.Answer.Renews {
		n.receiveRenewal(m)
		return
	}
	if n.guard != nil {
		n.guard.meet(m)
	}
	switch {
	case m.Poll != nil:
		n.receivePoll(m)
	case m.Answer != nil:
		if m.Lineage == n.log.head.Lineage {
			n.learn(m.Answer.Membership)
			n.noteAnswer(m.From, m.Answer)
		}
		if n.guard != nil {
			n.guard.receive(m)
		}
		if n.survey != nil {
			n.receiveSurvey(m)
		}
	case m.Lineage != n.log.head.Lineage:
	case m.Receipt != nil:
		n.countReceipt(m.From, *m.Receipt)
	case m.Raft == nil || n.overtook(m.Raft):
	case n.guard != nil:
		n.guard.hold(m.Raft)
	case !n.challenges(m.From):
		n.receiveRaft(m.Raft)
	}
}

func (n *Node) receiveRaft(m *pb.Message) {
	if n.heard[m.GetFrom()] = n.now; n.shuns(m) {
		return
	}
	if m.GetType() == pb.MsgHeartbeatResp {
		n.aside.told[m.GetFrom()] = fitness(m.GetIndex())
	}
	led := n.leads()
	if m.GetType() == pb.MsgPreVote {
		// A candidacy thus proves that a majority holds the term before it,
		// which is what bounds the votes that a lost disk can have cast.
		n.raiseTerm(m.GetTerm() - 1)
		n.watchStall()
	}
	if m.GetType() == pb.MsgSnap && n.needsFetch(m) {
		n.fetchFrom(m.GetFrom())
		return
	}
	if m.GetType() == pb.MsgReadIndex && !n.mayReadIndex() {
		return
	}
	if m.GetType() == pb.MsgPreVoteResp && !n.awaits(m) {
		return
	}
	n.step(m)
	n.observe(m, led)
}

// step passes a message to Raft, which refuses only those from replicas that it does not know.
func (n *Node) step(m *pb.Message) { _ = n.raft.Step(m) }

// raiseTerm moves to a later term, as a follower that has not voted.
func (n *Node) raiseTerm(term uint64) {
	if term > n.term() {
		n.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term)})
	}
}

func (n *Node) term() uint64 { return n.raft.BasicStatus().GetTerm() }

func (n *Node) leads() bool { return n.raft.BasicStatus().RaftState == raft.StateLeader }

// established says that the node leads, and has applied all that earlier leaders committed.
func (n *Node) established() bool { return n.leads() && n.reached.Term == n.term() }

func (n *Node) send(m Message) {
	m.From, m.Lineage = n.cfg.ID, n.log.head.Lineage
	if m.Poll != nil && m.Poll.Start == 0 {
		m.Poll.Start = n.start
	}
	if m.To == n.cfg.ID {
		n.Receive(m)
		return
	}
	n.out.Messages = append(n.out.Messages, m)
}

// Drain returns the work that has arisen since it was last called.
func (n *Node) Drain() Output {
	n.askBarrier()
	n.collect()
	n.barriers.pass(n.reached.Index)
	n.weighRival()
	out := n.out
	n.out = Output{}
	return out
}

// collect turns all that Raft has ready into output.
func (n *Node) collect() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil {
			n.roleChanged(ready.RaftState)
		}
		n.barriers.learn(ready.ReadStates)
		var requests []*pb.Message
		for _, m := range ready.Messages {
			switch {
			case m.GetType() == pb.MsgVote && !n.durable(Point{Term: m.GetLogTerm(), Index: m.GetIndex()}):
				requests = append(requests, m)
			case m.GetTo() == raft.LocalAppendThread:
				n.sendBehindProbes(m.GetEntries())
				n.queueWrite(m, ready.MustSync)
			case m.GetTo() == raft.LocalApplyThread:
				n.queueSteps(m.GetEntries()) // Only what a majority has durably committed.
			default:
				n.lightenProbe(m)
				n.sendRaft(m)
			}
		}
		// After a crash the node may stand in this term again, and count these votes. So the log that they are given for must outlast one.
		if requests != nil {
			n.out.Writes = append(n.out.Writes, Write{responses: requests})
		}
		if n.barriers.proposed = 0; n.leads() {
			n.barriers.proposed = n.appended.Index
		}
	}
}

func (n *Node) sendRaft(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgHeartbeat:
		n.markHurry(m)
	case pb.MsgHeartbeatResp:
		m.Index = new(uint64(n.ownFitness()))
	}
	if m.GetTo() == n.cfg.ID {
		n.step(m)
	} else {
		n.barriers.cover(m)
		n.send(Message{To: m.GetTo(), Raft: m})
	}
	switch m.GetType() {
	case pb.MsgApp:
		n.sendSpare(m)
	case pb.MsgAppResp:
		n.acknowledged(m)
	case pb.MsgSnap:
		// The message is only an offer. Raft repeats it at each heartbeat
		// until the peer has fetched the state and acknowledged it.
		n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

// Status summarises the node.
func (n *Node) Status() Status {
	basic := n.raft.BasicStatus()
	status := Status{
		Lineage:    n.log.head.Lineage,
		Leader:     basic.Lead,
		Term:       basic.GetTerm(),
		Vote:       basic.GetVote(),
		Leading:    n.established(),
		Applied:    n.log.head.Applied.Index,
		Membership: n.log.head.Membership,
		Full:       n.needsFullDisk(),
	}
	if n.guard != nil {
		status.Polling, status.WaitingFor = n.guard.floor == nil, n.guard.waitingFor()
		status.Superseded, status.Lacking = n.guard.superseded(), n.guard.hopeless()
		status.Succeeded, status.Vouched = n.guard.succeeded(), n.guard.vouchPending()
		status.Contested = status.Superseded && n.guard.contested
		status.Outnumbered = n.guard.outnumberedBy(n.guard.best()) != nil
		return status
	}
	status.Barrier = n.barriers.done
	status.Current = status.Barrier > 0
	return status
}

// KnownMembership returns the latest membership that the node has heard of, applied or not.
func (n *Node) KnownMembership() Membership {
	if n.guard != nil && n.guard.membership.Index > n.log.head.Membership.Index {
		return n.guard.membership
	}
	return n.log.head.Membership
}
