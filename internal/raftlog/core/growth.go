package core

import "slices"

// The guard counts a quorum of the voters, but an old disk also has an old list of them. A minority
// of today's voters can be all the voters of an earlier day. So the membership is taken from wherever
// it is latest: the disk, a record kept apart from the disk, or any replica that asks or answers.
//
// A majority of voters that are not suspect proves a membership, since no later one could have been committed
// without them. Short of that, the guard also hears out every newer replica that it has word of,
// and leaves the rest time to call.
//
// If a whole machine goes back in time and no newer member reaches it, nothing tells it from a cluster that never grew.
// It then forks, and gives up its disk as soon as one does: see rival.

// Remembered is a committed membership that is kept apart from the disk, and so does not go back with it.
type Remembered struct {
	Lineage    uint64     `json:"lineage"`
	Membership Membership `json:"membership"`
}

// callTicks is how long members that a disk has never heard of are given to call. Those that are up redial sooner.
const callTicks = 100

// learn takes word of a committed membership of this node's lineage.
func (n *Node) learn(m Membership) {
	own := n.log.head.Membership
	if m.Index > own.Index && !n.log.empty() && len(m.Voters()) > len(own.Voters()) && n.rival == nil {
		n.rival = &rival{index: m.Index, barrier: n.Barrier()}
	}
	g := n.guard
	if g == nil || m.Index <= g.membership.Index {
		return
	}
	same := slices.Equal(m.Voters(), g.membership.Voters())
	if g.membership = m; !same {
		// The rounds so far counted other voters.
		g.floor = nil
		g.begin(listen, 0)
	}
}

// recall takes the remembered membership, if it is of this node's lineage.
func (n *Node) recall() {
	if r := n.cfg.Remembered; r.Lineage == n.log.head.Lineage {
		n.learn(r.Membership)
	}
}

// meet has the guard poll a replica that has called. One that speaks Raft is a member, or was.
func (g *guard) meet(m Message) {
	if !slices.Contains(g.contacts, m.From) {
		g.contacts = append(g.contacts, m.From)
		if m.Raft != nil && m.Lineage == g.n.log.head.Lineage {
			g.expected = append(g.expected, m.From)
		}
	}
}

// unheard lists the expected replicas that are newer than every member. Ids only grow, so the rest are members or were removed.
func (g *guard) unheard() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.expected), func(id uint64) bool {
		return g.n.cfg.Removed(id) || slices.ContainsFunc(g.membership.Members, func(m Member) bool { return m.ID >= id })
	})
}

// rival is word of a later membership than this node has applied, with more voters, at the entry index.
type rival struct{ index, barrier uint64 }

// weighRival gives up the disk once that is known to be no lag: the node has
// passed the index, or a barrier that came after the word, without that membership.
func (n *Node) weighRival() {
	switch head := n.log.head; {
	case n.rival == nil:
	case head.Membership.Index >= n.rival.index:
		n.rival = nil
	case head.Applied.Index >= n.rival.index || n.barriers.done >= n.rival.barrier:
		n.out.Discard, n.out.Forked = true, true
	}
}

// challenges says that a Raft message comes from outside the membership while a member leads,
// and asks its sender for the membership. If the node is merely behind, it soon has no leader, and listens.
func (n *Node) challenges(from uint64) bool {
	_, known := n.log.head.Membership.Member(from)
	_, led := n.log.head.Membership.Member(n.raft.BasicStatus().Lead)
	if known || !led {
		return false
	}
	n.send(Message{To: from, Poll: &Poll{}})
	return true
}
