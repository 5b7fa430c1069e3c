package raftlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const membersVersion = 1

// membersRecord is the form of the file at Config.MembersPath.
type membersRecord struct {
	label
	core.Remembered
	// Listed is the highest id that Config.Members had when the replica last served.
	// Any up to it that is not a member was removed, or undone by a restore.
	Listed uint64 `json:"listed"`
}

// membersFile keeps the latest membership outside the data folder. It is safe for concurrent use.
type membersFile struct {
	path   string
	mu     sync.Mutex
	record membersRecord
}

// openMembersFile takes a file that is missing, or that another cluster left, for an empty one.
func openMembersFile(path, cluster string) (*membersFile, error) {
	f := &membersFile{path: path, record: membersRecord{label: label{membersVersion, cluster}}}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	var stored membersRecord
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err == nil && stored.Version != membersVersion {
		err = fmt.Errorf("its format is version %d, and this build reads version %d", stored.Version, membersVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w; copy it from another member's folder", path, err)
	}
	if stored.Cluster == cluster {
		f.record = stored
	}
	return f, nil
}

func (f *membersFile) read() membersRecord {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.record
}

// keep stores a membership, unless a later one of its lineage is stored.
func (f *membersFile) keep(head core.Head, listed uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next := f.record
	next.Listed = max(next.Listed, listed)
	if head.Lineage != next.Lineage || head.Membership.Index > next.Membership.Index {
		next.Remembered = core.Remembered{Lineage: head.Lineage, Membership: head.Membership}
	} else if next.Listed == f.record.Listed {
		return nil
	}
	if f.path != "" {
		text, _ := json.MarshalIndent(next, "", "  ") // These types always encode.
		if err := durable.Replace(f.path, 0o600, durable.Bytes(append(text, '\n'))); err != nil {
			return err
		}
	}
	f.record = next
	return nil
}

// remember comes before the replica acts on a membership. The other members remember it too, so a failure stops nothing.
func (l *Log) remember(head core.Head, listed uint64) {
	if err := l.members.keep(head, listed); err != nil {
		l.cfg.Logger.Warn("cannot keep the list of members apart from the data", "error", err)
	}
}

// recollect fills in all that is known of the members without the disk.
func (l *Log) recollect(cfg *core.Config) {
	record := l.members.read()
	cfg.Remembered, cfg.Removed = record.Remembered, l.cfg.Removed
	for _, seed := range l.seeds() {
		cfg.Seeds = append(cfg.Seeds, seed.ID)
	}
	for _, m := range l.cfg.Members {
		if m.ID > record.Listed {
			cfg.Expected = append(cfg.Expected, m.ID)
		}
	}
}

// seeds returns Config.Members, and the remembered members that it lacks.
func (l *Log) seeds() []Member {
	seeds := slices.Clone(l.cfg.Members)
	for _, m := range l.members.read().Membership.Members {
		if !slices.ContainsFunc(seeds, func(seed Member) bool { return seed.ID == m.ID }) {
			seeds = append(seeds, m)
		}
	}
	return seeds
}
