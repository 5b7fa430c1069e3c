package detect

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A sample that could not be tested may have shown a fault. So it leaves a mark, and a line with a mark is not called healthy.
// The mark goes when a sample of the same stream is tested, or once the stream has missed two polls and counts as stopped.
type mark struct {
	Metric string
	Labels stream.Labels
	Why    Outcome
	Until  int64
}

// untilAccepted is for a state that found no room. It misses no polls, so its mark stays until it is tested or ignored, or its line is accepted.
const untilAccepted = math.MaxInt64

// mostMarks bounds those of a line. Any further streams share the last, which then goes only with time.
const mostMarks = 32

// sharedMark stands for the labels of those streams. No stream has them.
const sharedMark stream.Labels = "..."

var whyDropped = map[Outcome]string{
	Delayed: "its last poll came far later than its pace, so the reading may be old: check whether its poller or device is overloaded",
	Late:    "its samples come too late to be tested: check its poller's clock and backlog, or state its max_age",
	Early:   "its samples are dated in the future: check its poller's clock and precision",
	Invalid: "its samples are malformed, or too large to be readings",
	Full:    "there was no room for its samples",
	Doubled: whyDoubled,
	Crowded: "the line has more metrics or series than can be tested: ignore some, or drop them and accept the line",
}

// noteOutcome sets or clears the mark of a stream, given what became of its sample.
func (d *Detector) noteOutcome(line int, st *Stream, one stream.Sample, result Outcome) {
	switch at := one.Time; result {
	case Taken, Delayed:
		d.notePoll(line, st, at)
	case Standby, Untrusted:
		d.unmark(line, st)
	case Crowded:
		until := d.missedBy(st, at, 0)
		if d.givesOnChange(st.Metric, st.Labels) && !d.repeatsSibling(line, st, one.Value) {
			until = untilAccepted
		}
		d.mark(line, st, result, until)
	case Late, Early, Invalid, Full:
		m, o := d.bound(st.ref)
		replica, superseded := !o.fedBy(st) && st.id.Rest == o.Source.Rest, o.fedBy(st) && at <= o.Source.Newest.Time
		repeated := st.oddities().dropped == one
		st.odd.dropped = one
		switch until := d.missedBy(st, at, m.series.interval(st.ref.slot)); {
		case superseded && o.onChange(m):
		case result == Late && repeated && m.errors() && m.config.Kind == Counter: // It has the time of its last change, and has counted nothing since.
		case replica || superseded: // It matters only if the series gets no others.
			o.editRare().untestedUntil = max(o.rare().untestedUntil, until)
			d.forecast.void(line)
		default:
			d.mark(line, st, result, until)
		}
	case Ignored, Doubled:
	}
}

// repeatsSibling reports whether a state with no room only says what its port has said under other labels, as after a rename.
func (d *Detector) repeatsSibling(line int, st *Stream, value float64) bool {
	id, known := d.ids[st.Metric]
	return known && st.identified && slices.ContainsFunc(d.group(line, id, st.id.Part), func(r ref) bool {
		m, o := d.bound(r)
		return m.role == linkState && m.failure(value) == 0 && o.Source.Newest.Value == value
	})
}

// missedBy takes a stream's dropped sample, and returns when two more will be overdue. Its series is polled at some interval, or 0.
func (d *Detector) missedBy(st *Stream, at int64, interval float32) int64 {
	odd, now := st.oddities(), at
	if d.buffer.closed != unopened {
		now = (d.buffer.closed + 1 + d.buffer.behind) * d.buffer.length
	}
	gap := int64(min(interval, float32(longestPeriod)))
	if odd.droppedAt != 0 {
		gap = max(gap, min(now-odd.droppedAt, int64(longestGuess)))
	}
	odd.droppedAt = now
	return now + 2*max(gap, d.buffer.length)
}

