package core

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// copier brings a guarded node's log up to its floor, from any peer whose own
// log reaches it, leader or not. Such a log holds all that was committed before
// the fence, so an entry that conflicts with it was not, and may be replaced.
//
// Raft is given each stretch as if a leader had sent it, and its replies are
// dropped: no peer learns of the copy, so no quorum can count it.
type copier struct {
	n     *Node
	nonce uint64
	// sources are the peers that reached the floor at the last fence.
	sources []uint64
	source  uint64
	// matched is an index up to which the log is the same as the source's.
	matched uint64
	// askAt is the tick at which to ask, or to give up on the last request.
	askAt int
	// unanswered counts the requests since the last answer.
	unanswered int
	// storing says that a stretch waits for the disk.
	storing bool
}

// choose takes the sources from a fence's answers. If others will do, it avoids
// the leader, and a damaged peer, whose log is sound but whose state is not whole.
func (c *copier) choose(answers map[uint64]Answer, floor Point, leader uint64) {
	c.sources = slices.DeleteFunc(slices.Sorted(maps.Keys(answers)), func(id uint64) bool {
		return id == c.n.cfg.ID || answers[id].Last.Before(floor)
	})
	c.avoid(func(id uint64) bool { return answers[id].Damaged })
	c.avoid(func(id uint64) bool { return id == leader })
}

func (c *copier) avoid(unwanted func(uint64) bool) {
	if rest := slices.DeleteFunc(slices.Clone(c.sources), unwanted); len(rest) > 0 {
		c.sources = rest
	}
}

// ask requests the next stretch if it is time, of another source if the last one failed.
func (c *copier) ask() {
	n := c.n
	if c.storing || n.fetching || n.now < c.askAt || len(c.sources) == 0 {
		return
	}
	if c.source == 0 || c.unanswered > 0 {
		c.source, c.matched = c.sources[n.cfg.Rand.IntN(len(c.sources))], 0
	}
	c.askAt = n.now + restTicks<<min(c.unanswered/2, maxDoublings)
	c.unanswered++
	if n.log.empty() {
		n.fetchFrom(c.source)
		return
	}
	after := max(c.matched, n.raft.BasicStatus().GetCommit())
	n.send(Message{To: c.source, Poll: &Poll{Nonce: c.nonce, After: after}})
}

// receive stores a stretch. A source that gives none has dropped those entries, and its state is fetched instead.
func (c *copier) receive(from uint64, a Answer, floor Point) {
	n, stretch := c.n, new(pb.Message)
	if c.storing || n.fetching || a.Last.Before(floor) {
		return
	}
	if a.Stretch == nil || proto.Unmarshal(a.Stretch, stretch) != nil {
		n.fetchFrom(from)
		return
	}
	term, err := n.log.Term(stretch.GetIndex())
	if err != nil || term != stretch.GetLogTerm() || stretch.GetIndex() < n.raft.BasicStatus().GetCommit() {
		return
	}
	stretch.Type = pb.MsgApp.Enum()
	c.store(stretch, from, a.Term)
	c.source, c.matched, c.storing = from, stretch.GetIndex()+uint64(len(stretch.GetEntries())), true
	n.out.Writes = append(n.out.Writes, Write{endsStretch: true})
}

// store has Raft take entries or a state from a peer, in a term no lower than theirs.
func (c *copier) store(m *pb.Message, from, term uint64) {
	n := c.n
	n.raiseTerm(term)
	m.From, m.To, m.Term = new(from), new(n.cfg.ID), new(n.term())
	n.step(m)
	_ = n.raft.ForgetLeader()
	n.collect()
}

// stored reports that a stretch or a state is on the disk.
func (c *copier) stored() { c.storing, c.unanswered, c.askAt = false, 0, 0 }

// stretchAfter encodes the stored entries that follow an index, or returns nil if there are none to give.
func (n *Node) stretchAfter(index uint64) []byte {
	term, err := n.log.Term(index)
	last := n.log.last().Index
	if err != nil || index == last {
		return nil
	}
	entries, err := n.log.Entries(index+1, last+1, uint64(n.cfg.PieceBytes))
	must(err)
	data, err := proto.Marshal(&pb.Message{Index: new(index), LogTerm: new(term), Entries: entries, Commit: new(n.log.hard.GetCommit())})
	must(err)
	return data
}
