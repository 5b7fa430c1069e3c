package collector

import (
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// newsDelay is how many windows after a close the cluster's news of it may come, besides a wire.StatusDelay.
const newsDelay = 8

// news returns the cluster's latest word, by line table index. The caller holds the lock.
func (c *Collector) news() *memory.News {
	r := c.lineTable
	faults, window := c.faults()
	n := &memory.News{Faulty: lineset.NewBitmap(len(r.lines)), Blind: lineset.NewBitmap(len(r.lines)), Told: faults != nil, Window: window}
	n.Fresh = window >= r.assignment.Schedule().LastClosed(c.now())-newsDelay-int64(wire.StatusDelay/c.config.Window)
	for _, duty := range r.assignment.Duties() {
		faulty, blind, ok := faults.Of(duty)
		n.Told = n.Told && (ok || len(duty.Lines) == 0) // It is about another assignment, for the moment that a fetch takes.
		for _, position := range faulty {
			n.Faulty.Add(uint32(r.index[duty.Lines[position]]))
		}
		for _, position := range blind {
			n.Blind.Add(uint32(r.index[duty.Lines[position]]))
		}
	}
	return n
}

// newsFor adds which lines are reported in a window.
func (c *Collector) newsFor(window int64) *memory.News {
	n, r := c.news(), c.lineTable
	n.Reported = lineset.NewBitmap(len(r.lines))
	duty := r.assignment.For(window)
	for position := range duty.Lines {
		n.Reported.Add(uint32(r.lineAt(duty, position)))
	}
	return n
}
