package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The first lost gasps of a power cut can alert before it shows. They wait while it may be on its way.

// awaitPowerCuts has a few failed lines wait while many others of their node are going off. A port may be polled in pieces,
// and there is no power cut to join until enough of it has been. No page waits for that.
func (t *Tracker) awaitPowerCuts() {
	h := &t.history
	t.unlikeLostGasps = nil
	if !h.off.some {
		return
	}
	failed := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed = failed.Where(func(line uint32) bool { return h.downFor(line) <= Memory-recent && !t.pagesAlone(line) })
	if len(failed) == 0 {
		return
	}
	census := func(mask lineset.Mask) *census { return t.topology.censusOf(lineset.Select(t.topology.Len(), mask)) }
	off := census(func(at int) uint64 { return h.off.now(at) &^ h.off.windows[recent].Word(at) })
	back := census(func(at int) uint64 { return h.off.windows[recent].Word(at) &^ h.off.now(at) })
	down, youngOff := t.topology.censusOf(failed), census(h.wentOff(young))
	withPaged := t.topology.censusOf(failed.Union(t.justPaged()))
	// Chance can put a port's lost gasps among the lines that are polled first.
	mayYetFit := func(port site) bool {
		lost := withPaged.in(port)
		return off.in(port) > 0 && lost <= youngOff.in(port) && couldBeLostGasps(lost, t.topology.size(port)-lost)
	}
	held := failed.Without(t.unexplained).Where(func(line uint32) bool {
		node, port := t.topology.from(tierNode, line), t.topology.holding(line)
		beyondChurn := off.in(node) >= 3+4*back.in(node) // Where households come and go all day, faults would always wait.
		goingOff := beyondChurn && 2*down.in(node) <= off.in(node)
		if withPaged.in(port) >= t.policy.PageLines {
			return beyondChurn && mayYetFit(port)
		}
		return goingOff
	})
	if len(held) == 0 {
		return
	}
	unlike := failed.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return down.in(port) >= 2 && !couldBeLostGasps(down.in(port), youngOff.in(port)) && !mayYetFit(port)
	})
	counted := t.topology.censusOf(unlike.Union(t.youngWarnings()))
	held = held.Without(unlike.Where(func(line uint32) bool { return counted.in(t.topology.from(tierNode, line)) >= t.policy.PageLines }))
	t.unlikeLostGasps = unlike.In(held.Word).In(func(at int) uint64 { return ^t.waiting.Word(at) })
	t.waiting = lineset.Select(t.topology.Len(), t.waiting.Word).Union(held).Bitmap()
}

// youngWarnings returns the lines that have just alerted in the warnings of ports and nodes, or in rules' pages. They could yet help a place to page.
func (t *Tracker) youngWarnings() lineset.Set {
	var parts []part
	for _, c := range t.cases {
		if c.Kind == Fault && !c.pagedForPlace() && !c.Scattered && c.site.tier > tierLine {
			parts = append(parts, c.parts(t.window-young, t.history.alerted)...)
		}
	}
	return linesOfParts(parts)
}

// awaitLateNeighbours has a port's few new late alerts wait for the next window, if most of their collectors say that
// its undecided lines are going off. No late list names those, so there is no power cut to join yet.
func (t *Tracker) awaitLateNeighbours() {
	if !slices.Contains(slices.Collect(maps.Values(t.causes)), wire.SignalLost) {
		return
	}
	h := &t.history
	fresh := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed := t.topology.byHolder(fresh.Where(func(line uint32) bool { return h.alerts.past(line)>>(together+1) == 0 && !t.pagesAlone(line) }))
	maps.DeleteFunc(failed, func(_ site, lines lineset.Set) bool { return lines.Len() >= t.policy.PageLines })
	neighbours := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.dark(at) &^ h.clear.Word(at) })
	neighbours = neighbours.Where(func(line uint32) bool { return failed[t.topology.holding(line)] != nil })
	waiting := lineset.Select(t.topology.Len(), t.waiting.Word)
	for line, cause := range t.inquire(t.askCauses, neighbours.Word).said {
		if cause == wire.CauseAwaited {
			waiting = waiting.Union(failed[t.topology.holding(line)])
		}
	}
	t.waiting = waiting.Bitmap()
}
