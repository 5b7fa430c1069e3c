package detect

import (
	"slices"
	"strings"
	"unicode"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A state may come as a number, as a word, in a label of its own series, or in a label of other metrics' series.
// This file turns each into the state's code.

// readWord returns the code of a text field, if its metric is a state.
func (d *Detector) readWord(st *Stream, word string) (code float64, isState bool) {
	if st.odd != nil && st.odd.wordless {
		return 0, false
	}
	d.NoteLabels(st.Metric, st.OfLabels)
	var meaning profile.Meaning
	if id, known := d.ids[st.Metric]; known {
		meaning = d.metrics[id].config
		d.metrics[id].noteWord(word)
	} else {
		meaning = d.meaning(st.Metric)
	}
	if meaning.Measures != profile.Code && meaning.Measures != profile.State {
		st.oddities().wordless = true
	}
	return d.codeOf(st.Metric, meaning, word)
}

// noteWord takes a state's text, which may also be a number, or have one in brackets.
func (m *metric) noteWord(text string) {
	m.worded = m.worded || strings.ContainsFunc(text, unicode.IsLetter) && !strings.HasSuffix(text, ")")
}

// CodeOf returns the value that a word stands for in a metric, if that is a state.
func (d *Detector) CodeOf(metric, word string) (code float64, isState bool) {
	return d.readWord(&Stream{Metric: metric}, word)
}

func (d *Detector) codeOf(name string, meaning profile.Meaning, word string) (code float64, isState bool) {
	if meaning.Measures == profile.Code && profile.IsHealthyWord(word) {
		if id, tested := d.Metric(name); tested {
			meaning = d.revise(id).config
		}
	}
	code, _ = meaning.CodeOf(word)
	return code, meaning.TakesText(word)
}

// A stateLabel is the state that a stream's label gives.
type stateLabel struct {
	code    float64
	healthy bool
}

func newStateLabel(m *metric, word string) *stateLabel {
	m.noteWord(word)
	code, _ := m.config.CodeOf(word)
	return &stateLabel{code, m.role == linkState && m.failure(code) == 0}
}

// read returns the code that a sample under the label stands for, if it stands for any.
func (l *stateLabel) read(m *metric, o *binding, s stream.Sample) (code float64, counts bool) {
	switch zero := s.Value == 0; {
	case zero && l.healthy: // Another word may be healthy too, and then the one that is 1 tells.
		return profile.Unhealthy, len(m.config.Healthy) == 1 && o.editRare().Form.Counts(s.Time, o.Source.Newest.Time, false)
	case zero || s.Value == 1:
		return l.code, o.editRare().Form.Counts(s.Time, o.Source.Newest.Time, zero)
	}
	return s.Value, true
}

// carriedStates returns a stream for each of another's labels that is a state, as in ifInErrors{ifOperStatus="down"}.
func (d *Detector) carriedStates(st *Stream) (carried []Stream) {
	for name, value := range st.Labels.All() {
		m, cached := d.labelMeanings[name]
		if !cached && len(d.labelMeanings) < mostLabelled {
			if meaning := d.meaning(name); meaning.Measures == profile.State && !meaning.Ignore {
				m = &meaning
			}
			d.labelMeanings[name] = m
		}
		if m == nil || d.meaning(st.Metric).GivesState(name, value) {
			continue
		}
		if _, known := m.CodeOf(value); known || m.Declared() {
			carried = append(carried, Stream{Metric: name, Labels: st.Labels})
		}
	}
	return carried
}

// A state that may be sent only on change is polled after all once it has come pollRepeats times unchanged.
// It has then stopped if it misses stoppedPolls.
const pollRepeats, stoppedPolls = 8, 3

// onChange reports whether a series' streams may each send a change only once. None can then wait to take over.
func (o *binding) onChange(m *metric) bool {
	return m.config.OnChange && o.rare().Repeats < pollRepeats
}

// noteChange takes a sample of such a state, and returns the time at which it counts. A device stamps it with that of its last change.
func (d *Detector) noteChange(o *binding, s stream.Sample) (at int64) {
	last, own := o.Source.Newest, o.editRare()
	if s.Time < last.Time {
		return s.Time
	}
	if gap := s.Time - last.Time; gap > int64(longestGuess) {
		own.Repeats = 0
	} else if s.Value == last.Value && gap > 0 {
		own.Repeats, own.Gap = min(own.Repeats+1, pollRepeats), max(gap, own.Gap-own.Gap/8)
	}
	if open := (d.buffer.closed + 1) * d.buffer.length; d.buffer.closed != unopened && s.Time < open-int64(MaxDelay) {
		return open
	}
	return s.Time
}

// withHeldStates returns a batch's samples of a state that is sent on change. A series with none gets its last again,
// if its line's equipment was heard from. A probe does not show that, since another poller may send it.
func (d *Detector) withHeldStates(b *batch, id MetricID, samples []sample) []sample {
	heard := append(d.scratch.newest[:0], make([]uint32, len(d.lines))...)
	d.scratch.newest = heard
	for other, theirs := range b.samples {
		if m := d.metrics[other]; m.liveness != proves && m.quantity != delay {
			for _, s := range theirs {
				line := m.bindings[s.slot].Line
				heard[line] = max(heard[line], s.offset)
			}
		}
	}
	m, at := d.metrics[id], d.moment(b)
	sent := make([]bool, m.series.len())
	for _, s := range samples {
		sent[s.slot] = true
	}
	samples = slices.Clip(samples)
	for slot, s := range m.series.all {
		o, r := &m.bindings[slot], &s.Reader
		again := sample{uint32(slot), heard[o.Line], r.LastValue}
		if newest := o.Source.Newest; newest.Time != 0 && newest.Time <= r.LastTime { // A change may arrive after a repeat that is dated later.
			again.value = newest.Value
		}
		stopped := o.rare().Repeats == pollRepeats && at.timeOf(again)-o.Source.Newest.Time > stoppedPolls*o.rare().Gap
		if !sent[slot] && again.offset != 0 && r.LastTime != 0 && at.timeOf(again) > r.LastTime && !stopped {
			samples = append(samples, again)
		}
	}
	return samples
}
