package aggregator

import (
	"fmt"
	"io"
	"slices"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Restored is what Restore made.
type Restored struct {
	Head *state.Head
	// Voters are by index.
	Voters []int
	// Lacks says what the backup was written without.
	Lacks raftlog.Contents
}

// Restore fills an aggregator's empty data folder from a backup. One voter is enough: the others copy it.
// With ownMembers, the aggregators are those of the folder, not the backup's. Either way, the removed are left out.
func Restore(home *folder.Aggregator, data string, backup io.Reader, ownMembers bool) (made Restored, _ error) {
	if home.IsMerger() {
		return made, fmt.Errorf("aggregator %d is a merger, which stores nothing: restore on a voter", home.Index)
	}
	revoked, err := openRevocations(home)
	if err != nil {
		return made, err
	}
	revoked.assumeRemoved(home.Credentials.Listed().Removed()) // A folder that was installed afresh has no other word of them.
	store := state.NewStore(nil)                               // Only its head is read.
	removed := func(id uint64) bool { return revoked.has(peerIdentity(id), store.Head()) }
	if removed(uint64(home.Index) + 1) {
		return made, fmt.Errorf("aggregator %d was removed: restore on another voter", home.Index)
	}
	options := raftlog.RestoreOptions{Cluster: home.ID, ID: uint64(home.Index) + 1, MembersPath: home.MembersPath, Machine: store, Commands: func(lineage uint64) ([][]byte, error) {
		commands := []state.Command{&state.Restore{Lineage: lineage, Lost: made.Lacks.Keys}}
		for _, revoke := range revoked.missingFrom(store.Head()) {
			commands = append(commands, revoke)
		}
		if ownMembers {
			commands = append(commands, takeMembers(home, store.Head(), removed)...)
		}
		return encodeAll(commands)
	}}
	options.Removed = removed
	options.Lacking = func(contents raftlog.Contents) { made.Lacks = contents }
	options.Chosen = func(members []raftlog.Member) {
		for _, m := range members {
			if m.Voter {
				made.Voters = append(made.Voters, int(m.ID)-1)
			}
		}
	}
	if options.Listed = logMembers(home); ownMembers {
		options.Members = options.Listed
	}
	err = raftlog.Restore(data, backup, options)
	store.Publish()
	made.Head = store.Head()
	return made, err
}

// takeMembers returns the commands that put a folder's aggregators in place of a backup's. It must be the
// folder of the restore, since that of whichever voter leads afterwards may be out of date.
func takeMembers(home *folder.Aggregator, head *state.Head, removed func(id uint64) bool) (commands []state.Command) {
	if sites := foundingSites(home, head, func(id uint64) bool { return !removed(id) }); sites != nil {
		commands = append(commands, sites)
	}
	replicas := slices.DeleteFunc(logMembers(home), func(m raftlog.Member) bool { return removed(m.ID) })
	return append(commands, listAggregators(home.Aggregators, asAggregators(replicas, head), head, removed))
}

func logMembers(home *folder.Aggregator) (members []raftlog.Member) {
	for _, m := range home.Aggregators.Replicas() {
		members = append(members, raftlog.Member{ID: uint64(m.Index) + 1, Address: m.Address, Voter: m.Voter})
	}
	return members
}
