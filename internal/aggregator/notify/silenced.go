package notify

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// mute brings the Muted of each incident up to date, and commits what has changed. It reports whether anything has.
func (n *Notifier) mute(ctx context.Context, incidents []incident.Incident, silences []incident.Silence, now time.Time) (changed bool, err error) {
	command := &state.Mute{At: now.UTC()}
	work, graced := repairs{newWindows(n.Store), incidents, silences, now}, false
	for at := range incidents {
		i := &incidents[at]
		muted, err := n.muted(i, silences, now)
		if err != nil {
			return false, err
		}
		if i.State == incident.Open && muted.By == 0 {
			muted = work.excuse(i)
			graced = graced || muted.By != 0
		} else if i.State == incident.Recovering && i.Muted.By != 0 && !i.Past {
			if graced = true; work.outlasted(i) {
				muted = incident.Mute{}
			}
		}
		if i.State.Live() && (muted.By == 0) != (i.Muted.By == 0) {
			command.Marks = append(command.Marks, state.MuteMark{Incident: i.ID, Muted: muted})
		}
		if i.Muted.By == 0 {
			i.Muted = muted
		}
	}
	n.graced.Store(graced)
	if len(command.Marks) == 0 {
		return false, nil
	}
	_, err = n.Commit(ctx, command)
	return true, err
}

// muted says whether silences hold an incident back. Only affected lines can page
// again, so one that has recovered stays held once it was, or finished work would page.
func (n *Notifier) muted(i *incident.Incident, silences []incident.Silence, now time.Time) (incident.Mute, error) {
	switch {
	case i.State == incident.Open:
		return n.Store.Silenced(i, silences, now)
	case i.Muted.By != 0:
		return i.Muted, nil
	case !i.State.Live():
		now = i.Ended
	}
	muted, err := n.Store.Silenced(i, silences, now)
	if err == nil && muted.By == 0 && i.State != incident.Merged { // No leader may have looked while it was open.
		return n.Store.Silenced(i, silences, n.Schedule.End(i.Since))
	}
	return muted, err
}

// untilChange returns how soon a silence starts or ends, up to a limit.
func untilChange(silences []incident.Silence, now time.Time, limit time.Duration) time.Duration {
	for _, silence := range silences {
		from, until := silence.Span()
		for _, edge := range []time.Time{from, until} {
			if edge.After(now) {
				limit = min(limit, edge.Sub(now))
			}
		}
	}
	return limit
}
