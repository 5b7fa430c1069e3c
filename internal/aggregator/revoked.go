package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// Each aggregator copies the revocations to a file outside its data, so that neither a
// restore nor a lost disk lets the revoked back in. A removed aggregator is revoked too.
// A restore applies its own folder's file, and the leader adds the others' before it resumes.

const revocationsCall peer.Method[struct{}, revocations] = "revocations"

// revocations has the marks by role and name, as state.Head.Revoked does.
type revocations map[string]state.Mark

func (r revocations) has(who identity.Identity) bool {
	return (&state.Head{Setup: state.Setup{Revoked: r}}).IsRevoked(who)
}

func (s *Server) wireRevocations() {
	revocationsCall.Serve(s.mesh, func(context.Context, struct{}) (revocations, error) { return s.revokedAtStart, nil })
	s.chores = append(s.chores, s.keepRevocations)
}

// Verify implements api.Verifier.
func (s *Server) Verify(token string) (identity.Identity, error) {
	who, err := s.Folder.Tokens.Verify(token)
	if err == nil && (s.revokedAtStart.has(who) || s.store.Head().IsRevoked(who)) {
		err = fmt.Errorf("the token of %s %q is revoked", who.Role, who.Name)
	}
	return who, err
}

// gatherRevocations commits what any member's file has, and the restored state lacks.
// One that does not answer adds its own when it serves.
func (s *Server) gatherRevocations(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	all := revocations{}
	for _, answer := range revocationsCall.CallAll(asking, s.mesh, memberIDs(s.raftLog.Status()), struct{}{}) {
		maps.Copy(all, answer.Reply)
	}
	return s.revokeAgain(ctx, all)
}

// revokeAgain commits those revocations that the state lacks, and removes their aggregators.
func (s *Server) revokeAgain(ctx context.Context, kept revocations) error {
	for _, revoke := range kept.missingFrom(s.store.Head()) {
		s.Logger.Warn("revoking again what a restore had undone", "role", revoke.Role, "name", revoke.Name)
		seen, err := s.store.Position()
		if err != nil {
			return err
		}
		if index, bad := strconv.Atoi(revoke.Name); bad == nil && revoke.Role == identity.Aggregator {
			err = s.admin.ChangeMembers(state.WithPosition(ctx, seen), client.Membership{Action: "remove", Index: index}, revoke.Mark)
		} else {
			_, err = s.Submit(ctx, revoke)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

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
	if err := s.revokeAgain(ctx, kept); err != nil {
		return err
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

func readRevocations(path string) (revocations, error) {
	var kept revocations
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w; copy it from another aggregator's folder, or remove it", path, err)
	}
	if kept == nil {
		kept = revocations{}
	}
	return kept, nil
}

func (r revocations) missingFrom(head *state.Head) (missing []*state.Revoke) {
	for key, mark := range r {
		role, name, _ := strings.Cut(key, "/")
		if who := (identity.Identity{Role: identity.Role(role), Name: name}); !head.IsRevoked(who) {
			missing = append(missing, &state.Revoke{Role: who.Role, Name: name, Mark: mark})
		}
	}
	return missing
}
