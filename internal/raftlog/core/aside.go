package core

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader can send its heartbeats and yet get no work done. Its driver then has it stand aside: it gives up the
// lead, and for a while takes it again only if no other voter will. Nothing here bears on safety.

const (
	// asideTicks is how long a voter stands aside.
	asideTicks = 60_000
	// transferTicks is how long its successor has to catch up. The entries may be just what cannot reach it.
	transferTicks = 30
	// holdBackTicks lets the others elect a leader first, even if they were asked for the most patience.
	holdBackTicks = 200
	// stallingTicks is the time of a sync from which a disk explains a late commit.
	stallingTicks = 50
)

// fitness is what a voter tells its leader about itself, in the index of its answer to a heartbeat. Raft leaves that empty.
type fitness uint64

const (
	standsAside fitness = 1 << iota
	diskFull
	// syncShift is where the bits begin that say how many ticks its disk takes.
	syncShift = iota
)

func (f fitness) syncTicks() int { return int(f >> syncShift) }

// aside is a node's own fitness to lead, and on a leader the others'.
type aside struct {
	// until is the tick before which this node stands aside.
	until int
	// awaited is an entry that has been waiting for the disk since the tick awaitedAt.
	awaited   uint64
	awaitedAt int
	// lastSync is how many ticks the last small write took.
	lastSync int
	full     bool
	told     map[uint64]fitness
}

// Succession is what a leader knows of the voters that could take its place.
type Succession struct {
	// Fresh and Aside count the other voters that answer and have working disks. The second have given up the lead lately.
	Fresh, Aside int
	// Workable says that most voters answer and have working disks with room. Otherwise no leader would do better.
	Workable bool
}

func (n *Node) ownFitness() (f fitness) {
	a := &n.aside
	if n.synced >= min(a.awaited, n.appended.Index) {
		a.awaited, a.awaitedAt = n.appended.Index, n.now
	}
	f = fitness(max(a.lastSync, n.now-a.awaitedAt)) << syncShift
	if n.now < a.until {
		f |= standsAside
	}
	if a.full {
		f |= diskFull
	}
	return f
}

// SetFull says whether the disk has only its reserve left.
func (n *Node) SetFull(full bool) { n.aside.full = full }

// needsFullDisk reports whether the node leads, and has a majority only with voters whose disks are full.
func (n *Node) needsFullDisk() bool {
	full, roomy := 0, 0
	for _, m := range n.log.head.Membership.Members {
		switch {
		case !m.Voter:
		case m.ID == n.cfg.ID && n.aside.full, m.ID != n.cfg.ID && n.aside.told[m.ID]&diskFull != 0:
			full++
		case n.alive(m.ID):
			roomy++
		}
	}
	return full > 0 && roomy < n.log.head.Membership.majority() && n.leads()
}

// working lists the voters that answer, and whose disks do not stall.
func (n *Node) working() []uint64 {
	n.aside.told[n.cfg.ID] = n.ownFitness()
	return slices.DeleteFunc(n.log.head.Membership.Voters(), func(id uint64) bool {
		return !n.alive(id) || n.aside.told[id].syncTicks() >= stallingTicks
	})
}

// quickestOtherSync is how many ticks the best disk takes, of the other voters that answer.
func (n *Node) quickestOtherSync() int {
	quickest := math.MaxInt32
	for _, m := range n.log.head.Membership.Members {
		if m.Voter && m.ID != n.cfg.ID && n.alive(m.ID) {
			quickest = min(quickest, n.aside.told[m.ID].syncTicks())
		}
	}
	return quickest
}

// Succession is zero unless the node leads.
func (n *Node) Succession() (s Succession) {
	if !n.leads() {
		return s
	}
	working := n.working()
	for _, id := range working {
		switch {
		case id == n.cfg.ID:
		case n.isAside(id):
			s.Aside++
		default:
			s.Fresh++
		}
	}
	s.Workable = len(working) >= n.log.head.Membership.majority() && !n.needsFullDisk()
	return s
}

func (n *Node) isAside(id uint64) bool { return n.aside.told[id]&standsAside != 0 }

// preferFresh leaves out the voters that stand aside, unless all do.
func (n *Node) preferFresh(voters []uint64) []uint64 {
	if fresh := slices.DeleteFunc(slices.Clone(voters), n.isAside); len(fresh) > 0 {
		return fresh
	}
	return voters
}

// StandAside hands the lead to a working voter, or steps down if that one cannot catch up.
// It does nothing unless the node leads and there is such a voter.
func (n *Node) StandAside() {
	if n.election.resignAt == 0 && n.HandOverTo(n.working()) {
		n.aside.until, n.election.resignAt = n.now+asideTicks, n.now+transferTicks
	}
}

// resignIfDue steps down within the term, as a leader does that has lost its majority.
func (n *Node) resignIfDue() {
	if n.election.resignAt == 0 || n.now < n.election.resignAt {
		return
	}
	for range 2 { // The first check forgets who has answered, and so the second fails.
		n.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
	n.out.Resigned = true
}

// Resigned reports that a peer has stepped down. Its heartbeats may still be queued on a slow link, and must not keep it in office.
func (n *Node) Resigned(peer uint64) {
	if status := n.raft.BasicStatus(); status.Lead == peer {
		n.stall = stall{entry: Point{Term: status.GetTerm()}, leader: peer, until: n.now + holdBackTicks}
		n.giveUpOnLeader()
	}
}

// holdsBack puts off the campaign of a node that stands aside, once for each leader lost.
func (n *Node) holdsBack() bool {
	e := &n.election
	if n.now >= n.aside.until {
		return false
	}
	if e.heldUntil == 0 {
		e.heldUntil = n.now + holdBackTicks
	}
	e.campaignAt = e.heldUntil
	return n.now < e.heldUntil
}
