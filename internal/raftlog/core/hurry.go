package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A busy leader hurries: it sends heartbeats more often, and asks in them to be
// replaced sooner if they stop. So a failure costs least when work is waiting, and
// an idle cluster sends little. These are in ticks.
const (
	hurriedBeatTicks = 3
	// hurriedGainTicks come off a follower's election timeout and lease.
	hurriedGainTicks = 15
	// hurriedWakeTicks is how long a driver may sleep meanwhile.
	hurriedWakeTicks = 5
	// A command of heavyBytes can stall its leader, which then does not hurry for heavyTicks.
	heavyBytes = 256 << 10
	heavyTicks = 100
)

func (n *Node) hurries() bool {
	return n.busy && n.patience == 0 && n.now >= n.election.heavyUntil && n.leads()
}

// WakeTicks returns the most ticks that the driver may sleep for, or be behind with its sockets unnoticed.
func (n *Node) WakeTicks() int {
	if n.election.gain > 0 || n.hurries() {
		return hurriedWakeTicks
	}
	if n.leads() {
		return heartbeatTicks
	}
	return heartbeatTicks + 2 // The next heartbeat then comes first, and it is woken only once.
}

func (n *Node) beat() {
	n.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)}) // Raft takes it only from a local sender.
}

// weighCommand tells the followers of a heavy command before it can hold up a heartbeat.
func (n *Node) weighCommand(size int) {
	if size < heavyBytes {
		return
	}
	if n.hurries() {
		n.beat()
	}
	n.election.heavyUntil = n.now + heavyTicks
}

// markHurry uses a heartbeat's index, and for patience its log term. Raft leaves both empty.
func (n *Node) markHurry(heartbeat *pb.Message) {
	if n.hurries() {
		heartbeat.Index = new(uint64(1))
	} else if n.patience > 0 {
		heartbeat.LogTerm = new(uint64(n.patience))
	}
}

// gainAfter returns how much sooner to give up on a leader that has sent a message.
func (e *election) gainAfter(m *pb.Message) int {
	switch {
	case m.GetType() == pb.MsgHeartbeat && m.GetIndex() != 0:
		return hurriedGainTicks
	case m.GetType() == pb.MsgHeartbeat:
		return -int(min(m.GetLogTerm(), mostPatienceTicks))
	case m.GetFrom() == e.leader:
		return e.gain
	}
	return 0
}
