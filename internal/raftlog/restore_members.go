package raftlog

import (
	"errors"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// restoredMembers returns the members of a restored cluster. It waits for all its voters, so they must
// be enough of the last cluster's that the rest of those cannot go on beside it. The backup's are
// kept if they are, and the restored member votes among them. Otherwise the last cluster's own members are taken.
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
	places := last
	if len(record.Membership.Members) == 0 { // The folder was installed afresh.
		places = options.Listed
	}
	for i, m := range members { // A restore since the backup may have moved it.
		if latest, found := (core.Membership{Members: places}).Member(m.ID); found {
			members[i].Address = latest.Address
		}
	}
	choices := slices.DeleteFunc([][]Member{members, present(last)}, func(choice []Member) bool {
		return core.Membership{Members: last}.MajorityWithout(core.Membership{Members: choice}.Voters()) != nil
	})
	if len(choices) > 0 {
		return choices[max(0, slices.IndexFunc(choices, options.votesAmong))], nil
	}
	return nil, errors.New("most of the backup's voters have been removed since, and this folder does not say who took their places: " +
		"copy the operator's cluster.json into it, and add --folder-members")
}

// votesAmong says that the member whose folder is restored, if one is named, is a voter.
func (o RestoreOptions) votesAmong(members []Member) bool {
	return o.ID == 0 || slices.Contains(core.Membership{Members: members}.Voters(), o.ID)
}

func highestID(members []Member) (highest uint64) {
	for _, m := range members {
		highest = max(highest, m.ID)
	}
	return highest
}
