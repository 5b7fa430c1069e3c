package collector

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line is disputed when most of its committee give verdicts, some of them clear faults, and those
// without a verdict would decide it. It is blind, and has no active fault. A collector that is learning
// it would call its present level healthy, and so settle the dispute for the liars, if there are any.
//
// So it asks which of its blind lines are disputed, and abstains on those. All who are learning ask in the
// same windows. A dispute that only their own verdicts made is therefore gone at the next answer.

// lastingDispute is how many answers in a row make a line unsure.
const lastingDispute = 3

// mayBeDisputed reports whether a dispute about a line would matter to its doubt. The caller holds the lock.
func (c *Collector) mayBeDisputed(line int, d *doubt, news *faultNotice) bool {
	if !d.uninformed() || !news.blind.Has(uint32(line)) {
		return d.disputes > 0
	}
	for range c.detector.Polls(line) {
		return true
	}
	return !d.heard || d.disputes > 0
}

// uninformed reports whether a line is being learnt with no word on how it should measure.
func (d *doubt) uninformed() bool { return d.stage == learning && (!d.inherited || !d.complete) }

// askForDisputes needs the lock.
func (c *Collector) askForDisputes() {
	for _, duty := range c.lineTable.assignment.Duties() {
		if len(duty.Lines) > 0 {
			c.ask(wire.Handover{Revision: c.lineTable.assignment.Revision, Epoch: duty.Epoch, Disputes: true})
		}
	}
}

// takeDisputes takes the answer for one duty's lines. The caller holds the lock.
func (c *Collector) takeDisputes(lines []string, disputed []uint32) {
	for position, name := range lines {
		d := c.doubts[name]
		if d == nil {
			continue
		}
		if _, listed := slices.BinarySearch(disputed, uint32(position)); !listed || !d.uninformed() {
			d.disputes = 0
		} else if d.disputes++; d.disputes == lastingDispute {
			*d, c.unsaved = doubt{stage: unsure, heard: true}, true
		}
	}
}
