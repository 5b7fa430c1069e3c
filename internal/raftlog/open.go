package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
	"github.com/quorvet/quorvet/internal/support/volatile"
)

// Open reads the data folder and loads the machine, or its outline. The caller must then call
// Run, which releases all that Open took.
func Open(cfg Config) (*Log, error) {
	if cfg.ID == 0 || cfg.Machine == nil || cfg.Dial == nil {
		return nil, errors.New("a replica needs an id above 0, a machine and a way to dial its peers")
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Memory == nil {
		cfg.Memory = new(volatile.Simulated)
	}
	members, err := openMembersFile(cfg.MembersPath, cfg.Cluster)
	if err != nil {
		return nil, err
	}
	f, err := openFolder(cfg.FS, cfg.Dir, cfg.Cluster)
	if err != nil {
		return nil, err
	}
	f.stillTables = cfg.stillTables
	l := &Log{cfg: cfg, folder: f, members: members, loaded: make(chan struct{})}
	l.published.Store(&publishedStatus{Status: Status{Phase: PhaseRecovering}, superseded: make(chan struct{})})
	err = l.openReplica()
	if errors.Is(err, ErrDamaged) {
		err = l.rebuild(err)
	}
	if err != nil {
		_ = f.lock.Close()
		return nil, fmt.Errorf("open the log in %s: %w", cfg.Dir, err)
	}
	l.mesh = mesh.New(mesh.Config{
		Cluster: cfg.Cluster, ID: cfg.ID, Seeds: l.seeds(), Dial: cfg.Dial, Logger: cfg.Logger,
		Receive: l.receive, Lost: l.lost, Resigned: l.resigned, Transfer: l.serveTransfer,
	})
	return l, nil
}

// rebuild sets a damaged store aside, and starts again as an empty disk does.
func (l *Log) rebuild(cause error) error {
	l.rebuilds.Add(1)
	l.cfg.Logger.Error("setting the damaged store aside, to fetch a copy from the peers",
		"kept", l.folder.path(damagedName), "cause", cause)
	if err := l.folder.setAside(); err != nil {
		return fmt.Errorf("set the damaged store aside: %w", err)
	}
	return l.openReplica()
}

func (l *Log) openReplica() error {
	if err := l.folder.takeSalvaged(); err != nil {
		return err
	}
	s, err := openStore(l.folder, storeName, l.cfg.Logger)
	if err != nil {
		return err
	}
	err = s.fs.await(func() error {
		if err := l.spendToken(s); err != nil {
			return err
		}
		r, err := newReplica(l, s)
		if err == nil {
			l.replica.Store(r)
		}
		return err
	})
	if err != nil && s.fs.failed.Err() == nil {
		_ = s.close()
	}
	return err
}

// spendToken gives an empty disk the cluster's first state, if the token is
// there, and removes the token. That state is as suspect as any other: if the
// token came back with an old copy of the folder, it is merely an old disk.
func (l *Log) spendToken(s *store) error {
	path := l.cfg.TokenPath
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	head, err := (&view{store: s, source: s.db}).get(headKey)
	if err != nil {
		return err
	}
	if head == nil && !l.folder.has(damagedName) {
		if err := checkMembers(l.cfg.Members); err != nil {
			return err
		}
		if err := s.bootstrap(s.db.NewBatch(), core.Head{}, l.cfg.Members); err != nil {
			return err
		}
	}
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("spend the one-use token: %w", err)
	}
	return syncDir(vfs.Default, filepath.Dir(path))
}

func checkMembers(members []Member) error {
	for i, m := range members {
		if m.ID == 0 || slices.ContainsFunc(members[:i], func(other Member) bool { return other.ID == m.ID }) {
			return fmt.Errorf("member id %d is 0, or is used twice", m.ID)
		}
	}
	if !slices.ContainsFunc(members, func(m Member) bool { return m.Voter }) {
		return errors.New("a cluster needs at least one voter")
	}
	return nil
}