// noteSkipped takes a sample that its feed passed over, and has read only since. It leaves a mark if it would still be its series' news.
func (d *Detector) noteSkipped(line int, st *Stream, at int64, s Sample) {
	id, known := d.ids[st.Metric]
	if st.generation != d.generation {
		if st.ref.metric = int32(id); !known || d.metrics[id].config.Ignore || !d.identify(line, st) || !d.match(st, d.group(line, id, st.id.Part)) {
			return
		}
		st.generation, st.refusal = d.generation, Taken
	}
	if st.refusal != Taken {
		return
	}
	if s.Word == "" && !s.held {
		d.noteUntested(st, stream.Sample{Time: at, Value: s.Value})
	}
	if _, own, o := d.view(st.ref); at > o.Source.Newest.Time && o.fedBy(st) {
		d.mark(line, st, Late, at+2*int64(min(own.Reader.Interval, float32(longestPeriod))))
	}
}

// noteUntested takes a poll that is too old to test. If it is the last that is known, and found its link down, no repair has been seen.
// So until the series is polled again, an old state that is read later must not pass the line.
func (d *Detector) noteUntested(st *Stream, one stream.Sample) {
	m, o := d.bound(st.ref)
	if m.role != noRole && !st.InLabel() && one.Time > o.Source.Newest.Time && m.showsDown(one.Value) {
		o.editRare().untestedUntil = max(o.rare().untestedUntil, d.present()+int64(longestGuess))
		d.forecast.void(int(o.Line))
	}
}

func (st *Stream) left(k mark) bool { return k.Metric == st.Metric && k.Labels == st.Labels }

func (d *Detector) mark(line int, st *Stream, why Outcome, until int64) {
	marks := d.marks[d.lines[line]]
	switch i := slices.IndexFunc(marks, st.left); {
	case i >= 0:
		marks[i].Why, marks[i].Until = why, max(marks[i].Until, until)
	case len(marks) < mostMarks:
		d.marks[d.lines[line]] = append(marks, mark{st.Metric, st.Labels, why, until})
	default:
		marks[mostMarks-1] = mark{st.Metric, sharedMark, why, max(marks[mostMarks-1].Until, until)}
	}
	d.forecast.void(line)
}

func (d *Detector) unmark(line int, st *Stream) {
	if len(d.marks) == 0 {
		return
	}
	marks := d.marks[d.lines[line]]
	if i := slices.IndexFunc(marks, st.left); i >= 0 {
		d.marks[d.lines[line]] = slices.Delete(marks, i, i+1)
		d.forecast.void(line)
	}
}

// unmarkSource is for a series that gets another source. The last will send no sample that could clear its mark.
func (d *Detector) unmarkSource(r ref) {
	m, o := d.bound(r)
	name := d.lines[o.Line]
	if len(d.marks[name]) == 0 {
		return
	}
	d.marks[name] = slices.DeleteFunc(d.marks[name], func(k mark) bool {
		id := stream.Identify(k.Labels, false, d.config, m.config)
		return k.Metric == m.name && id.Part == o.Source.Part && id.Rest == o.Source.Rest
	})
	d.forecast.void(int(o.Line))
}

// acceptMarks removes those of a line that time would not.
func (d *Detector) acceptMarks(line int) {
	name := d.lines[line]
	if marks := d.marks[name]; marks != nil {
		d.marks[name] = slices.DeleteFunc(marks, func(k mark) bool { return k.Until == untilAccepted })
	}
}

// markOf returns one that a line has in a window with some end, or nil.
func (d *Detector) markOf(line int, end int64) *mark {
	marks := d.marks[d.lines[line]]
	if i := slices.IndexFunc(marks, func(k mark) bool { return end <= k.Until }); i >= 0 {
		return &marks[i]
	}
	return nil
}

// removeMarks removes those for which a function holds.
func (d *Detector) removeMarks(void func(mark) bool) {
	for line, marks := range d.marks {
		if d.marks[line] = slices.DeleteFunc(marks, void); len(d.marks[line]) == 0 {
			delete(d.marks, line)
		}
	}
}
