package detect

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Releases up to 0.4.0 did not save which stream fed a series. They gave it a selector only if its line had several.
// Such a series goes to the stream that fits its selector. One with none goes only to a line's sole stream of that metric,
// so it waits for a poll to see how many come.

// A claim lists the streams that have come for such a series since some window was closed.
type claim struct {
	since   int64
	streams []*Stream
}

// matchUnclaimed finds the series with no source that a stream fits.
func (d *Detector) matchUnclaimed(line int, st *Stream) (found bool) {
	siblings, _ := d.siblings(line, MetricID(st.ref.metric))
	for _, r := range siblings {
		_, s, o := d.view(r)
		if !o.Claimed && st.Labels.Fit(s.Selector) && (s.Selector != "" || len(siblings) == 1 || st.Labels == "") {
			if st.ref, found = r, true; s.Selector != "" {
				break
			}
		}
	}
	return found
}

// retireUnclaimed is for a stream that has a series. If it fits one with no source too, the two were kept apart by a label that now names a poller.
func (d *Detector) retireUnclaimed(line int, st *Stream) {
	siblings, _ := d.siblings(line, MetricID(st.ref.metric))
	for _, r := range siblings {
		if _, s, o := d.view(r); !o.Claimed && s.Selector != "" && !s.Retired && st.Labels.Fit(s.Selector) {
			d.beforeChange()
			_, s, _ = d.at(r)
			s.forget()
			s.Retired = true
		}
	}
}

// claim takes a sample for a series with no source.
func (d *Detector) claim(st *Stream, one stream.Sample, arrived time.Duration) Outcome {
	if d.claims == nil {
		d.claims = map[ref]*claim{}
	}
	r := st.ref
	if d.claims[r] == nil {
		d.claims[r] = &claim{since: d.buffer.closed}
	}
	if c := d.claims[r]; !slices.Contains(c.streams, st) && len(c.streams) < MaxSiblings {
		c.streams = append(c.streams, st)
	}
	if _, s, _ := d.view(r); st.oddities().rival.Hold(one, arrived) > 1 || s.Selector != "" || st.Labels == "" {
		d.settle(r)
	}
	return Taken
}

// settleClaims is for the end of a window. A poll may straddle one close, but not two.
func (d *Detector) settleClaims() {
	for r, c := range d.claims {
		if d.buffer.closed >= c.since+2 {
			d.settle(r)
		}
	}
}

func (d *Detector) settle(r ref) {
	streams := d.claims[r].streams
	delete(d.claims, r)
	_, o := d.bound(r)
	line, id, first := int(o.Line), MetricID(r.metric), streams[0].id
	if slices.ContainsFunc(streams, func(st *Stream) bool { return st.id.Part != first.Part || st.id.Rest != first.Rest }) {
		d.open(line, id, first)
	} else {
		o.Claimed, o.Source.Identity = true, first
		d.rename(line, id, first.Part)
	}
	d.generation++
	for _, st := range streams {
		if d.locate(line, st) != Taken {
			continue
		}
		if _, o := d.bound(st.ref); o.Claimed && o.fedBy(st) {
			d.release(st)
		}
	}
}
