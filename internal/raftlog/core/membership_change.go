package core

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

var (
	// ErrNotYet says that a change of members can be proposed later.
	ErrNotYet = errors.New("the members cannot be changed yet")
	// ErrNoChange says that the membership already is as asked.
	ErrNoChange = errors.New("the members are already as asked")
)

// promotionLag is how many committed entries a learner may lack and be promoted.
const promotionLag = 64

// Add proposes a new learner, or a new address for a member.
func (n *Node) Add(proposal, id uint64, address string) error {
	return n.change(proposal, id, func(old Member, known bool) (pb.ConfChangeType, *Member, error) {
		switch {
		case !known:
			return pb.ConfChangeAddLearnerNode, &Member{ID: id, Address: address}, nil
		case old.Address == address:
			return 0, nil, ErrNoChange
		}
		old.Address = address
		return pb.ConfChangeUpdateNode, &old, nil
	})
}

// Promote proposes that a learner which has caught up should vote.
func (n *Node) Promote(proposal, id uint64) error {
	return n.change(proposal, id, func(old Member, known bool) (pb.ConfChangeType, *Member, error) {
		switch match := n.matches()[id]; {
		case !known:
			return 0, nil, fmt.Errorf("there is no member %d", Index(id))
		case old.Voter:
			return 0, nil, ErrNoChange
		case !n.alive(id) || match == 0 || match+promotionLag < n.reached.Index:
			return 0, nil, fmt.Errorf("%w: member %d has not caught up", ErrNotYet, Index(id))
		}
		old.Voter = true
		return pb.ConfChangeAddNode, &old, nil
	})
}

// Remove proposes that a member should leave. A leader that is asked to remove
// itself hands over, so that its successor can be asked.
func (n *Node) Remove(proposal, id uint64) error {
	return n.change(proposal, id, func(_ Member, known bool) (pb.ConfChangeType, *Member, error) {
		rest := slices.DeleteFunc(n.log.head.Membership.Voters(), func(voter uint64) bool { return voter == id })
		size := len(rest)
		alive := len(slices.DeleteFunc(rest, func(voter uint64) bool { return !n.alive(voter) }))
		switch {
		case !known:
			return 0, nil, ErrNoChange
		case alive <= size/2 && n.now-n.election.heardAt < quorumTicks:
			return 0, nil, fmt.Errorf("%w: a new leader has yet to hear who is up", ErrNotYet)
		case alive <= size/2:
			return 0, nil, fmt.Errorf("without member %d, only %d of %d voters would be up", Index(id), alive, size)
		case id == n.cfg.ID:
			n.HandOver()
			return 0, nil, ErrNotLeader
		}
		return pb.ConfChangeRemoveNode, nil, nil
	})
}

// Confirm proposes the same members again. A replica goes by the old ones until it knows a change to be committed,
// and it syncs that knowledge only with a later entry. Without one, it could come to need the vote of a member that has gone.
func (n *Node) Confirm(proposal uint64) error {
	return n.change(proposal, n.cfg.ID, func(self Member, _ bool) (pb.ConfChangeType, *Member, error) {
		return pb.ConfChangeUpdateNode, &self, nil
	})
}

// An edit says what becomes of one member. A nil member leaves.
type edit func(old Member, known bool) (pb.ConfChangeType, *Member, error)

// change proposes an entry that carries the whole new membership, so that a log
// alone tells the membership, with no need to apply it.
func (n *Node) change(proposal, id uint64, decide edit) error {
	if !n.leads() {
		return ErrNotLeader
	}
	if !n.established() || n.changeTerm == n.term() {
		return fmt.Errorf("%w: an earlier change is under way", ErrNotYet)
	}
	membership := n.log.head.Membership
	kind, member, err := decide(membership.Member(id))
	if err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(membership.Members), func(m Member) bool { return m.ID == id })
	if member != nil {
		members = append(members, *member)
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	change := &pb.ConfChange{Id: new(proposal), Type: kind.Enum(), NodeId: new(id), Context: mustJSON(members)}
	if n.raft.ProposeConfChange(change) != nil {
		return ErrNotLeader
	}
	n.changeTerm = n.term()
	return nil
}

func decodeChange(e *pb.Entry) (*pb.ConfChange, Membership) {
	change, membership := new(pb.ConfChange), Membership{Index: e.GetIndex()}
	must(proto.Unmarshal(e.GetData(), change))
	must(json.Unmarshal(change.GetContext(), &membership.Members))
	return change, membership
}

// matches returns, on a leader, the last entry that each member is known to have stored.
func (n *Node) matches() map[uint64]uint64 {
	matches := map[uint64]uint64{}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matches[id] = p.Match })
	return matches
}

// alive says, on a leader, that a member has been answering.
func (n *Node) alive(id uint64) bool {
	at, ok := n.heard[id]
	return id == n.cfg.ID || ok && n.now-at <= 3*heartbeatTicks
}
