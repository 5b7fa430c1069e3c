package notify

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// Alertmanager tells a pager of an alert's end only if it remembers its last
// page, which it keeps for two repeat intervals. A silence can outlast that. Such an
// alert's resolve is delayed: its silence is lifted, it fires until Alertmanager
// has notified once more, and then it ends. An outage's is not: the next outage has
// the same labels, and one that began meanwhile would get no page of its own.

const (
	// Alertmanager's defaults.
	groupInterval  = model.Duration(5 * time.Minute)
	repeatInterval = model.Duration(4 * time.Hour)
	// longestMemory is well inside the five days for which it keeps any record, by default.
	longestMemory = 24 * time.Hour
	// slack allows for a slow notification, and for clocks that differ.
	slack = time.Minute
)

// route is a node of Alertmanager's routing tree.
type route struct {
	Receiver string         `yaml:"receiver"`
	Group    model.Duration `yaml:"group_interval"`
	Repeat   model.Duration `yaml:"repeat_interval"`
	Routes   []route        `yaml:"routes"`
}

// status is what an Alertmanager says of itself.
type status struct {
	Config  struct{ Original string }
	Started time.Time `json:"uptime"`
}

// routing returns Alertmanager's routing tree, or its defaults if that is not known.
func (s status) routing() (route, error) {
	config := struct{ Route route }{route{Group: groupInterval, Repeat: repeatInterval}}
	err := yaml.Unmarshal([]byte(s.Config.Original), &config)
	return config.Route, err
}

// leadingTo returns the routes that an alert may have taken, with what they inherit. One that is not shown may have taken any.
func (r route) leadingTo(a shownAlert) (routes []route) {
	if r.Receiver == "" || a.Receivers == nil || slices.Contains(a.Receivers, named{r.Receiver}) {
		routes = append(routes, r)
	}
	for _, child := range r.Routes {
		child.Receiver, child.Group, child.Repeat = cmp.Or(child.Receiver, r.Receiver), cmp.Or(child.Group, r.Group), cmp.Or(child.Repeat, r.Repeat)
		routes = append(routes, child.leadingTo(a)...)
	}
	return routes
}

// wait returns how much longer an alert must fire, for a page to follow a silence
// under which the last may have been forgotten. No such page went out before since.
func (r route) wait(a shownAlert, silences []ackSilence, since, now time.Time) (wait time.Duration) {
	for _, h := range silences {
		if !h.covers(a.alert) {
			continue
		}
		lifted := now
		if h.lifted() {
			lifted = h.EndsAt
		}
		for _, taken := range r.leadingTo(a) {
			// The last page can be a repeat interval and a flush older than the silence, and the end waits for a flush.
			flush := time.Duration(taken.Group)
			if lifted.Sub(h.StartsAt) >= min(time.Duration(taken.Repeat), longestMemory)-2*flush {
				wait = max(wait, max(lifted.Sub(now), since.Sub(now))+flush+min(flush, slack))
			}
		}
	}
	return wait
}

// delayResolves puts off, in place, the ends that would reach no pager yet. It returns
// how soon the first of them is due, or 0. What it cannot find out, it ends.
func (r *receiver) delayResolves(ctx context.Context, ends []alert, shown []shownAlert, now time.Time) (due time.Duration) {
	if len(ends) == 0 || r.cannotLift {
		return 0
	}
	silences, err := r.ackSilences(ctx)
	if r.note(ctx, "listing silences", err); len(silences) == 0 {
		return 0
	}
	routing, err := r.status.routing()
	r.note(ctx, "reading its intervals", err)
	receivers, delayed := map[labels][]named{}, map[labels]bool{}
	for _, a := range shown {
		receivers[a.Labels] = a.Receivers
	}
	for i, end := range ends {
		var since time.Time
		if r.delayed[end.Labels] { // A restart may have cut its wait short.
			since = r.status.Started
		}
		wait := routing.wait(shownAlert{alert: end, Receivers: receivers[end.Labels]}, silences, since, now)
		if wait > 0 && end.Labels.Name != outageName {
			ends[i].EndsAt, due, delayed[end.Labels] = now.Add(lifetime), min(wait, cmp.Or(due, wait)), true
		}
	}
	r.delayed = delayed
	return due
}
