package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

const (
	// recordWait is the longest that an act waits for its event. A backup must not depend on a log that can still commit.
	recordWait = 2 * time.Second
	// maxUnrecorded bounds the acts that wait for a majority.
	maxUnrecorded = 1024
	// actPrefix begins the name of the file of each.
	actPrefix = "unrecorded-"
)

// Record implements api.Cluster.
func (s *Server) Record(ctx context.Context, act state.Act) {
	s.Logger.Info("an operator's act", "operator", act.By, "act", act.Text)
	s.recordOrKeep(ctx, &state.RecordOnce{Act: act, Key: rand.Uint64()})
}

// recordOrKeep has an act that finds no majority wait in a file, so that it outlasts this process.
func (s *Server) recordOrKeep(ctx context.Context, once *state.RecordOnce) {
	if s.record(ctx, once) == nil {
		return
	}
	text, _ := json.Marshal(once) // This type always encodes.
	if err := durable.Replace(s.actPath(once.Key), 0o600, durable.Bytes(text)); err != nil {
		s.Logger.Warn("an act gets no event if this aggregator stops before it has a majority", "error", err)
	}
	select {
	case s.unrecorded <- once:
	default:
		s.Logger.Error("too many acts wait for a majority, so this one gets its event only after a restart", "operator", once.By, "act", once.Text)
	}
}

func (s *Server) actPath(key uint64) string {
	return filepath.Join(filepath.Dir(s.Folder.MembersPath), fmt.Sprint(actPrefix, key, ".json"))
}

func (s *Server) record(ctx context.Context, act *state.RecordOnce) error {
	if !s.Serving() {
		return errors.New("this aggregator is recovering")
	}
	ctx, cancel := context.WithTimeout(ctx, recordWait)
	defer cancel()
	_, err := s.Submit(ctx, act)
	return err
}

// recordLater commits the acts that found no majority, those of earlier runs first, until ctx ends.
func (s *Server) recordLater(ctx context.Context) {
	dir := os.DirFS(filepath.Dir(s.Folder.MembersPath))
	names, _ := fs.Glob(dir, actPrefix+"*.json") // The pattern is valid.
	for _, name := range names {
		act := new(state.RecordOnce)
		if text, err := fs.ReadFile(dir, name); err != nil || json.Unmarshal(text, act) != nil {
			s.Logger.Warn("cannot read an act that waits for its event", "file", name, "error", err)
			continue
		}
		s.insistOn(ctx, act)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case act := <-s.unrecorded:
			s.insistOn(ctx, act)
		}
	}
}

func (s *Server) insistOn(ctx context.Context, act *state.RecordOnce) {
	// The barrier keeps attempts from piling up in the log of a leader that has lost its majority.
	for s.Barrier(ctx) != nil || s.record(ctx, act) != nil {
		if clock.Sleep(ctx, recordWait) != nil {
			return
		}
	}
	_ = os.Remove(s.actPath(act.Key)) // If it stays, its key keeps it from counting twice.
}
