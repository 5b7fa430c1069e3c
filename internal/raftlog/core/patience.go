package core

import "time"

// A process that copies hundreds of megabytes can fall silent for a second with nothing wrong. Replacing it does not help,
// since its successor begins the same work again. So a leader with such work asks for patience in its heartbeats, and has
// as much with its followers. One whose connection closes is still replaced at once.

// mostPatienceTicks keeps the whole wait under that after which the mesh gives up a connection.
const mostPatienceTicks = 110

// SetPatience says how much longer than usual the work in hand may keep a replica silent. Only the leader's word counts.
func (n *Node) SetPatience(longer time.Duration) {
	n.patience = min(int(longer/TickInterval), mostPatienceTicks)
}

// tickLeader ticks Raft, which looks for a majority every quorumTicks. To be patient it leaves out
// whole heartbeats' worth of ticks, which keeps the beats on their schedule, and sends those beats itself.
func (n *Node) tickLeader() {
	e := &n.election
	age := n.now - e.heardAt
	if age%heartbeatTicks == 1 {
		e.skipping = age%(quorumTicks+n.patience) < n.patience
	}
	if !e.skipping {
		n.raft.Tick()
	}
	if e.skipping && age%heartbeatTicks == 0 || n.hurries() && n.now%hurriedBeatTicks == 0 {
		n.beat()
	}
	n.watchDisk()
	n.resignIfDue()
}
