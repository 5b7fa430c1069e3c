package raftlog

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// restoredMembers returns the members of a restored cluster. It waits for all its voters, so they must
// be enough of the last cluster's that the rest of those cannot go on beside it. The backup's are
// kept if they are. Otherwise the last cluster's own members are taken.
func restoredMembers(backup core.Head, record membersRecord, options RestoreOptions) ([]Member, error) {
	present := func(members []Member) []Member {
		return slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return options.Removed != nil && options.Removed(m.ID) })
	}
	if options.Members != nil {
		return present(options.Members), nil
	}
	members, last := present(backup.Membership.Members), backup.Membership.Members
	switch {
	case core.Stamp{Lineage: backup.Lineage, Index: backup.Membership.Index}.Before(record.Stamp()):
		last = record.Membership.Members
	case highestID(options.Listed) > max(highestID(last), record.Listed):
		last = options.Listed
	}
	for _, choice := range [][]Member{members, present(last)} {
		if (core.Membership{Members: last}).MajorityWithout(core.Membership{Members: choice}.Voters()) == nil {
			return choice, nil
		}
	}
	return nil, errors.New("most of the backup's voters have been removed since, and this folder does not say who took their places: " +
		"copy the operator's cluster.json into it, and add --folder-members")
}

func highestID(members []Member) (highest uint64) {
	for _, m := range members {
		highest = max(highest, m.ID)
	}
	return highest
}
