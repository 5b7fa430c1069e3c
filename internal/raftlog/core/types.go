// Package core decides everything that a replica of the log does, and does
// none of it. It has no I/O, clock, goroutine or randomness of its own: a driver
// feeds a Node ticks, messages and finished work, and carries out its Output.
// The same inputs always give the same outputs, so whole clusters can be simulated.
package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// TickInterval is the time that one call of Tick stands for.
const TickInterval = 10 * time.Millisecond

// Point names a log entry, or the log that ends with it.
type Point struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Before says that a log ending at p is less up to date than one ending at q.
func (p Point) Before(q Point) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// BootstrapTerm is the term of a cluster's first state. No leader ever has it.
const BootstrapTerm = 1

// Head describes an applied state.
type Head struct {
	// Lineage is 0 until a cluster is restored from a backup, and grows with
	// each restore. Replicas of different lineages ignore each other.
	Lineage uint64 `json:"lineage"`
	Origin  Origin `json:"origin,omitzero"`
	// Applied is zero on an empty disk. It is never inside a split command.
	Applied    Point      `json:"applied"`
	Membership Membership `json:"roster"`
}

// Stamp names an entry of any lineage.
type Stamp struct {
	Lineage uint64 `json:"lineage"`
	Index   uint64 `json:"index"`
}

// Before says that s is of an earlier lineage than t, or earlier in the same.
func (s Stamp) Before(t Stamp) bool {
	return Point{Term: s.Lineage, Index: s.Index}.Before(Point{Term: t.Lineage, Index: t.Index})
}

// Origin is the backup that a lineage was restored from.
type Origin struct {
	Stamp
	// Overruled is a later membership, in place of which an operator named the members.
	Overruled Stamp `json:"overruled,omitzero"`
}

// Stored is what a disk held at the start.
type Stored struct {
	Head
	Hard *pb.HardState
	// Compacted is the entry just before Entries.
	Compacted Point
	Entries   []*pb.Entry
}

// Message crosses the network with one of Raft, Poll, Answer and Receipt set. It may be
// lost, repeated, or delayed for any time.
type Message struct {
	From    uint64      `json:"-"`
	To      uint64      `json:"-"`
	Lineage uint64      `json:"-"`
	Raft    *pb.Message `json:"-"`
	Poll    *Poll       `json:"poll,omitempty"`
	Answer  *Answer     `json:"answer,omitempty"`
	Receipt *Receipt    `json:"receipt,omitempty"`
}

// Heartbeat reports whether it is one, or the answer to one.
func (m Message) Heartbeat() bool {
	return m.Raft.GetType() == pb.MsgHeartbeat || m.Raft.GetType() == pb.MsgHeartbeatResp
}

// Bulk says that the message may be large, or must keep its place among those that are.
func (m Message) Bulk() bool {
	return m.Raft.GetType() == pb.MsgApp && !isSpare(m.Raft) || m.Answer != nil && m.Answer.Stretch != nil
}

// Write is one change to the stored log. Writes are stored atomically and in
// order. Each is passed to Node.Buffered once no later Step can outlive it in a crash,
// and then to Node.Written.
type Write struct {
	// Install, if set, replaces the applied state with the one that was last
	// fetched, and empties the log.
	Install *Head
	// Entries replace all entries from the first one's index on.
	Entries []*pb.Entry
	Hard    *pb.HardState
	// Compact, if not zero, is the last entry to drop.
	Compact Point
	// Sync says that the write must survive a power cut before it is Written.
	Sync bool

	responses       []*pb.Message
	polls           []Message
	bytes, queuedAt int
	endsStretch     bool
}

// Step is one committed entry. Steps are applied in order, and each is then
// passed to Node.Applied. One at or before an installed state is only passed back.
type Step struct {
	Point
	// Partial marks a piece of a split command, other than the last. There is
	// nothing to apply or to store for it.
	Partial bool
	// Proposal is the id under which a command or a membership was proposed.
	Proposal uint64
	// Command holds the pieces of a command, if the entry ends one.
	Command    [][]byte
	Membership *Membership

	entry *pb.Entry
}

// Output is the work that a Node asks of its driver.
type Output struct {
	Messages []Message
	Writes   []Write
	Steps    []Step
	// FetchFrom, if not 0, is a peer whose applied state must be fetched and
	// held ready for an Install. The driver then calls Fetched or FetchFailed.
	FetchFrom uint64
	// Discard says that the peers can rebuild this replica, and that its disk
	// is damaged or of no use.
	Discard bool
	// Forked gives the reason for that: the node has gone on from an old disk, without members that it had never heard of.
	Forked bool
	// Salvage says that every voter is up, and has a corrupt block or is recovering, so that none can give a whole copy.
	Salvage bool
	// Resigned says that the node has stepped down. Its peers must hear of that ahead of its queued messages.
	Resigned bool
}

// Status is a summary of a Node.
type Status struct {
	// Full says that the node leads, and has no majority without a voter whose disk is full.
	Full         bool
	Lineage      uint64
	Leader, Term uint64
	// Vote is the candidate that the node supports in Term, or 0.
	Vote uint64
	// Leading says that the node leads and has applied an entry of its term.
	Leading bool
	// Polling says that the recovery guard still keeps the node out of Raft.
	Polling bool
	// Superseded says that the cluster has been restored without this disk.
	Superseded bool
	// Succeeded says that a replica of that later cluster has answered lately.
	Succeeded bool
	// Contested says that this is by a restore of an older backup, and that neither has run.
	Contested bool
	// Outnumbered says that the log is a restored one, and that most voters of the last cluster could go on beside it.
	Outnumbered bool
	// Lacking says that all the voters that remain have answered, and that too few have their data to recover.
	Lacking bool
	// Vouched says that an operator's word covers the voters that answer, and takes effect once this run has lasted VouchWait.
	Vouched bool
	// Current says that the node has applied all that was committed before it started.
	Current    bool
	WaitingFor []uint64
	Applied    uint64
	// Barrier is the latest barrier that has been passed, with all before it.
	Barrier    uint64
	Membership Membership
}
