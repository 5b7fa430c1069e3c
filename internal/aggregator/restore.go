package aggregator

import (
	"fmt"
	"io"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Restore fills an aggregator's empty data folder from a backup, and returns
// the state that it holds, and the indexes of the voters. One voter is enough: the others copy it.
// With ownMembers, the aggregators are those of the folder, not the backup's. Either way, the removed are left out.
func Restore(home *folder.Aggregator, data string, backup io.Reader, ownMembers bool) (_ *state.Head, voters []int, _ error) {
	revoked, err := openRevocations(home)
	if err != nil {
		return nil, nil, err
	}
	revoked.assumeRemoved(home.Credentials.Removed()) // A folder that was installed afresh has no other word of them.
	store := state.NewStore(nil)                      // Only its head is read.
	if revoked.has(peerIdentity(uint64(home.Index)+1), store.Head()) {
		return nil, nil, fmt.Errorf("aggregator %d was removed: restore on another voter", home.Index)
	}
	options := raftlog.RestoreOptions{Cluster: home.ID, ID: uint64(home.Index) + 1, MembersPath: home.MembersPath, Machine: store, Commands: func(lineage uint64) ([][]byte, error) {
		commands := []state.Command{&state.Restore{Lineage: lineage}}
		for _, revoke := range revoked.missingFrom(store.Head()) {
			commands = append(commands, revoke)
		}
		return encodeAll(commands)
	}}
	options.Removed = func(id uint64) bool { return revoked.has(peerIdentity(id), store.Head()) }
	options.Chosen = func(members []raftlog.Member) {
		for _, m := range members {
			if m.Voter {
				voters = append(voters, int(m.ID)-1)
			}
		}
	}
	if options.Listed = logMembers(home); ownMembers {
		options.Members = options.Listed
	}
	err = raftlog.Restore(data, backup, options)
	return store.Head(), voters, err
}

func logMembers(home *folder.Aggregator) (members []raftlog.Member) {
	for _, m := range home.Aggregators {
		members = append(members, raftlog.Member{ID: uint64(m.Index) + 1, Address: m.Address, Voter: m.Voter})
	}
	return members
}
