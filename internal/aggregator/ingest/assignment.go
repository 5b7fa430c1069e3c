package ingest

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// assignment returns what the caller is to do, less the last decided window.
func (c caller) assignment() *wire.Assignment {
	h := c.head
	a := &wire.Assignment{
		Duty: *c.duty(h.Current), Revision: h.RevisionsOf(c.id).Latest(), Removed: h.RemovedIndexes(), Renewed: h.RenewedAggregators(),
		WindowMS: h.Schedule.Window.Milliseconds(), LagMS: h.Schedule.Lag.Milliseconds(),
		Senders: len(h.Current.Committees) * h.Current.Rule.PerLine / max(1, len(h.Aggregators)),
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
			duty.SetFacts(position, lineFacts(c.head, duty.Lines[position], line))
		}
		duty.Accepted = c.head.Acceptances(lines)
	}
	for _, id := range c.head.Owners(max(0, committee)) {
		duty.Aggregators = append(duty.Aggregators, c.head.Address(id))
	}
	return duty
}

// framesKept is how long after the last fetch the frames are dropped. They are as large as a third of the epoch.
const framesKept = 20 * time.Second

// assignments keeps each committee's latest frame while a fleet fetches, since its members all get the same.
type assignments struct {
	mu     sync.Mutex
	frames map[[2]int]sharedFrame // by committee, in this epoch and the next
	expiry *time.Timer
	// building keeps a whole fleet's fetches to one core, so that the log's heartbeats go on.
	building sync.Mutex
}

type sharedFrame struct {
	revision uint64
	build    func() ([]byte, error)
}

func (a *assignments) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.frames = nil
}

func (a *assignments) frame(c caller) ([]byte, error) {
	key := [2]int{c.committee(c.head.Current), c.committee(c.head.Next)}
	a.mu.Lock()
	if a.frames == nil {
		a.frames = map[[2]int]sharedFrame{}
	}
	if a.expiry == nil {
		a.expiry = time.AfterFunc(framesKept, a.forget)
	}
	a.expiry.Reset(framesKept)
	frame := a.frames[key]
	if revision := c.head.RevisionsOf(c.id).Latest(); frame.build == nil || frame.revision != revision {
		frame.revision = revision
		frame.build = sync.OnceValues(func() ([]byte, error) {
			a.building.Lock()
			defer a.building.Unlock()
			body, err := wire.EncodeAssignment(c.assignment())
			return wire.Frame(wire.KindAssignment, body), err
		})
		a.frames[key] = frame
	}
	a.mu.Unlock()
	return frame.build()
}
