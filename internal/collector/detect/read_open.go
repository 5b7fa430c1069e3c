package detect

import (
	"slices"
	"time"
)

// Open says which window is the next to be reported, and how long after its end each window closes.
// A live feed needs both to tell late and early samples from prompt ones.
//
// Samples that wait for an earlier window count in this one, as delayed samples do. Those too old for that are tested before it.
// If the window has been closed, time was set back. Waiting samples are then dropped, and baselines kept.
func (d *Detector) Open(window int64, lag time.Duration) {
	d.beforeChange()
	b := &d.buffer
	setBack := b.closed >= window
	if setBack {
		*b = newBuffer(time.Duration(b.length))
		clear(d.marks)
	}
	b.closed, b.latest, b.behind = window-1, nil, (int64(lag)+b.length-1)/b.length
	d.forgetFutureDowntimes()
	for _, m := range d.metrics {
		for slot := range m.bindings {
			if o := &m.bindings[slot]; setBack && o.onChange(m) && d.inFuture(o.Source.Newest.Time) {
				o.Source.Newest.Time = 1 // Nobody will send it again, so it holds until any other comes.
			} else if b.early(o.Source.Newest.Time / b.length) {
				if o.Source.Newest.Time = 0; o.Rare != nil {
					o.Rare.standsUntil, o.Rare.untestedUntil = 0, 0
				}
			}
		}
	}
	var missed []*batch
	for number, open := range b.open {
		if number < window {
			missed = append(missed, open)
		}
	}
	for _, open := range missed {
		at := d.moment(open)
		for id, samples := range open.samples {
			open.samples[id] = slices.DeleteFunc(samples, func(s sample) bool {
				t := at.timeOf(s)
				return t >= window*b.length-int64(MaxDelay) && b.add(s.slot, MetricID(id), t, s.value) == Delayed
			})
			b.waiting -= len(samples) - len(open.samples[id])
		}
	}
}
