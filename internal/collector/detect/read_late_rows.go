package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// As a sample comes, it is compared only with its series' newest. That overlooks a second row whose writer is a poll or more behind the first's.
// Such rows meet only in their window's batch, where inTimeOrder keeps the healthier.

// noteLateRows compares the gauges' values for one time in a batch that is about to be tested for good.
func (d *Detector) noteLateRows(b *batch) {
	for id, samples := range b.samples {
		if len(samples) == 0 || d.metrics[id].reorderedIn < b.window || d.metrics[id].role != noRole {
			continue
		}
		slots := len(d.metrics[id].bindings)
		d.scratch.chain(samples, slots)
		for slot := range slots {
			r, own := ref{int32(id), int32(slot)}, d.scratch.own(samples, slot)
			if !slices.IsSortedFunc(own, byOffset) {
				d.noteRows(r, own, d.moment(b))
			}
		}
	}
}

// noteRows takes one series' samples, and sorts them.
func (d *Detector) noteRows(r ref, own []sample, at *moment) {
	_, s, o := d.view(r)
	if s.Reader.Counter { // Its lower total is tested, whatever the baseline.
		return
	}
	slices.SortStableFunc(own, byOffset)
	tested := stream.Sample{Time: s.Reader.LastTime, Value: s.Reader.LastValue}
	for _, one := range own {
		if missedItsWindow := at.timeOf(one) == tested.Time && !s.Passed; missedItsWindow && (one.value != tested.Value || o.rare().doubling != nil) {
			d.noteDoubled(r, tested, stream.Sample{Time: tested.Time, Value: one.value})
		}
	}
	for i, second := range own[1:] {
		first := own[i]
		if first.offset == second.offset && (first.value != second.value || o.rare().doubling != nil) {
			when := at.timeOf(first)
			d.noteDoubled(r, stream.Sample{Time: when, Value: first.value}, stream.Sample{Time: when, Value: second.value})
		}
	}
}

func byOffset(a, b sample) int { return cmp.Compare(a.offset, b.offset) }
