package routes

import "time"

// Set has a bit for each of an alert's first 64 routes, in the order of the config.
type Set uint64

// Of an alert with several routes, each is muted at its own hours. So one can hear that it fires, and miss its end.

// Hearing returns the routes that pass an alert on at a time, and whose receivers want its end.
// It returns none for an alert with one route, whose end can wait for that.
func (t *Tree) Hearing(labels map[string]string, at time.Time) Set {
	hearing, routes := t.choose(labels, func(r *route, _ time.Duration) bool { return t.takesEnds[r.Receiver] && !t.mutes(r, at) })
	if routes < 2 {
		return 0
	}
	return hearing
}

// Dropping returns the routes that may not pass on an end that is sent at a time.
func (t *Tree) Dropping(labels map[string]string, at time.Time) Set {
	dropping, _ := t.choose(labels, func(r *route, interval time.Duration) bool { return t.mutes(r, at) || t.mutes(r, at.Add(interval)) })
	return dropping
}

func (t *Tree) choose(labels map[string]string, suits func(*route, time.Duration) bool) (chosen Set, routes int) {
	if t == nil {
		return 0, 0
	}
	t.root.visit(labels, defaultInterval, func(r *route, interval time.Duration) {
		if suits(r, interval) {
			chosen |= 1 << routes
		}
		routes++
	})
	return chosen, routes
}

func (r *route) inheritReceivers() {
	for _, child := range r.Routes {
		if child == nil {
			continue
		}
		if child.Receiver == "" {
			child.Receiver = r.Receiver
		}
		child.inheritReceivers()
	}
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
