package aggregator

import (
	"fmt"
	"io"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Restored is what Restore made.
type Restored struct {
	Head *state.Head
	// Voters are by index.
	Voters []int
	// Lacks is the history that the backup was written without.
	Lacks []raftlog.Gap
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
	if revoked.has(peerIdentity(uint64(home.Index)+1), store.Head()) {
		return made, fmt.Errorf("aggregator %d was removed: restore on another voter", home.Index)
	}
	options := raftlog.RestoreOptions{Cluster: home.ID, ID: uint64(home.Index) + 1, MembersPath: home.MembersPath, Machine: store, Commands: func(lineage uint64) ([][]byte, error) {
		commands := []state.Command{&state.Restore{Lineage: lineage}}
		for _, revoke := range revoked.missingFrom(store.Head()) {
			commands = append(commands, revoke)
		}
		return encodeAll(commands)
	}}
	options.Removed = func(id uint64) bool { return revoked.has(peerIdentity(id), store.Head()) }
	options.Lacking = func(gaps []raftlog.Gap) { made.Lacks = gaps }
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
	made.Head = store.Head()
	return made, err
}

func logMembers(home *folder.Aggregator) (members []raftlog.Member) {
	for _, m := range home.Aggregators.Replicas() {
		members = append(members, raftlog.Member{ID: uint64(m.Index) + 1, Address: m.Address, Voter: m.Voter})
	}
	return members
}
