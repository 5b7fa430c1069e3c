package notify

import (
	"context"
	"slices"
	"time"
)

// shownAlert is a firing alert, as Alertmanager lists it.
type shownAlert struct {
	alert
	UpdatedAt time.Time `json:"updatedAt"`
	Receivers []named   `json:"receivers"`
}

type named struct {
	Name string `json:"name"`
}

// fromWatchdog reports whether no leader has sent the alert. It then ends by
// itself, and may know what the leader does not.
func (a shownAlert) fromWatchdog() bool {
	return a.Labels.Name == outageName && a.EndsAt.Sub(a.UpdatedAt) < 10*outageLifetime
}

// shown returns the alerts that a leader sent and that still fire, and whether a watchdog's does.
func (r *receiver) shown(ctx context.Context) (alerts []shownAlert, watchdog bool, err error) {
	if err := r.list(ctx, "alerts", &alerts); err != nil {
		return nil, false, err
	}
	alerts = slices.DeleteFunc(alerts, func(a shownAlert) bool {
		return a.Labels.Cluster != r.cluster || !slices.Contains([]string{faultName, blindName, outageName}, a.Labels.Name)
	})
	watchdog = slices.ContainsFunc(alerts, shownAlert.fromWatchdog)
	return slices.DeleteFunc(alerts, shownAlert.fromWatchdog), watchdog, nil
}

// end sends the recent ends, and one for each alert that Alertmanager shows and
// should not, as when it could not be reached at their end. Where it cannot be
// asked, it is told once of all that it may have missed. It returns the warnings
// that it keeps firing instead.
func (r *receiver) end(ctx context.Context, b bulletin) ([]alert, error) {
	shown, watchdog, err := r.shown(ctx)
	r.note(ctx, "listing alerts", err)
	ends := b.ends(shown)
	if err != nil && !r.caughtUp {
		ends = b.ended
	}
	r.caughtUp = true
	recent := slices.DeleteFunc(slices.Clone(b.alerts), func(a alert) bool {
		return !b.over(a) || watchdog && a.Labels.Name == outageName // All outages have the same labels.
	})
	ends, warnings := b.escalations(append(recent, ends...), shown, err == nil)
	r.due = r.delayResolves(ctx, ends, shown, b.now)
	return warnings, r.send(ctx, append(ends, warnings...))
}

// ends returns an end for each shown alert that the bulletin does not send.
func (b bulletin) ends(shown []shownAlert) (ends []alert) {
	sent, ended := byLabels(b.alerts), byLabels(b.ended)
	for _, a := range shown {
		if _, is := sent[a.Labels]; is {
			continue
		}
		end, known := ended[a.Labels]
		if !known { // Such as one that a restore has lost.
			end = a.alert
			if end.EndsAt = a.UpdatedAt; end.EndsAt.Before(end.StartsAt) {
				end.EndsAt = end.StartsAt
			}
		}
		ends = append(ends, end)
	}
	return ends
}

func byLabels(alerts []alert) map[labels]alert {
	index := make(map[labels]alert, len(alerts))
	for _, a := range alerts {
		index[a.Labels] = a
	}
	return index
}

// sustain renews the alerts that no leader has sent for long. Otherwise
// Alertmanager would take a long outage for their recovery.
func (r *receiver) sustain(ctx context.Context, now time.Time) error {
	shown, _, err := r.shown(ctx)
	if err != nil {
		return err
	}
	var renewed []alert
	for _, a := range shown {
		if a.EndsAt.Sub(now) < lifetime/2 {
			a.EndsAt = now.Add(lifetime)
			renewed = append(renewed, a.alert)
		}
	}
	return r.send(ctx, renewed)
}
