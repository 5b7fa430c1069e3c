package ingest

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// assignment returns what the caller is to do, less the last decided window.
func (c caller) assignment() *wire.Assignment {
	h := c.head
	a := &wire.Assignment{
		Duty: *c.duty(h.Current), Revision: h.RevisionsOf(c.id).Latest(), Removed: h.RemovedIndexes(), Renewed: h.RenewedAggregators(), Proof: h.Notices.Proof(),
		WindowMS: h.Schedule.Window.Milliseconds(), LagMS: h.Schedule.Lag.Milliseconds(),
		Senders:    len(h.Current.Committees) * h.Current.Rule.PerLine / h.OwnerCount(),
		UsualLines: h.Current.Rule.Lines / max(1, len(h.Current.Committees)) &^ 63, // It is rounded, so that a few new lines change nothing.
	}
	for _, member := range h.Aggregators {
		if member.NonVoter {
			a.NonVoters = append(a.NonVoters, member.Address)
		}
	}
	if h.Next != nil {
		a.Next = c.duty(h.Next)
	}
	return a
}

func (c caller) duty(active *state.ActiveEpoch) *wire.Duty {
	committee := c.committee(active)
	duty := &wire.Duty{Epoch: active.Revision(committee), FirstWindow: c.head.RevisedAt(active, committee), Cut: active.Merger.Cut().Float(), Lines: []string{}}
	if committee >= 0 {
		lines := active.Committees[committee].Lines
		duty.Lines, duty.Nodes = make([]string, len(lines)), active.Inventory.Nodes(lines)
		for position, line := range lines {
			duty.Lines[position] = active.Inventory.Name(line)
			duty.SetFacts(position, c.head.LineFacts(duty.Lines[position], line))
		}
		duty.Accepted, duty.Wiring = c.head.Acceptances(lines), wiring(active.Inventory, lines)
		duty.Relayed = c.head.Relayed(committee, duty.Nodes)
	}
	for _, id := range c.head.Owners(c.group(active)) {
		duty.Aggregators = append(duty.Aggregators, c.head.Address(id))
	}
	return duty
}

// group returns the caller's committee in an epoch, or else its group of spares. All of a group have the same duty.
func (c caller) group(active *state.ActiveEpoch) int {
	if committee := c.committee(active); committee >= 0 || active == nil {
		return committee
	}
	return placement.SpareGroup(c.id)
}

// framesKept is how long after the last fetch the frames are dropped. They are as large as a third of the epoch.
const framesKept = 20 * time.Second

// assignments keeps each committee's latest frame while a fleet fetches, since its members all get the same.
type assignments struct {
	mu     sync.Mutex
	frames map[[2]int]*sharedFrames // by group, in this epoch and the next
	expiry *time.Timer
	// building keeps a whole fleet's fetches to one core, so that the log's heartbeats go on.
	building sync.Mutex
	// voter, if set, does the building.
	voter Voter
}

// sharedFrames are one revision's frames. Each is built by the first member that needs it.
type sharedFrames struct {
	revision    uint64
	whole       func() ([]byte, error)
	differences map[wire.Held]func() ([]byte, error)
}

func (a *assignments) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.frames = nil
}

// frame returns the caller's whole assignment.
func (a *assignments) frame(c caller) ([]byte, error) {
	a.mu.Lock()
	shared := a.shared(c)
	if shared.whole == nil {
		shared.whole = a.once(c.query(nil), wire.KindAssignment, func() ([]byte, error) { return wire.EncodeAssignment(c.assignment()) })
	}
	a.mu.Unlock()
	return shared.whole()
}

// shared returns the frames of the caller's committee and revision. It needs a.mu.
func (a *assignments) shared(c caller) *sharedFrames {
	if a.frames == nil {
		a.frames = map[[2]int]*sharedFrames{}
	}
	if a.expiry == nil {
		a.expiry = time.AfterFunc(framesKept, a.forget)
	}
	a.expiry.Reset(framesKept)
	key, revision := [2]int{c.group(c.head.Current), c.group(c.head.Next)}, c.head.RevisionsOf(c.id).Latest()
	if shared := a.frames[key]; shared == nil || shared.revision != revision {
		a.frames[key] = &sharedFrames{revision: revision, differences: map[wire.Held]func() ([]byte, error){}}
	}
	return a.frames[key]
}

func (a *assignments) once(query Query, kind wire.Kind, encode func() ([]byte, error)) func() ([]byte, error) {
	return onceItWorks(func() ([]byte, error) {
		if a.voter != nil {
			return a.voter.Assignment(query)
		}
		a.building.Lock()
		defer a.building.Unlock()
		body, err := encode()
		return wire.Frame(kind, body), err
	})
}
