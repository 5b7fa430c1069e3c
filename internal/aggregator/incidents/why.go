package incidents

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// longestHold is how long a first page may wait for its reason.
	longestHold = 300 * time.Millisecond
	// firstLines is how many of an incident's lines are tried for that page, strongest first.
	firstLines = 3
	// mostHeld is how many of a window's new incidents wait for their reasons. The others get them afterwards.
	mostHeld = 32
)

// Holds has the new incidents whose first pages wait for their reasons. It is safe for concurrent use.
// A nil Holds has none.
type Holds struct {
	mu   sync.Mutex
	held map[incident.ID]bool
	// readers have what each call of During is to return.
	readers map[*map[incident.ID]bool]bool
	changed chan struct{}
}

// NewHolds returns an empty set.
func NewHolds() *Holds {
	return &Holds{held: map[incident.ID]bool{}, readers: map[*map[incident.ID]bool]bool{}, changed: make(chan struct{}, 1)}
}

// During returns the incidents that are held at any time while read runs. One that is released meanwhile may have been read
// just before its reason came, and Changed yields for it.
func (h *Holds) During(read func()) (held map[incident.ID]bool) {
	if h == nil {
		read()
		return nil
	}
	h.mu.Lock()
	held = maps.Clone(h.held)
	h.readers[&held] = true
	h.mu.Unlock()
	read()
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.readers, &held)
	return held
}

// Changed yields a value when a hold has ended, or a reason has come after that.
func (h *Holds) Changed() <-chan struct{} {
	if h == nil {
		return nil
	}
	return h.changed
}

func (h *Holds) add(id incident.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.held[id] = true
	for reader := range h.readers {
		(*reader)[id] = true
	}
}

func (h *Holds) release(id incident.ID) {
	h.mu.Lock()
	delete(h.held, id)
	h.mu.Unlock()
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// hold keeps the first few new incidents back from before anybody can see them, until their reasons are committed. The reasons
// are looked for meanwhile. committed is closed if the incidents' own commit succeeds, and ctx ends if not.
func (p *pass) hold(ctx context.Context, opened []*opening, committed <-chan struct{}) {
	var held []incident.ID
	for _, o := range opened {
		// One that has relapsed has an alert that fires. Holding it back would end that.
		if !o.unexplained || o.relapsed || len(held) == mostHeld {
			continue
		}
		o.unexplained, held = false, append(held, o.id)
		p.Holds.add(o.id)
		p.errands.add(ctx, forHeld, func(ctx context.Context) time.Duration {
			p.explainHeld(ctx, o, committed)
			return 0
		})
	}
	if len(held) == 0 {
		return
	}
	patience := longestHold - p.heard.took
	p.fetches.Go(func() {
		select {
		case <-committed:
			_ = clock.Sleep(ctx, patience) // Either way the hold ends.
		case <-ctx.Done():
		}
		for _, id := range held {
			p.Holds.release(id)
		}
	})
}

func (p *pass) explainHeld(ctx context.Context, o *opening, committed <-chan struct{}) {
	var reason wire.Reason
	if o.kind == incident.Fault {
		reason = p.faultReason(ctx, o)
	}
	select {
	case <-committed:
	case <-ctx.Done():
		return
	}
	if o.kind == incident.Degraded {
		reason, _ = p.ticketReason(ctx, o)
	}
	p.keepReason(ctx, o, reason)
	p.Holds.release(o.id)
	if o.kind == incident.Degraded && !reason.Valid() {
		time.AfterFunc(p.schedule.Window, func() { p.errands.add(ctx, o.lane, p.explaining(o)) })
	}
}

// explaining commits the reason of an incident that is committed. A degraded place's ticket says little without one,
// so it is asked about again in some later windows, for as long as it has lines.
func (p *pass) explaining(o *opening) errand {
	tried := 0
	return func(ctx context.Context) time.Duration {
		reason, hasLines := wire.Reason{}, false
		if o.kind == incident.Degraded {
			reason, hasLines = p.ticketReason(ctx, o)
		} else {
			reason = p.faultReason(ctx, o)
		}
		tried++
		if !reason.Valid() && hasLines && tried < attempts {
			return p.Store.Head().Schedule.Window
		}
		p.keepReason(ctx, o, reason)
		if reason.Valid() && o.lane == forPages { // A ticket gets it when it is next sent anyway.
			p.Holds.release(o.id)
		}
		return 0
	}
}

// faultReason returns that of a fault's strongest line that has one.
func (r *Runner) faultReason(ctx context.Context, o *opening) wire.Reason {
	for _, line := range o.sample[:min(len(o.sample), firstLines)] {
		if reason := r.Why(ctx, o.window, line.ID, nil); reason.Valid() {
			return reason
		}
	}
	if len(o.sample) == 0 {
		return wire.Reason{}
	}
	return r.placeReason(ctx, o.level, o.window, o.sample[0].ID) // A dead port pages before its lines alert.
}

func (r *Runner) keepReason(ctx context.Context, o *opening, reason wire.Reason) {
	if reason.Valid() {
		_, _ = r.Commit(ctx, &state.Explain{Incident: o.id, Reason: reason, Window: o.window}) // Its evidence may yet bring it.
	}
}
