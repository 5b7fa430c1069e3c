package relay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// dutyFile lets a relay start while no aggregator answers.
const dutyFile = "duty.json"

// storedDuty is the form of dutyFile.
type storedDuty struct {
	Version int `json:"version"`
	// Listed is what ca.pem distrusted at the time. As for a collector, the operator's word comes before what was heard.
	Listed identity.Distrust `json:"listed"`
	Duty   wire.RelayDuty    `json:"duty"`
}

// A duty is whole, and never changes.
type duty struct {
	wire.RelayDuty
	members map[string]wire.RelayMember
	// paces has an entry for each member of each stream.
	paces map[seat]*rate.Limiter
}

type seat struct {
	wire.StreamID
	member string
}

// adopt makes a whole duty the relay's own.
func (r *Relay) adopt(told wire.RelayDuty) {
	d, before := &duty{told, map[string]wire.RelayMember{}, map[seat]*rate.Limiter{}}, cmp.Or(r.duty.Load(), new(duty))
	versions := map[wire.StreamID]uint64{}
	for _, s := range before.Streams {
		versions[s.StreamID] = s.Version
	}
	for _, s := range told.Streams {
		for _, m := range s.Members {
			at := seat{s.StreamID, m.Name}
			d.members[m.Name], d.paces[at] = m, cmp.Or(before.paces[at], newConnectPace())
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.commitLocked()
	r.duty.Store(d)
	forgot := r.forgetEarlierTermsLocked(before.RelayDuty, told)
	gone := r.streams
	r.streams = map[wire.StreamID]*stream{}
	for _, listed := range told.Streams {
		s := cmp.Or(gone[listed.StreamID], &stream{readers: map[string]*member{}})
		r.streams[listed.StreamID] = s
		delete(gone, listed.StreamID)
		changed := versions[listed.StreamID] != listed.Version && s.setLines(listed.Lines, &r.shelf)
		if forgot[listed.StreamID] {
			s.opening = nil
		}
		for name, m := range s.readers {
			if changed || forgot[listed.StreamID] || d.paces[seat{listed.StreamID, name}] == nil || m.valid() != nil {
				m.socket.Close()
			}
		}
	}
	for _, s := range gone {
		s.setLines(nil, &r.shelf)
		for _, m := range s.readers {
			m.socket.Close()
		}
	}
	signal(r.adopted)
}

func (r *Relay) pinned(collector string) principal.Pin { return r.duty.Load().members[collector].Key }

func (r *Relay) ended(who principal.Identity, issued int64) bool {
	m, feeds := r.duty.Load().members[who.Name]
	return !feeds || issued < m.Renewed
}

func (r *Relay) saveDuty() error {
	if err := r.logForgotten(); err != nil { // With the earlier duty, a restart forgets them again.
		return err
	}
	text, _ := json.Marshal(storedDuty{1, r.config.Credentials.Listed(), r.duty.Load().RelayDuty}) // It is plain data.
	return durable.Replace(filepath.Join(r.config.Data, dutyFile), 0o600, durable.Bytes(text))
}

func (r *Relay) recallDuty() error {
	path := filepath.Join(r.config.Data, dutyFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored storedDuty
	switch err := json.Unmarshal(text, &stored); {
	case stored.Version > 1:
		return fmt.Errorf("%s is in a format that this build does not know: run the release that wrote it, or remove it", path)
	case err != nil || stored.Version < 1:
		r.config.Logger.Warn("the saved duty is damaged, so the relay waits for an aggregator", "file", path)
		return nil //nolint:nilerr // An aggregator has it too.
	}
	for i := range stored.Duty.Streams { // The file has no checksum, so the first answer must replace it all.
		stored.Duty.Streams[i].Version = 1
	}
	if stored.Listed.String() == r.config.Credentials.Listed().String() {
		r.hearDistrust(stored.Duty)
	}
	r.adopt(stored.Duty)
	return nil
}

func (r *Relay) hearDistrust(told wire.RelayDuty) {
	r.config.Credentials.Hear(identity.NewDistrust(told.Removed, told.Renewed), told.Proof)
}
