package former

import "slices"

// place gives an incident to the troubled lines that have none and deserve one.
// Lines that were just released count as troubled, however old their trouble.
func (t *Tracker) place(kind Kind, released []uint32) {
	var fresh []*trace
	strays, next := 0, released
	for i := range t.history.traces {
		trace := &t.history.traces[i]
		freed := len(next) > 0 && next[0] == trace.line
		if freed {
			next = next[1:]
		}
		if trace.owner() == 0 && (freed || trace.troubled(kind)) && t.topology.Active(trace.line) {
			if len(fresh) == 1024 { // A storm: grow once.
				fresh = slices.Grow(fresh, len(t.history.traces)-i)
			}
			fresh = append(fresh, trace)
			strays += trace.alerts.last(recent).count()
		}
	}
	if kind == Fault {
		t.checkReturns(fresh)
		fresh = t.revive(fresh)
	}
	if fresh = t.rejoin(kind, fresh); len(fresh) == 0 {
		return
	}
	g := t.grouping(kind, strays)
	clusters, rest := g.clusters(fresh, t.seeds(kind))
	if kind == Blind {
		clusters = append(clusters, t.scatteredBlind(slices.DeleteFunc(rest, t.joinCut), released)...)
	}
	homeless := slices.DeleteFunc(clusters, t.house)
	for _, c := range t.summarise(homeless) {
		t.openOn(c)
	}
	if kind == Fault && t.policy.GatherFitful {
		t.gather(slices.DeleteFunc(rest, func(trace *trace) bool { return !g.comesAndGoes(trace.alerts) }))
	}
	if t.regroup {
		t.regroup = false
		t.place(kind, nil)
	}
}

func (t *Tracker) grouping(kind Kind, strays int) *grouping {
	return &grouping{topology: t.topology, kind: kind, decisive: t.decisive, persistence: persistence{
		Policy: t.policy, lines: t.topology.Count(), strays: strays, budget: t.policy.coincidences(t.schedule.Window),
	}}
}

// clear reports whether a line's newest alert is enough for an incident.
func (t *Tracker) clear(line *trace) bool { return float64(line.strength().Value()) >= t.decisive }

func (t *Tracker) openOn(c *cluster) *tracked {
	opened := t.open(c.kind, t.topology.scope(c.site, c.lines[0].line))
	opened.Sample = t.sample(c)
	opened.take(c.lines)
	return opened
}

func (t *Tracker) young(c *tracked) bool { return c.State == Open && t.window-c.Since < young }

// growing reports whether an incident is young, and is not being taken apart.
func (t *Tracker) growing(c *tracked) bool {
	return t.young(c) && len(c.released) == 0 && !t.mostlyOver(c)
}

// seeds returns the incidents that new trouble of a kind can widen or merge. One that has only flapped pages for no new lines.
func (t *Tracker) seeds(kind Kind) (seeds []*tracked) {
	for _, c := range t.cases {
		if t.growing(c) && !t.justFlapped(c) && (c.Kind == Fault || c.Kind == kind) {
			seeds = append(seeds, c)
		}
	}
	return seeds
}

// rejoin gives each incident that has just flapped, or is coming back, its own lines back, and returns the others.
func (t *Tracker) rejoin(kind Kind, fresh []*trace) []*trace {
	for _, c := range t.cases {
		if t.growing(c) && (t.justFlapped(c) || t.comingBack(c)) && (c.Kind == Fault || c.Kind == kind) {
			c.take(slices.DeleteFunc(slices.Clone(fresh), func(line *trace) bool { return !c.hadAs(kind, line.line) }))
			fresh = slices.DeleteFunc(fresh, func(line *trace) bool { return line.owner() != 0 })
		}
	}
	return fresh
}

// joinCut adds a line to the cut that has blinded its neighbours, if there is
// one. Lines that are polled seldom lose their verdicts one by one.
func (t *Tracker) joinCut(line *trace) bool {
	c := lone(line, Blind)
	host := t.continued(c)
	cut := host != nil && host.Kind == Blind && host.State == Open && dominant(host.Lines, t.topology.size(siteOf(host.Scope))) &&
		(host.Scope.Level == LevelPort || t.justPaged(host) || host.had(line.line))
	if cut {
		host.take(c.lines)
	}
	return cut
}

// scatteredBlind finds lines that went blind together but share no cable, as
// those of a dark committee do. They must far outnumber the modems that people
// switch off in a window.
func (t *Tracker) scatteredBlind(lines []*trace, released []uint32) []*cluster {
	stillDark := t.darkCommittees(released)
	lines = slices.DeleteFunc(lines, func(trace *trace) bool {
		dark := trace.blind.streak()
		return dark != 3 && dark != 4 && !stillDark.Has(trace.line)
	})
	if len(lines) < max(20, t.topology.Count()/2000) {
		return nil
	}
	return []*cluster{{site: network, kind: Blind, lines: lines}}
}

// sample picks the strongest of a cluster's lines in this window.
func (t *Tracker) sample(c *cluster) []Line {
	var best []*trace
	for _, trace := range c.lines {
		if c.kind == Fault && trace.strength() == 0 {
			continue
		}
		at := len(best)
		for at > 0 && best[at-1].strength() < trace.strength() {
			at--
		}
		if at < sampleLines {
			best = slices.Insert(best, at, trace)[:min(len(best)+1, sampleLines)]
		}
	}
	sample := make([]Line, len(best))
	for i, trace := range best {
		sample[i] = Line{ID: trace.line, Name: t.topology.Name(trace.line), E: float64(trace.strength().Value())}
	}
	return sample
}
