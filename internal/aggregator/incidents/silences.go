package incidents

import (
	"context"
	"time"
)

// followSilences commits what silences have done since the last window, so that one ends a page at once.
// The channel yields when the next begins, and is nil if none is to.
func (p *pass) followSilences(ctx context.Context) (<-chan time.Time, error) {
	next, err := p.heed()
	if err == nil && p.tracker.HasNews() {
		err = p.commit(ctx, p.lateSeq, nil)
	}
	if err != nil || next.IsZero() {
		return nil, err
	}
	return time.After(next.Sub(p.Now())), nil
}

// heed tells the Tracker of the silences. It returns when the next begins, or zero.
func (p *pass) heed() (next time.Time, err error) {
	silences, err := p.Store.Silences()
	if err != nil {
		return next, err
	}
	now := p.Now()
	p.tracker.Heed(silences, now, p.Store.Head().Current.Inventory)
	for _, s := range silences {
		if from := s.NextStart(now); from.After(now) && (next.IsZero() || from.Before(next)) {
			next = from
		}
	}
	return next, nil
}
