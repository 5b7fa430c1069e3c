package routes

import (
	"cmp"
	"time"

	"github.com/prometheus/common/model"
)

// These are Alertmanager's own defaults. retention is that of its --data.retention, which its config does not show.
const (
	defaultInterval = 5 * time.Minute
	defaultRepeat   = 4 * time.Hour
	retention       = 120 * time.Hour
)

// inherit gives each route the settings that it leaves to its parent.
func (r *route) inherit(parent *route) {
	r.Receiver, r.Interval, r.Repeat = cmp.Or(r.Receiver, parent.Receiver), cmp.Or(r.Interval, parent.Interval), cmp.Or(r.Repeat, parent.Repeat)
	for _, child := range r.Routes {
		if child != nil {
			child.inherit(r)
		}
	}
}

var defaults = route{Interval: model.Duration(defaultInterval), Repeat: model.Duration(defaultRepeat)}

func (r *route) interval() time.Duration { return time.Duration(r.Interval) }

// Interval returns the longest that an alert's end waits for its group's turn, or 0 if the config is not known.
func (t *Tree) Interval(labels map[string]string) (longest time.Duration) {
	if t != nil {
		t.root.visit(labels, func(r *route) { longest = max(longest, r.interval()) })
	}
	return longest
}

// Remembering returns the routes that still know, at their next turn, that they passed an alert on so long ago.
// Alertmanager forgets that after two repeat_intervals, and then passes on no end.
func (t *Tree) Remembering(labels map[string]string, age time.Duration) Set {
	remembering, _ := t.choose(labels, func(r *route) bool {
		return age+r.interval()+time.Minute < min(2*time.Duration(r.Repeat), retention)
	})
	return remembering
}

// Shared returns those of an alert's routes that another takes too.
func (t *Tree) Shared(labels, other map[string]string) Set {
	shared, _ := t.choose(labels, func(r *route) (both bool) {
		t.root.visit(other, func(its *route) { both = both || its == r })
		return both
	})
	return shared
}
