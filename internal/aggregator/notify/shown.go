package notify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Alertmanager's list of alerts shows where it has not kept to what it was sent.

// shownAlert is a firing alert, as Alertmanager lists it.
type shownAlert struct {
	alert
	UpdatedAt time.Time `json:"updatedAt"`
	Status    struct {
		State string `json:"state"`
	} `json:"status"`
}

// fromLeader is false for a watchdog's alert, which ends by itself, and for other programs' alerts.
func (a shownAlert) fromLeader() bool {
	if a.Labels.get().Name == outageName {
		return a.EndsAt.Sub(a.UpdatedAt) > 10*outageLifetime
	}
	name, _, _ := strings.Cut(a.Labels.get().Name, "_")
	return slices.Contains([]string{faultName, blindName, powerName, degradedName, outageName}, name)
}

// shown returns the cluster's alerts that fire.
func (m *manager) shown(ctx context.Context) (alerts []shownAlert, err error) {
	err = m.list(ctx, "alerts", &alerts)
	return slices.DeleteFunc(alerts, func(a shownAlert) bool { return a.Labels.get().Cluster != m.cluster }), err
}

// strays returns an end for each alert that should not be firing, such as one that a restore has lost, once that end would be passed on.
// One that has arrived after its end is marked to have that sent again.
func (r *receiver) strays(shown []shownAlert) (ends []alert) {
	states := r.latest.Load().states() // Another path may have delivered a newer bulletin than this one has.
	unconfirmed := map[string]bool{}   // The fault of such an incident may last, so its pages from after the backup must not end yet.
	for l, is := range states {
		unconfirmed[l.get().Incident] = unconfirmed[l.get().Incident] || is == state.NoticeUnconfirmed && l.get().Incident != ""
	}
	for _, a := range shown {
		if !a.fromLeader() {
			continue
		}
		delete(r.ended, a.Labels)
		if states[a.Labels] == "" && !unconfirmed[a.Labels.get().Incident] && r.reachOf(a).ends {
			a.EndsAt = slices.MaxFunc([]time.Time{a.StartsAt, a.UpdatedAt}, time.Time.Compare)
			ends = append(ends, a.alert)
		}
	}
	return ends
}

// reach is what Alertmanager passes on of an alert that it lists.
type reach struct {
	rings bool // it is neither silenced, inhibited nor in muted hours
	ends  bool // that will still be so when its end would be passed on
}

func (r *receiver) reachOf(a shownAlert) reach {
	suppressed := a.Status.State == "suppressed"
	muted, mutedSoon := r.routes.Muted(a.Labels.byName(), r.Now())
	return reach{rings: !suppressed && !muted, ends: !suppressed && !muted && !mutedSoon}
}

// noteReach remembers that of each alert. The time for which one has fired starts afresh while its end would be lost.
func (r *receiver) noteReach(b *bulletin, shown []shownAlert) {
	for _, a := range shown {
		r.reach[a.Labels] = r.reachOf(a)
	}
	known := b.states()
	maps.DeleteFunc(r.reach, func(l labels, _ reach) bool { return known[l] == "" })
	maps.DeleteFunc(r.fired, func(l labels, _ time.Time) bool {
		reach, listed := r.reach[l]
		return listed && !reach.ends && b.heard[l]
	})
}

// dropped returns the alerts that Alertmanager has just taken, and does not list. It does that at its limit for their name.
func (r *receiver) dropped(ctx context.Context, sent []alert, shown []shownAlert) map[labels]bool {
	dropped := labelsOf(sent)
	for _, a := range shown {
		delete(dropped, a.Labels)
	}
	if len(dropped) > 0 && r.identify(ctx) != r.run {
		return nil
	}
	return dropped
}

const keeping = "keeping alerts"

func (r *receiver) noteDropped(ctx context.Context, alerts int) {
	var err error
	if alerts > 0 {
		err = fmt.Errorf("it has dropped %d of them, as it does at its --alerts.per-alertname-limit", alerts)
	}
	r.note(ctx, keeping, err)
}
