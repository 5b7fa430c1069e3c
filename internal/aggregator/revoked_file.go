package aggregator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// revocation is one entry of revoked.json.
type revocation struct {
	state.Mark
	// Cluster made it. Names recur, so a file that an earlier cluster left behind must not count.
	Cluster string `json:"cluster,omitempty"`
}

// counts tells this cluster's entries from others'. One that names no cluster is another's if it is older than this one.
// The state knows its age by the clock that stamped the entry. Without a state, the authority's age must do.
func (f *revocationFile) counts(key string, r revocation, head *state.Head) bool {
	if readmitted(key, r, head) {
		return false
	}
	founded := f.founded
	if head.Current != nil {
		founded = head.Schedule.End(head.First - 2)
	}
	return r.Cluster != "" || r.AtMS >= founded.Add(-time.Minute).UnixMilli()
}

// readmitted says that an entry is of an aggregator which was removed, and which a restore by an earlier release then made a member again.
// That cluster has run with it since, and may need its vote. This build resumes no restore before it has removed such a one.
func readmitted(key string, r revocation, head *state.Head) bool {
	return (r.Cluster == "" || !head.KeptRemovals) && !head.Restored && time.UnixMilli(r.AtMS).Before(lastRestore(head)) &&
		slices.ContainsFunc(head.Aggregators, func(a state.Aggregator) bool { return state.RevocationKey(peerIdentity(a.ID)) == key })
}

// lastRestore returns when that was, or zero. One by 341c992 left no lineage, but only the windows that it lost.
func lastRestore(head *state.Head) time.Time {
	switch {
	case head.Lineage != 0:
		return raftlog.LineageTime(head.Lineage)
	case len(head.Lost) > 0:
		return head.Schedule.End(head.Lost[len(head.Lost)-1].Through)
	}
	return time.Time{}
}

// revocations are by role and name, as in state.Head.Revoked.
type revocations map[string]revocation

// revocationFile is an aggregator's copy of the revocations, outside its data. It only grows, but for the readmitted.
type revocationFile struct {
	path, cluster string
	founded       time.Time
	// held includes what could not be written yet. It is replaced, never modified.
	held atomic.Pointer[revocations]

	mu      sync.Mutex
	unsaved bool
}

func openRevocations(home *folder.Aggregator) (*revocationFile, error) {
	var stored revocations
	text, err := os.ReadFile(home.RevokedPath)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w; copy it from another aggregator's folder, or remove it", home.RevokedPath, err)
	}
	maps.DeleteFunc(stored, func(_ string, r revocation) bool { return r.Cluster != "" && r.Cluster != home.ID })
	f := &revocationFile{path: home.RevokedPath, cluster: home.ID, founded: home.Credentials.Founded()}
	f.held.Store(&stored)
	return f, nil
}

// assumeRemoved adds aggregators, by index, and writes nothing.
func (f *revocationFile) assumeRemoved(indexes []int) {
	all := revocations{}
	for _, index := range indexes {
		all[state.RevocationKey(peerIdentity(uint64(index)+1))] = revocation{state.Mark{By: identity.CAFile, AtMS: time.Now().UnixMilli()}, f.cluster}
	}
	maps.Copy(all, f.all())
	f.held.Store(&all)
}

func (f *revocationFile) all() revocations { return *f.held.Load() }

func (f *revocationFile) has(who principal.Identity, head *state.Head) bool {
	return slices.ContainsFunc(state.RevokedTogether(who.Role), func(role principal.Role) bool {
		key := state.RevocationKey(principal.Identity{Role: role, Name: who.Name})
		r, found := f.all()[key]
		return found && f.counts(key, r, head)
	})
}

// add returns once the entries are on the disk. It drops the readmitted, which an empty disk could not tell from the removed.
func (f *revocationFile) add(more revocations, head *state.Head) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := revocations{}
	maps.Copy(all, f.all())
	for key, r := range more {
		if held, found := all[key]; !found || held.Cluster == "" && (r.Cluster != "" || r.AtMS > held.AtMS) {
			all[key] = r
		}
	}
	maps.DeleteFunc(all, func(key string, r revocation) bool { return readmitted(key, r, head) })
	f.unsaved = f.unsaved || !maps.Equal(all, f.all())
	if f.held.Store(&all); !f.unsaved {
		return nil
	}
	text, err := json.MarshalIndent(all, "", "  ")
	if err == nil {
		err = durable.Replace(f.path, 0o600, durable.Bytes(text))
	}
	f.unsaved = err != nil
	return err
}

// addCommitted adds the revocations of a state.
func (f *revocationFile) addCommitted(head *state.Head) error {
	committed := revocations{}
	for key, mark := range head.Revoked {
		committed[key] = revocation{mark, f.cluster}
	}
	return f.add(committed, head)
}

func (f *revocationFile) missingFrom(head *state.Head) (missing []*state.Revoke) {
	for key, r := range f.all() {
		if _, committed := head.Revoked[key]; !committed && f.counts(key, r, head) {
			role, name, _ := strings.Cut(key, "/")
			missing = append(missing, &state.Revoke{Role: principal.Role(role), Name: name, Mark: r.Mark})
		}
	}
	return missing
}
