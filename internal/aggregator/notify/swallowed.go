package notify

import (
	"context"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/notify/routes"
	"github.com/quorvet/quorvet/internal/model/state"
)

// Alertmanager holds an end until its group's turn, and drops it if it is silenced by then. Its list of alerts has no ends,
// so only its list of silences shows that. Such an end is sent again after the silence. A receiver that has had it hears nothing.
// But if a later page of its group is firing, that would ring again. The end of that one then closes the group.

// group returns what the manual's route groups an alert by, with its severity, which has a route of its own.
func (l labels) group() labelSet {
	set := l.get()
	return labelSet{Name: set.Name, Incident: set.Incident, Severity: set.Severity}
}

// watchSilences looks at each end whose turn is over, and keeps it from settling if a silence may have swallowed it.
func (r *receiver) watchSilences(ctx context.Context, b *bulletin) {
	var due []labels
	for _, e := range b.entries {
		end, sent := r.ended[e.labels]
		if sent && e.state == state.NoticeEnding && e.notice.Heard && !end.nextLook.IsZero() && time.Until(end.nextLook) <= 0 {
			due = append(due, e.labels)
		}
	}
	if len(due) == 0 {
		return
	}
	var silences []routes.Silence
	if err := r.call(ctx, Request{Method: http.MethodGet, Path: "silences"}, &silences); err != nil {
		silences = nil // A proxy may never pass this request, and ends must settle even so.
	}
	firing := map[labelSet]bool{}
	for _, e := range b.entries {
		if e.state == state.NoticeFiring {
			firing[e.labels.group()] = true
		}
	}
	selectors := make([]func(map[string]string) bool, len(silences))
	for _, l := range due {
		end, named := r.ended[l], l.byName()
		end.nextLook = time.Time{}
		held, swallowed := false, false
		for at, s := range silences {
			if !s.InForce() && (s.Status.State == "pending" || !s.EndsAt.After(end.exposed)) {
				continue
			}
			if selectors[at] == nil {
				selectors[at] = s.Selector()
			}
			if selectors[at](named) {
				held, swallowed = held || s.InForce(), true
			}
		}
		switch {
		case held:
			end.nextLook, end.settles, end.owed = time.Now().Add(resend), time.Now().Add(settleTime), true
		case (swallowed || end.owed) && !firing[l.group()]:
			end.endsAt, end.settles = time.Time{}, time.Now().Add(lifetime) // No notice ends then, so it is sent again.
		}
		r.ended[l] = end
	}
}
