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
//
// A restart of Alertmanager starts the wait again, unless the end has gone out. So that any leader can tell,
// each acknowledged alert's end leaves a receipt there: a silence that matches no alert, and is lifted at once.
var receiptMatcher = matcher{Name: "quorvet_receipt", Value: "last_page"}

func (h ackSilence) receipt() bool { return slices.Contains(h.Matchers, receiptMatcher) }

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

// unsettled returns the silences of an alert's acknowledgements that no receipt has followed.
func unsettled(a alert, silences []ackSilence) []ackSilence {
	return slices.DeleteFunc(slices.Clone(silences), func(h ackSilence) bool {
		return !h.covers(a) || slices.ContainsFunc(silences, func(later ackSilence) bool {
			return later.receipt() && later.names(a) && !later.StartsAt.Before(h.StartsAt)
		})
	})
}

// lastFlush returns when a page will have followed each of an alert's silences under which its last may
// have been forgotten, or zero if none is owed. No such page went out before Alertmanager started. All times are by its clock.
func (r route) lastFlush(a shownAlert, silences []ackSilence, started, now time.Time) (over time.Time) {
	for _, h := range silences {
		lifted := now
		if h.lifted() {
			lifted = h.EndsAt
		}
		for _, taken := range r.leadingTo(a) {
			// The last page can be a repeat interval and a flush older than the silence, and the end waits for a flush.
			flush := time.Duration(taken.Group)
			if h.remade() || lifted.Sub(h.StartsAt) >= min(time.Duration(taken.Repeat), longestMemory)-2*flush {
				wait := flush + min(flush, slack)
				over = slices.MaxFunc([]time.Time{over, lifted.Add(wait), started.Add(wait)}, time.Time.Compare)
			}
		}
	}
	return over
}

// delayResolves puts off, in place, the ends that would reach no pager yet. It returns
// how soon the first of them is due, or 0. What it cannot find out, it ends.
func (r *receiver) delayResolves(ctx context.Context, ends []alert, shown []shownAlert, listed bool, now time.Time) (due time.Duration) {
	if len(ends) == 0 || r.cannotLift {
		return 0
	}
	silences, err := r.ackSilences(ctx)
	if r.note(ctx, "listing silences", err); err != nil {
		return 0
	}
	routing, err := r.status.routing()
	r.note(ctx, "reading its intervals", err)
	held := map[labels]shownAlert{}
	for _, a := range shown {
		held[a.Labels] = a
	}
	for i, end := range ends {
		acks := unsettled(end, silences)
		if r.lost(end, silences, r.status.Started) { // It is made again only as a record, and lifted at once.
			acks = []ackSilence{newAckSilence(end, remadeNote, now.Add(slack))}
			r.note(ctx, "recording a lost silence", r.post(ctx, "silences", acks[0]))
		}
		last, firing := held[end.Labels]
		if listed && !firing { // It would be shown still, had it not ended, unless Alertmanager has restarted.
			acks = slices.DeleteFunc(acks, func(h ackSilence) bool {
				return h.lifted() && (r.status.Started.Before(h.EndsAt) || !h.awaitsReceipt())
			})
		}
		itsNow := now.Add(-last.behind())
		switch wait := routing.lastFlush(last, acks, r.status.Started, itsNow).Sub(itsNow); {
		case len(acks) == 0 || end.Labels.Name == outageName:
		case wait > 0:
			ends[i].EndsAt, due = now.Add(lifetime), min(wait, cmp.Or(due, wait))
		case r.troubles.of(readingStatus) == "": // Or it may have restarted unseen.
			r.note(ctx, "recording a last page", r.post(ctx, "silences", ackSilence{
				Matchers: append(end.Labels.matchers(), receiptMatcher), StartsAt: now, EndsAt: now.Add(resend + slack), CreatedBy: ackAuthor,
				Comment: "This silences nothing. It records that the incident's end no longer waits for a page.",
			}))
		}
	}
	return due
}
