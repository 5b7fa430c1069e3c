package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A line that keeps failing has no verdict for some minutes after each repair, so it stays in its incident.
// Its next failure is another outage even so. A line whose poller was away looks the same, so its collectors are asked.

// notePauses finds the pages whose lines are blind because they work again.
func (t *Tracker) notePauses(paused func(lineset.Set) lineset.Set) {
	if paused == nil {
		return
	}
	const each, inAll = 3, 256
	samples, asked := map[*tracked]lineset.Set{}, lineset.Set(nil)
	for _, c := range t.cases {
		if c.Kind != Fault || len(samples) >= inAll/each {
			continue
		}
		lines := t.mayHavePaused(c)
		if lines.Len() >= min(t.policy.PageLines, c.Lines) && len(lines) > 0 {
			samples[c] = sampleOf(lines, each)
			asked = asked.Union(samples[c])
		}
	}
	if len(asked) == 0 {
		return
	}
	found := paused(asked)
	for c, sample := range samples {
		if c.paused = 2*sample.CountIn(found.Word) > sample.Len(); c.paused {
			c.Paused = t.window
		}
	}
}

// mayHavePaused returns the blind lines of an incident that it is time to ask about. A pause mostly begins as alerts end.
// But it may have begun in missed windows, or while a poller was away, so lines that stay blind are asked about too, more seldom.
func (t *Tracker) mayHavePaused(c *tracked) lineset.Set {
	h := &t.history
	due := c.Severity == Critical && t.window%recent == 0
	if c.muted.By != 0 { // Its silence may end in any window.
		due = t.window-c.Paused > 1
	}
	if !due || c.count(h.dark) == 0 {
		return nil
	}
	dark := LinesOf(c.cohorts).In(h.dark)
	if afterOutage := h.deferred != 0; t.window%young == 0 || afterOutage && t.window%recent == 0 {
		return dark
	}
	return dark.In(func(at int) uint64 { return h.alerts.any(at, recent+1) })
}

// sparePaused prolongs the cover of the lines that are blind only because they failed more than once under a brief silence.
// Each port goes by a few of its lines, and the ports that there is no time to ask about by most of the others.
func (t *Tracker) sparePaused(paused func(lineset.Set) lineset.Set) {
	if paused == nil || len(t.stillBlind) == 0 {
		return
	}
	const each, ports = 3, 80
	byPort, samples, asked := t.topology.byHolder(t.stillBlind), map[site]lineset.Set{}, lineset.Set(nil)
	for line := range sampleOf(t.stillBlind, ports).All() {
		port := t.topology.holding(line)
		samples[port] = sampleOf(byPort[port], each)
		asked = asked.Union(samples[port])
	}
	found := paused(asked)
	for port, lines := range byPort {
		sample, wasAsked := samples[port]
		if !wasAsked {
			sample = asked
		}
		if 2*sample.CountIn(found.Word) > sample.Len() {
			t.spared.Include(lines)
		}
	}
}

// resumePaused gives a new onset to the lines that fail again, after such a pause has lasted for recent windows.
func (t *Tracker) resumePaused() {
	back := func(at int) uint64 {
		lines := t.history.failing(at) &^ t.history.alerts.between(at, 1, recent+1)
		for age := 1; age <= recent && lines != 0; age++ {
			lines &= t.history.blind.word(at, age)
		}
		return lines
	}
	for _, c := range t.cases {
		if c.Paused == 0 {
			continue
		}
		for _, p := range c.parts(math.MinInt64, back) {
			if p.Onset < c.Paused {
				t.move(nil, p)
				t.move(c, part{nil, Cohort{t.window, p.Lines}})
			}
		}
	}
}

// pausedRemnants estimates how many of the last lines of each spent page are blind only because they have just been repaired.
// Those are about to leave, and need no tickets. That holds only while most of the lines that have alerted of late are gone,
// if any have, since a pause can outlast Memory. Otherwise a few that keep failing could keep the page open for good.
func (t *Tracker) pausedRemnants(paused func(lineset.Set) lineset.Set) map[*tracked]int {
	if paused == nil {
		return nil
	}
	const each, inAll = 4, 256
	alerted := func(at int) uint64 { return t.history.alerts.any(at, Memory) }
	blind, asked := map[*tracked]lineset.Set{}, lineset.Set(nil)
	for _, c := range t.cases {
		isRemnant := c.Kind == Fault && c.Severity == Critical && c.Lines > 0 && t.spent(c)
		if !isRemnant || len(blind) >= inAll/each || c.count(t.history.dark) == 0 {
			continue
		}
		left := c.count(alerted)
		if justRepaired := c.ever.CountIn(alerted)-left >= left; justRepaired {
			blind[c] = LinesOf(c.cohorts).In(t.history.dark)
			asked = asked.Union(sampleOf(blind[c], each))
		}
	}
	if len(asked) == 0 {
		return nil
	}
	found, working := paused(asked), map[*tracked]int{}
	for c, lines := range blind {
		working[c] = lines.Len() * lines.CountIn(found.Word) / lines.CountIn(asked.Word)
	}
	return working
}
