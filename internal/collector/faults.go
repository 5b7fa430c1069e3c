package collector

import "github.com/quorvet/quorvet/internal/model/lineset"

// faultNotice is a wire.ActiveFaults by line table index.
type faultNotice struct {
	faulty, blind lineset.Bitmap
	// told is false with aggregators of a build that tells nothing.
	told bool
	// stale says that it is about another assignment, for the moment that a fetch takes.
	stale bool
	// window is the last that it is sure to cover.
	window int64
}

// news returns the cluster's latest word. The caller holds the lock.
func (c *Collector) news() *faultNotice {
	r := c.lineTable
	faults, window := c.faults()
	n := &faultNotice{faulty: lineset.NewBitmap(len(r.lines)), blind: lineset.NewBitmap(len(r.lines)), told: faults != nil, window: window}
	for _, duty := range r.assignment.Duties() {
		faulty, blind, ok := faults.Of(duty)
		n.stale = n.stale || n.told && !ok && len(duty.Lines) > 0
		for _, position := range faulty {
			n.faulty.Add(uint32(r.index[duty.Lines[position]]))
		}
		for _, position := range blind {
			n.blind.Add(uint32(r.index[duty.Lines[position]]))
		}
	}
	return n
}

// recovered reports whether the cluster has seen a line well. An incident may let go of one that is only blind.
func (n *faultNotice) recovered(line int) bool {
	return n.told && !n.stale && !n.faulty.Has(uint32(line)) && !n.blind.Has(uint32(line))
}

// onlyBlind reports whether the cluster has said that a line is blind, and has no active fault.
func (n *faultNotice) onlyBlind(line int) bool {
	return n.blind.Has(uint32(line)) && !n.faulty.Has(uint32(line))
}
