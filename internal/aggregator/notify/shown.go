package notify

import (
	"context"
	"fmt"
	"net/http"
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

// shown returns those of the cluster's firing alerts that a matcher selects.
func (m *manager) shown(ctx context.Context, matcher string) (alerts []shownAlert, err error) {
	err = m.call(ctx, Request{Method: http.MethodGet, Path: "alerts", Filter: matcher}, &alerts)
	return slices.DeleteFunc(alerts, func(a shownAlert) bool { return a.Labels.get().Cluster != m.cluster }), err
}

// watchdogAlerts selects those that any aggregator may raise, and leaves out a storm's.
const watchdogAlerts = `alertname=~"` + outageName + "|" + stuckName + "|" + diskName + `"`

func (m *manager) shownIn(ctx context.Context, chosen *lots) ([]shownAlert, error) {
	if chosen.all() {
		return m.shown(ctx, m.ownMatcher())
	}
	alerts, err := m.shown(ctx, chosen.matcher())
	return slices.DeleteFunc(alerts, func(a shownAlert) bool { return !chosen.has(a.Labels) }), err
}

func labelsOf(alerts []shownAlert) map[labels]bool {
	set := make(map[labels]bool, len(alerts))
	for _, a := range alerts {
		set[a.Labels] = true
	}
	return set
}

// strays returns an end for each alert that should not be firing, such as one that a restore has lost, once that end would be passed on.
// One that has arrived after its end is marked to have that sent again.
func (r *receiver) strays(b *bulletin, shown []shownAlert) (ends []alert) {
	unconfirmed := map[string]bool{} // The fault of such an incident may last, so its pages from after the backup must not end yet.
	for _, e := range b.entries {
		if e.state == state.NoticeUnconfirmed && e.labels.get().Incident != "" {
			unconfirmed[e.labels.get().Incident] = true
		}
	}
	for _, a := range shown {
		if !a.fromLeader() {
			continue
		}
		delete(r.ended, a.Labels)
		if b.find(a.Labels) == nil && !unconfirmed[a.Labels.get().Incident] && r.reachOf(a).ends {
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

// findDropped notes which of some alerts Alertmanager has just taken, and does not list. It does that at its limit for their name.
func (r *receiver) findDropped(ctx context.Context, entries []*entry, shown []shownAlert, listed bool) {
	firing := labelsOf(shown)
	var missing []labels
	for _, e := range entries {
		t := r.told[e.labels]
		due := t.dueInList != 0 && t.dueInList <= r.lists
		if due || firing[e.labels] {
			delete(r.dropped, e.labels)
		}
		if !due {
			continue
		}
		if e.state == state.NoticeFiring && !firing[e.labels] {
			missing = append(missing, e.labels)
		}
		t.dueInList = 0
		r.told[e.labels] = t
	}
	certain := listed && r.run != r.unnamed
	if len(missing) == 0 || !certain || r.identify(ctx) != r.run {
		return
	}
	for _, l := range missing {
		r.dropped[l] = true
	}
}

const keeping = "keeping alerts"

func (r *receiver) noteDropped(ctx context.Context, alerts int) {
	var err error
	if alerts > 0 {
		err = fmt.Errorf("it has dropped %d of them, as it does at its --alerts.per-alertname-limit", alerts)
	}
	r.note(ctx, keeping, err)
}
