package incidents

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// mostRepairs is about how many places collectors are asked at a time. The others wait for a later window.
	mostRepairs = 2048
	// vouchedFor is for how many windows an answer counts, and askAgainAfter how many pass before another question.
	vouchedFor, askAgainAfter = 3, 2
)

// repairs has what committees have said of places that no longer alert. They are asked in the background, so no page waits for them.
type repairs struct {
	mu      sync.Mutex
	answers map[incident.Repair]repairAnswer
	open    int
}

type repairAnswer struct {
	window  int64 // of the question
	vouched bool
	awaited bool
}

// askRepaired returns the last answer on a place, and asks for a new one if that is due.
func (p *pass) askRepaired(ctx context.Context, window int64) func(incident.Repair) bool {
	if p.Repaired == nil {
		return nil
	}
	r := &p.repairs
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.answers, func(_ incident.Repair, a repairAnswer) bool { return !a.awaited && window-a.window > vouchedFor })
	return func(repair incident.Repair) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		last, asked := r.answers[repair]
		due := !asked || !last.vouched && !last.awaited && window-last.window >= askAgainAfter
		if due && r.open < mostRepairs {
			r.open++
			r.answers[repair] = repairAnswer{window: window, awaited: true}
			p.errands.add(ctx, forRepairs, func(ctx context.Context) time.Duration {
				vouched := p.Repaired(ctx, p.sinceWhen(repair), repair.Line, repair.Level)
				r.mu.Lock()
				defer r.mu.Unlock()
				r.open--
				r.answers[repair] = repairAnswer{window: window, vouched: vouched}
				return 0
			})
		}
		return last.vouched
	}
}

// sinceWhen returns the window by which a witness of a repair must have been watching. Lost pings show to anybody, at any time.
func (r *Runner) sinceWhen(repair incident.Repair) int64 {
	ticket, err := r.Store.Incident(repair.Ticket, r.Now())
	if err == nil && (!ticket.Reason.Valid() || ticket.Reason.Metric == wire.LossMetric) {
		return wire.Now
	}
	return repair.Onset
}
