package aggregator

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// A finished renewal ends a node's older certificates. Like a revocation, it is in the log,
// and in a file outside the data, so that no restore brings the old key back: see revoked.go.
// That file also has the pins of the collectors that have joined.

const renewedVersion = 1

// storedRenewals is the form of renewed.json.
type storedRenewals struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	validKeys
}

// validKeys says which of each node's keys count. Its maps are never modified.
type validKeys struct {
	Renewals state.Renewals `json:"renewals"`
	Pins     state.Pins     `json:"pins,omitempty"`
}

func validKeysOf(head *state.Head) validKeys { return validKeys{head.Renewals, head.Pins} }

func (k validKeys) beyond(others validKeys) validKeys {
	return validKeys{k.Renewals.Beyond(others.Renewals), k.Pins.Beyond(others.Pins)}
}

func (k validKeys) count() int { return len(k.Renewals) + len(k.Pins) }

// renewalFile is an aggregator's copy of the finished renewals and the pins.
type renewalFile struct {
	path, cluster string
	// held includes what could not be written yet. It is replaced, never modified.
	held atomic.Pointer[validKeys]
	// grown holds a signal once there are new entries.
	grown chan struct{}

	mu      sync.Mutex
	unsaved bool
}

func openRenewals(home *folder.Aggregator) (*renewalFile, error) {
	stored := storedRenewals{Version: renewedVersion}
	text, err := os.ReadFile(home.RenewedPath)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err == nil && stored.Version != renewedVersion {
		err = fmt.Errorf("its format is version %d, and this build reads version %d", stored.Version, renewedVersion)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w; copy it from another aggregator's folder, or remove it", home.RenewedPath, err)
	}
	if stored.Cluster != home.ID { // Names recur, so a file that an earlier cluster left behind must not count.
		stored.validKeys = validKeys{}
	}
	f := &renewalFile{path: home.RenewedPath, cluster: home.ID, grown: make(chan struct{}, 1)}
	f.held.Store(&stored.validKeys)
	return f, nil
}

func (f *renewalFile) all() validKeys { return *f.held.Load() }

// add returns once the entries are on the disk.
func (f *renewalFile) add(more validKeys) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := f.all()
	later := more.beyond(held)
	if held.Pins = held.Pins.With(more.Pins); len(later.Renewals) > 0 {
		held.Renewals = held.Renewals.With(later.Renewals)
	}
	f.held.Store(&held)
	if later.count() > 0 {
		f.unsaved = true
		select {
		case f.grown <- struct{}{}:
		default:
		}
	}
	if !f.unsaved {
		return nil
	}
	text, _ := json.Marshal(storedRenewals{renewedVersion, f.cluster, f.all()}) // This type always encodes.
	err := durable.Replace(f.path, 0o600, durable.Bytes(text))
	f.unsaved = err != nil
	return err
}

// missingFrom returns the commands that give a state the entries that it lacks.
func (f *renewalFile) missingFrom(head *state.Head) (commands []state.Command) {
	missing := f.all().beyond(validKeysOf(head))
	if len(missing.Renewals) > 0 {
		commands = append(commands, &state.FinishRenewals{Renewals: missing.Renewals, Mark: state.Mark{By: "renewed.json"}})
	}
	if len(missing.Pins) > 0 {
		commands = append(commands, &state.PinKeys{Pins: missing.Pins})
	}
	return commands
}

// isEnded goes by the folder as well as the state, so it knows of renewals that an old or restored disk does not.
func (s *node) isEnded(who principal.Identity, issued int64) bool {
	if !s.store.Head().Renewals.Ended(who, issued) && !s.renewed.all().Renewals.Ended(who, issued) {
		return false
	}
	s.ended.Do(func() {
		s.Logger.Warn("ending a connection whose certificate is from before a finished renewal: if this goes on, and the node is yours, copy its new key.pem and cert.pem to it", "node", who.String())
	})
	return true
}

// FinishRenewals implements api.Admin. The certificates prove that no node is left without a valid one.
func (a *administration) FinishRenewals(ctx context.Context, request client.Renewal, mark state.Mark) error {
	s, finish := a.server, &state.FinishRenewals{Renewals: state.Renewals{}, Mark: mark}
	for i, text := range request.Certificates {
		who, issued, err := s.Folder.Credentials.Inspect([]byte(text))
		if err != nil {
			return state.Refusal(fmt.Sprintf("certificate %d, of %v: %v", i+1, who, err))
		}
		if who.Role == principal.Collector && s.pinned(who.Name).Serial != 0 && !request.SkipJoined {
			return state.Refusal(fmt.Sprintf("collector %q has joined with a token, so only `quorvet admin join-token` replaces its key", who.Name))
		}
		key := state.RevocationKey(who)
		finish.Renewals[key] = max(finish.Renewals[key], issued)
	}
	var asking errgroup.Group
	for _, m := range s.everyone() {
		asking.Go(func() error { return s.checkRenewed(ctx, m, finish.Renewals) })
	}
	if err := asking.Wait(); err != nil || request.DryRun {
		return err
	}
	if _, err := s.Submit(ctx, finish); err != nil {
		return err
	}
	if err := s.Barrier(ctx); err != nil {
		return err
	}
	unguarded, cancel := context.WithTimeout(context.Background(), 2*swapTimeout) // A request has only one command of its own.
	defer cancel()
	s.proveDistrust(unguarded, s.distrust(s.store.Head())) // Or keepDistrustProved does it.
	return s.SaveRevocations(ctx)
}

// checkRenewed refuses to shut out an aggregator that runs. One that is down needs its new files before it starts.
func (s *Server) checkRenewed(ctx context.Context, m raftlog.Member, renewals state.Renewals) error {
	who := peerIdentity(m.ID)
	if _, named := renewals[state.RevocationKey(who)]; !named {
		return nil
	}
	var shown *x509.Certificate
	if m.ID == s.id {
		shown = s.Folder.Credentials.Leaf()
	} else if conn, err := s.dialTLS(ctx, m, revokedProtocol); err == nil {
		shown = conn.ConnectionState().PeerCertificates[0]
		conn.Close()
	}
	if shown != nil && renewals.Ended(who, identity.Issued(shown)) {
		return state.Refusal(fmt.Sprintf("aggregator %d still uses its old certificate: copy its new key.pem and cert.pem to its machine first", m.ID-1))
	}
	return nil
}
