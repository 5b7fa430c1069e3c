package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// Each aggregator copies the revocations to a file outside its data, so
// that restoring an older backup does not let the revoked back in.

// keepRevocations adds the log's revocations to the file, and the file's to the log.
func (s *Server) keepRevocations(ctx context.Context) {
	for known, retry := -1, pulse; ; {
		head, err := s.store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && len(h.Revoked) != known })
		if err != nil {
			return
		}
		pause := pulse
		if !s.Serving() { // It may be behind the log.
			pause /= 10
		} else if err := s.mergeRevocations(ctx, head); err != nil {
			s.Logger.Warn("cannot keep the revocations safe from a restore", "error", err)
			pause, retry = retry, min(2*retry, time.Hour)
		} else {
			known, retry = len(head.Revoked), pulse
		}
		_ = clock.Sleep(ctx, pause) // Await sees its error.
	}
}

func (s *Server) mergeRevocations(ctx context.Context, head *state.Head) error {
	kept, err := readRevocations(s.Folder.RevokedPath)
	if err != nil {
		return err
	}
	members := memberIDs(s.raftLog.Status())
	for _, revoke := range forgotten(kept, head) {
		if index, err := strconv.ParseUint(revoke.Name, 10, 32); err == nil && revoke.Role == identity.Aggregator && slices.Contains(members, index+1) {
			s.Logger.Warn("a restore has brought back an aggregator that was removed: remove it again", "index", index)
			continue
		}
		s.Logger.Warn("revoking again what a restore had undone", "role", revoke.Role, "name", revoke.Name)
		if _, err := s.Submit(ctx, revoke); err != nil {
			return err
		}
	}
	before := len(kept)
	if maps.Copy(kept, head.Revoked); len(kept) == before {
		return nil
	}
	text, err := json.MarshalIndent(kept, "", "  ")
	if err != nil {
		return err
	}
	return durable.Replace(s.Folder.RevokedPath, 0o600, durable.Bytes(text))
}

// readRevocations returns the file's marks, by role and name.
func readRevocations(path string) (map[string]state.Mark, error) {
	var kept map[string]state.Mark
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if kept == nil {
		kept = map[string]state.Mark{}
	}
	return kept, nil
}

// forgotten returns the revocations that a state lacks.
func forgotten(kept map[string]state.Mark, head *state.Head) (missing []*state.Revoke) {
	for key, mark := range kept {
		role, name, _ := strings.Cut(key, "/")
		if who := (identity.Identity{Role: identity.Role(role), Name: name}); !head.IsRevoked(who) {
			missing = append(missing, &state.Revoke{Role: who.Role, Name: name, Mark: mark})
		}
	}
	return missing
}
