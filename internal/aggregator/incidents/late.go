package incidents

import (
	"cmp"
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// followLate tracks late alerts as they are committed, and heeds silences, until a window has its
// record. It never waits for a list to be final, since a liar can put that off.
func (p *pass) followLate(ctx context.Context, until int64) error {
	for {
		head, changed := p.Store.Watch()
		if err := p.closePolicy(ctx); err != nil {
			return err
		}
		next, err := p.followSilences(ctx)
		if err != nil {
			return err
		}
		if stepped, err := p.stepLate(ctx, head); err != nil || head.Last >= until {
			return err
		} else if stepped { // A backlog is read a piece at a time.
			continue
		}
		select {
		case <-changed:
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// stepLate tracks some late alerts of the windows that the Tracker has taken, and reports whether there were any.
func (p *pass) stepLate(ctx context.Context, head *state.Head) (stepped bool, err error) {
	if len(p.late) == 0 && head.LateSeq > p.lateSeq {
		if p.late, err = p.Store.LateAfter(p.lateSeq); err != nil {
			if p.late = nil; p.withoutDamaged(ctx, err) != nil {
				return false, err
			}
			return false, p.commit(ctx, head.LateSeq, nil)
		}
	}
	var changes []incident.Change
	seq := p.lateSeq
	for len(p.late) > 0 && p.ready(p.late[0].Window) {
		news := p.nextLate()
		missed, err := p.missed(news.Window)
		if len(news.Alerts) > fewAlerts {
			err = cmp.Or(err, p.yield(ctx))
		}
		silences, silencesErr := p.silencesOf(news.Window)
		if err = p.withoutDamaged(ctx, cmp.Or(err, silencesErr, p.heed())); err != nil {
			return false, err
		}
		changes, seq = append(changes, p.tracker.Late(news.Window, missed, news.Alerts, silences...)...), news.Seq
	}
	if seq == p.lateSeq {
		return false, nil
	}
	return true, p.commit(ctx, seq, changes)
}

// liveWait is for how many windows a leader lets an outage's late alerts wait, however old they are when they come.
const liveWait = 12

// ready reports whether a window's late alerts can be tracked. After an outage they wait for
// the first live window, which shows the faults that go on, unless that is long in coming.
func (p *pass) ready(window int64) bool {
	age := p.tracker.Last() - window
	if age < 0 || p.abandoned == 0 {
		return age >= 0
	}
	now := p.schedule.At(p.Now())
	p.heldSince = cmp.Or(p.heldSince, now)
	return age >= incident.Memory && now-p.heldSince >= liveWait
}

// missed reports whether the cluster missed a window. One that has expired is too old to matter.
func (p *pass) missed(window int64) (missed bool, err error) {
	missed = true
	err = p.Store.Summaries(window, window+1, false, func(summary wire.Summary) bool {
		missed = incident.Missed(summary)
		return false
	})
	return missed, err
}

// nextLate takes the first news, joined with those of its window that follow it.
func (p *pass) nextLate() state.LateNews {
	joined := p.late[0]
	p.late[0].Alerts = nil // A storm's would otherwise stay in memory until the next are read.
	for p.late = p.late[1:]; len(p.late) > 0 && p.late[0].Window == joined.Window; p.late = p.late[1:] {
		joined.Seq, joined.Alerts = p.late[0].Seq, append(joined.Alerts, p.late[0].Alerts...)
	}
	slices.SortFunc(joined.Alerts, func(a, b wire.Alert) int { return cmp.Compare(a.Line, b.Line) })
	return joined
}
