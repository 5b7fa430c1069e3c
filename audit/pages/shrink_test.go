package pages

import "slices"

// shrink returns a short, plain story that still fails. No one act of it can be dropped, or made simpler.
func shrink(s story, fails func(story) bool) story {
	for shrunk := true; shrunk; {
		shrunk = false
		for size := max(len(s)/2, 1); size > 0; size /= 2 {
			for at := len(s) - size; at >= 0; at -= size {
				if fewer := slices.Delete(slices.Clone(s), at, at+size); fails(fewer) {
					s, shrunk = fewer, true
				}
			}
		}
		s = joinWaits(s)
		for at := range s {
			for _, simpler := range s[at].simpler() {
				if plainer := slices.Replace(slices.Clone(s), at, at+1, simpler); fails(plainer) {
					s, shrunk = plainer, true
					break
				}
			}
		}
	}
	return s
}

func joinWaits(s story) (joined story) {
	for _, a := range s {
		if last := len(joined) - 1; last >= 0 && a.verb == wait && joined[last].verb == wait {
			joined[last].n[0] += a.n[0]
		} else {
			joined = append(joined, a)
		}
	}
	return joined
}

// simpler returns some acts that are like one, but smaller or shorter.
func (a act) simpler() (acts []act) {
	add := func(change func(*act)) {
		other := a
		change(&other)
		if other != a {
			acts = append(acts, other)
		}
	}
	if forms[a.verb].target {
		add(func(a *act) { a.on.nodes.last = a.on.nodes.first })
		add(func(a *act) { a.on.ports.last = a.on.ports.first })
		add(func(a *act) { a.on.ports.last = min(a.on.ports.last, a.on.ports.first+1) })
	}
	switch a.verb {
	case dark:
		add(func(a *act) { a.verb = cut })
	case power:
		add(func(a *act) { a.n[0] = 0 })
		add(func(a *act) { a.n[1] = 0 })
	case wait, outage, late, lag:
		add(func(a *act) { a.n[0] = 1 })
		add(func(a *act) { a.n[0] = (a.n[0] + 1) / 2 })
	}
	return acts
}
