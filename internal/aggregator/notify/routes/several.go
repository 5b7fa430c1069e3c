package routes

import "time"

// Set has a bit for each of an alert's first 64 routes, in the order of the config.
type Set uint64

// Of an alert with several routes, each is muted at its own hours. So one can hear that it fires, and miss its end.

// Hearing returns the routes that pass an alert on at a time, and whose receivers want its end.
// It returns none for an alert with one route, whose end can wait for that, nor if no hours are muted.
func (t *Tree) Hearing(labels map[string]string, at time.Time) Set {
	hearing, routes := t.choose(labels, func(r *route) bool { return t.takesEnds[r.Receiver] && !t.mutes(r, at) })
	if routes < 2 || len(t.hours) == 0 {
		return 0
	}
	return hearing
}

// Dropping returns the routes that may not pass on an end that is sent at a time.
func (t *Tree) Dropping(labels map[string]string, at time.Time) Set {
	dropping, _ := t.choose(labels, func(r *route) bool { return t.mutes(r, at) || t.mutes(r, at.Add(r.interval())) })
	return dropping
}

func (t *Tree) choose(labels map[string]string, suits func(*route) bool) (chosen Set, routes int) {
	if t == nil {
		return 0, 0
	}
	t.root.visit(labels, func(r *route) {
		if suits(r) {
			chosen |= 1 << routes
		}
		routes++
	})
	return chosen, routes
}

// takersOfEnds takes receivers, each of which has a name, and a list of settings for each kind of integration.
func takersOfEnds(receivers []map[string]any) map[string]bool {
	takers := map[string]bool{}
	for _, receiver := range receivers {
		name, _ := receiver["name"].(string)
		for _, value := range receiver {
			integrations, _ := value.([]any)
			for _, integration := range integrations {
				settings, _ := integration.(map[string]any)
				takers[name] = takers[name] || settings["send_resolved"] == true
			}
		}
	}
	return takers
}

// HasHours reports whether the config has any muted or active hours. Without them, Hearing returns none.
func (t *Tree) HasHours() bool { return t != nil && len(t.hours) > 0 }
