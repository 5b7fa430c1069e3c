package detect

import "github.com/quorvet/quorvet/internal/collector/stream"

// A relay holds the last values of each stream, and a collector compares its states with them whenever it may have missed a change.
// Most are those that it has. They only confirm their states: they are no sign of life, and take no series over.

// RecheckStates makes a line's states unknown until Recall confirms them.
// One that proved to be polled, and has stopped, is left alone. Its silence speaks for it, and its relay may have dropped it.
func (d *Detector) RecheckStates(line int) {
	for _, r := range d.index[line].refs {
		if m, o := d.bound(r); m.config.OnChange && !o.stoppedBy(d.present()) {
			o.editRare().Unknown, o.editRare().held = true, notHeld
		}
	}
	d.forecast.void(line)
}

// Recall is Take for a value that a relay has held. The newest of a stream must be Stale, and any other ReadBack.
func (d *Detector) Recall(line int, st *Stream, s Sample, replaced bool) Outcome {
	s.held = true
	result := d.Take(line, st, s)
	d.noteHeld(st, replaced)
	if replaced && st.generation == d.generation && st.refusal == Taken {
		d.bequeathAtOnce(st.ref)
	}
	return result
}

// A holding is what a relay has last said of a state's streams.
type holding uint8

const (
	notHeld holding = iota
	heldReplaced
	// heldCurrent says that one of them is not replaced. Others may be, as those of an earlier poller.
	heldCurrent
)

func (d *Detector) noteHeld(st *Stream, replaced bool) {
	if st.generation != d.generation || st.refusal != Taken {
		return
	}
	if _, o := d.bound(st.ref); !replaced {
		o.editRare().held = heldCurrent
	} else if o.rare().held == notHeld {
		o.editRare().held = heldReplaced
	}
}

// isNews reports whether a held value must be tested at once. That a link is up can wait until its line is heard from, unless it was down.
func (d *Detector) isNews(r ref, one stream.Sample) bool {
	m, o := d.bound(r)
	last := o.Source.Newest
	if last.Time == 0 {
		return m.role != linkState || m.failure(one.Value) > 0
	}
	return one.Time >= last.Time && one.Value != last.Value
}

// recalls reports whether a held value of a stream that is not the series' source speaks for the series as it is.
func (o *binding) recalls(m *metric, st *Stream, one stream.Sample) bool {
	replica := st.id.Rest == o.Source.Rest
	return one.Time <= o.Source.Newest.Time || replica && o.onChange(m)
}
