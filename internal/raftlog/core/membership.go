package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Member is one replica of the log. One that does not vote is a learner.
type Member struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
}

// Index is how operators name a member, counting from 0. It is -1 for no member.
func Index(id uint64) int { return int(id) - 1 }

// Membership lists the replicas, as of the log entry at Index. It is immutable.
type Membership struct {
	Index   uint64   `json:"index"`
	Members []Member `json:"members"`
}

// Member finds a member by its id.
func (r Membership) Member(id uint64) (Member, bool) {
	i := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id })
	if i < 0 {
		return Member{}, false
	}
	return r.Members[i], true
}

// Voters lists the ids of the members that vote.
func (r Membership) Voters() []uint64 { return r.ids(true) }

func (r Membership) ids(voter bool) []uint64 {
	var ids []uint64
	for _, m := range r.Members {
		if m.Voter == voter {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (r Membership) majority() int { return len(r.Voters())/2 + 1 }

// MajorityWithout lists the voters that are not among some replicas, or none if those would be no majority.
func (r Membership) MajorityWithout(ids []uint64) []uint64 {
	rest := slices.DeleteFunc(r.Voters(), func(id uint64) bool { return slices.Contains(ids, id) })
	if len(rest) < r.majority() {
		return nil
	}
	return rest
}

// minority is the most disks that may be old or empty at one time.
func (r Membership) minority() int { return len(r.Voters()) - r.majority() }

func (r Membership) confState() *pb.ConfState {
	return &pb.ConfState{Voters: r.ids(true), Learners: r.ids(false)}
}
