package incidents

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
)

// Holds has the new incidents whose first pages wait for their reasons. It is safe for concurrent use.
// A nil Holds has none.
type Holds struct {
	held     sync.Map // by incident.ID
	releases atomic.Uint64
	changed  chan struct{}
}

// NewHolds returns an empty set.
func NewHolds() *Holds { return &Holds{changed: make(chan struct{}, 1)} }

// Without reads some incidents, and leaves out those that are held.
func (h *Holds) Without(read func() ([]incident.Incident, error)) ([]incident.Incident, error) {
	if h == nil {
		return read()
	}
	for {
		releases := h.releases.Load()
		incidents, err := read()
		incidents = slices.DeleteFunc(incidents, func(i incident.Incident) bool {
			_, held := h.held.Load(i.ID)
			return held
		})
		if releases == h.releases.Load() { // Otherwise one may have been read just before its reason came.
			return incidents, err
		}
	}
}

// Changed yields a value when a hold has ended, or a reason has come after that.
func (h *Holds) Changed() <-chan struct{} {
	if h == nil {
		return nil
	}
	return h.changed
}

func (h *Holds) release(id incident.ID) {
	h.releases.Add(1)
	h.held.Delete(id)
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// hold keeps a new incident's page back from before anybody can see it, until its reason is committed. The reason
// is looked for meanwhile. opened is closed if the incident's own commit succeeds, and ctx ends if not.
func (p *pass) hold(ctx context.Context, i incident.Incident, opened <-chan struct{}) {
	if !hasReason(i) {
		return
	}
	patience := longestHold - p.heard.took
	defer p.fetches.Go(func() { p.explain(ctx, i, opened) })
	if i.Sampled() != i.Window { // It has relapsed while its alert fired. Holding it back would end that.
		return
	}
	p.Holds.held.Store(i.ID, true)
	p.fetches.Go(func() {
		defer p.Holds.release(i.ID)
		select {
		case <-opened:
			_ = clock.Sleep(ctx, patience) // Either way the hold ends.
		case <-ctx.Done():
		}
	})
}

// explain commits the reason of an incident's strongest line that has one.
func (r *Runner) explain(ctx context.Context, i incident.Incident, opened <-chan struct{}) {
	var reason wire.Reason
	for _, line := range i.Sample[:min(len(i.Sample), firstLines)] {
		if reason = r.Why(ctx, i.Sampled(), line.ID, nil); reason.Valid() {
			break
		}
	}
	if !reason.Valid() && len(i.Sample) > 0 { // A dead port pages before its lines alert.
		reason = r.placeReason(ctx, i, i.Sampled(), i.Sample[0].ID)
	}
	select {
	case <-opened:
	case <-ctx.Done():
		return
	}
	if i.Kind == incident.Degraded {
		reason = r.ticketReason(ctx, i)
	}
	if reason.Valid() {
		_, _ = r.Commit(ctx, &state.Explain{Incident: i.ID, Reason: reason, Window: i.Sampled()}) // keepEvidence may yet find it.
	}
	r.Holds.release(i.ID)
}

// explainAgain makes up for a leader that fell just after it had opened some incidents.
// Its reports are gone with it, but the collectors still have their reasons.
func (p *pass) explainAgain(ctx context.Context, recent []incident.Incident) {
	opened := make(chan struct{})
	close(opened)
	for _, i := range recent {
		switch {
		case !hasReason(i) || i.Reason.Valid() || ctx.Err() != nil:
		case i.Kind == incident.Degraded: // It may take some windows.
			p.fetches.Go(func() { p.explain(ctx, i, opened) })
		default:
			p.explain(ctx, i, opened)
		}
	}
}

func hasReason(i incident.Incident) bool {
	return i.Kind == incident.Fault || i.Kind == incident.Degraded
}
