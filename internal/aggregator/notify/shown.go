package notify

import (
	"context"
	"maps"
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

// behind returns how far Alertmanager's clock was behind the cluster's when it took the alert, or 0.
func (a shownAlert) behind() time.Duration { return max(0, a.EndsAt.Sub(a.UpdatedAt)-lifetime) }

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

// end sends the ends that Alertmanager needs. It returns the superseded alerts that it keeps firing instead.
func (r *receiver) end(ctx context.Context, b bulletin) ([]alert, error) {
	shown, watchdog, err := r.shown(ctx)
	r.note(ctx, "listing alerts", err)
	listed := err == nil
	r.remember(b, shown)
	ends := b.ends(shown)
	if len(ends)+len(b.ended) > 0 {
		r.askStatus(ctx)
	}
	ends = append(ends, r.unlistedEnds(b, byLabels(ends), listed)...)
	ends = slices.DeleteFunc(ends, func(a alert) bool { return watchdog && a.Labels.Name == outageName }) // All outages have the same labels.
	ends, superseded := r.supersede(b, ends, listed)
	r.due = r.delayResolves(ctx, ends, shown, listed, b.now)
	if err := r.send(ctx, slices.Concat(ends, superseded, b.stillShown(shown))); err != nil {
		return nil, err
	}
	r.caughtUp = true
	for _, a := range ends {
		if !a.EndsAt.After(b.now) {
			r.told[a.Labels] = true
			delete(r.receivers, a.Labels)
			r.silenced.Delete(a.Labels)
		}
	}
	return superseded, nil
}

// remember notes the receivers of the alerts that are shown, and forgets what no longer matters.
func (r *receiver) remember(b bulletin, shown []shownAlert) {
	ended, live := byLabels(b.ended), byIncident(b.firing)
	maps.DeleteFunc(r.told, func(l labels, _ bool) bool {
		_, is := ended[l]
		return !is
	})
	maps.DeleteFunc(r.receivers, func(l labels, _ []named) bool {
		_, is := live[l.Incident]
		return !is
	})
	for _, a := range shown {
		r.receivers[a.Labels] = a.Receivers
	}
}

// askStatus finds out whether Alertmanager has restarted, and so may have lost ends that it had yet to notify.
func (r *receiver) askStatus(ctx context.Context) {
	now, err := r.readStatus(ctx)
	if r.note(ctx, readingStatus, err); err != nil {
		return
	}
	if !now.Started.Equal(r.status.Started) {
		clear(r.told)
	}
	r.status = now
}

// unlistedEnds returns the ends that Alertmanager may need though it does not show their alerts. One that restarts
// forgets its alerts, but not whom it has notified. One that cannot be asked is told of all that it may have missed.
func (r *receiver) unlistedEnds(b bulletin, shown map[labels]alert, listed bool) []alert {
	missed := !listed && !r.caughtUp || b.now.Sub(r.status.Started) < afterlife
	return slices.DeleteFunc(slices.Clone(b.ended), func(a alert) bool {
		_, is := shown[a.Labels]
		return is || r.told[a.Labels] && (listed || r.caughtUp) || !missed && b.now.Sub(a.EndsAt) >= afterlife
	})
}

// ends returns an end for each shown alert that does not fire in the bulletin.
func (b bulletin) ends(shown []shownAlert) (ends []alert) {
	sent, ended := byLabels(b.firing), byLabels(b.ended)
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
