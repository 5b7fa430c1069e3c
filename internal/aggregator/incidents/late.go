package incidents

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// followLate tracks late alerts as they are committed, until a window has its
// record. It never waits for a list to be final, since a liar can put that off.
func (p *pass) followLate(ctx context.Context, until int64) error {
	for {
		head, changed := p.Store.Watch()
		if err := p.stepLate(ctx, head); err != nil || head.Last >= until {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// stepLate tracks the late alerts of the windows that the Tracker has taken.
func (p *pass) stepLate(ctx context.Context, head *state.Head) (err error) {
	if len(p.late) == 0 && head.LateSeq > p.lateSeq {
		if p.late, err = p.Store.LateAfter(p.lateSeq); err != nil {
			if p.late = nil; p.withoutDamaged(ctx, err) != nil {
				return err
			}
			return p.commit(ctx, head.LateSeq, nil)
		}
	}
	var changes []incident.Change
	seq := p.lateSeq
	for len(p.late) > 0 && p.late[0].Window <= p.tracker.Last() {
		news := p.nextLate()
		p.abandoned = 0
		if p.tracker.Followed()+len(news.Alerts) > fewLines {
			if err := p.yield(ctx); err != nil {
				return err
			}
		}
		changes, seq = append(changes, p.tracker.Late(news.Window, news.Alerts)...), news.Seq
	}
	if seq == p.lateSeq {
		return nil
	}
	return p.commit(ctx, seq, changes)
}

// nextLate takes the first news, joined with those of its window that follow it.
func (p *pass) nextLate() state.LateNews {
	joined := state.LateNews{Window: p.late[0].Window}
	for ; len(p.late) > 0 && p.late[0].Window == joined.Window; p.late = p.late[1:] {
		joined.Seq, joined.Alerts = p.late[0].Seq, append(joined.Alerts, p.late[0].Alerts...)
	}
	slices.SortFunc(joined.Alerts, func(a, b wire.Alert) int { return cmp.Compare(a.Line, b.Line) })
	return joined
}
