package notify

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// Alertmanager takes tens of seconds for the alerts of a storm. A new page must not wait behind them.

func (a alert) isPage() bool { return a.Labels.get().Severity == incident.Critical }

// putNewPagesFirst moves the pages that this run has not had to the front of some alerts, newest first. The others already follow all pages.
func (r *receiver) putNewPagesFirst(alerts []alert) {
	var fresh, repeated []alert
	for _, a := range alerts {
		switch {
		case !a.isPage():
		case r.fired[a.Labels].IsZero():
			fresh = append(fresh, a)
		default:
			repeated = append(repeated, a)
		}
	}
	slices.Reverse(fresh)
	copy(alerts, append(fresh, repeated...))
}

// letPagesOvertake sends a batch of the pages that have begun since the receiver last looked. They are sent again in their turn.
func (r *receiver) letPagesOvertake(ctx context.Context) error {
	before, now := r.looked, r.latest.Load()
	if now == before {
		return nil
	}
	r.looked = now
	known := labelsOf(before.firingPages())
	pages := slices.DeleteFunc(now.firingPages(), func(a alert) bool { return known[a.Labels] })
	if len(pages) == 0 {
		return nil
	}
	return r.sendBatch(ctx, r.firing(pages[max(0, len(pages)-batchSize):]))
}

func (b *bulletin) firingPages() (pages []alert) {
	for _, e := range b.entries {
		if !e.isPage() {
			break
		}
		if e.state == state.NoticeFiring {
			pages = append(pages, e.alert)
		}
	}
	return pages
}
