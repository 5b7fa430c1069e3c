package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Lines that share an address stay blind when it answers again, so they are never seen well. Their incident would stay
// open for good, and the next outage would page nobody. So they leave it once their faults have been ended.

// resting gives the blind lines that have not alerted of late.
func (h *history) resting(at int) uint64 { return h.dark(at) &^ h.alerts.any(at, recent) }

// releaseShared lets go of those lines. For a while they get no incident for being blind, which would count as another outage.
func (t *Tracker) releaseShared(w Window) {
	if w.Faulty == nil || w.Labels.Empty() {
		return
	}
	h, known := &t.history, w.Labels.Scanning()
	isOver := func(line uint32) bool { return !w.Faulty(line) && known.Target(line).Shared }
	for _, c := range t.cases {
		if c.Kind != Fault || c.Blind == 0 {
			continue
		}
		for _, p := range c.parts(math.MinInt64, h.resting) {
			t.move(nil, p.with(p.Lines.Where(isOver)))
		}
	}
	left := lineset.Select(t.topology.Len(), func(at int) uint64 {
		if loose := h.dark(at) & t.free(at); loose != 0 {
			return loose & h.resting(at) & h.alerts.any(at, Memory)
		}
		return 0
	}).Where(isOver)
	t.spare(left)
}
