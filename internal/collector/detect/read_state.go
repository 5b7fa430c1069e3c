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
	id, known := d.ids[st.Metric]
	if !known {
		return d.decodeWord(st, d.meaning(st.Metric), word)
	}
	m, generation := d.metrics[id], d.generation
	if code, found := m.vocabulary.find(word); found {
		return code, true
	}
	m.noteWord(word)
	code, isState = d.decodeWord(st, m.config, word)
	if redefined := d.generation != generation; isState && !redefined {
		m.vocabulary.add(word, code)
	}
	return code, isState
}

func (d *Detector) decodeWord(st *Stream, meaning profile.Meaning, word string) (code float64, isState bool) {
	if meaning.Measures != profile.Code && meaning.Measures != profile.State && meaning.Measures != profile.Cause {
		st.oddities().wordless = true
	}
	return d.codeOf(st.Metric, meaning, word)
}

// A vocabulary has the codes of a state's last few distinct words. Nearly all samples repeat one, and to work a code out takes longer than to test it.
type vocabulary struct {
	words [8]string
	codes [8]float64
	added int
}

func (v *vocabulary) find(word string) (code float64, found bool) {
	if i := slices.Index(v.words[:min(v.added, len(v.words))], word); i >= 0 {
		return v.codes[i], true
	}
	return 0, false
}

func (v *vocabulary) add(word string, code float64) {
	oldest := v.added % len(v.words)
	v.words[oldest], v.codes[oldest] = strings.Clone(word), code
	v.added++
}

// noteWord takes a state's text, which may also be a number.
func (m *metric) noteWord(text string) {
	m.worded = m.worded || strings.ContainsFunc(text, unicode.IsLetter)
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

// codeGivesCause reports whether a value of a state whose healthy code is not known says why its line is down.
// That does not make the state a link's, as a healthy word does, since every word that is not known would then be a fault.
func (m *metric) codeGivesCause(value float64) bool {
	return m.status && m.config.CauseOf(value, m.worded) != ""
}

// A stateLabel is the state that a stream's label gives.
type stateLabel struct {
	code    float64
	healthy bool
	unknown bool // it says that the device could not tell
}

func newStateLabel(m *metric, word string) *stateLabel {
	m.noteWord(word)
	code, _ := m.config.CodeOf(word)
	return &stateLabel{code, m.role == linkState && m.failure(code) == 0, m.failedQuery(code)}
}

// read returns the code that a sample under the label stands for, if it stands for any.
func (l *stateLabel) read(m *metric, o *binding, s stream.Sample) (code float64, counts bool) {
	if l.unknown && !m.config.OnChange { // A change may be lost, so there the 0 must count.
		o.editRare().Form.NoteUnknown()
	}
	switch zero := s.Value == 0; {
	case zero && l.healthy && o.editRare().Form.OnlyOnesTell():
		return profile.Unhealthy, false
	case zero && l.healthy: // Another word may be healthy too, and then the one that is 1 tells.
		return profile.Unhealthy, len(m.config.Healthy) == 1 && o.editRare().Form.Counts(s.Time, o.Source.Newest.Time, false)
	case zero || s.Value == 1:
		return l.code, o.editRare().Form.Counts(s.Time, o.Source.Newest.Time, zero) && !l.unknown
	}
	return s.Value, true
}

// saysUnknown reports whether a sample that has been read, and does not count, says that its device could not tell its state.
func (st *Stream) saysUnknown(m *metric, code float64) bool {
	if st.InLabel() {
		return st.odd.state.unknown
	}
	return m.failedQuery(code)
}

// carriedStates returns a stream for each of another's labels that is a state, as in ifInErrors{ifOperStatus="down"}.
func (d *Detector) carriedStates(st *Stream) (carried []Stream) {
	for name, value := range st.Labels.All() {
		m := d.stateMeaning(name)
		if m == nil || m.Measures != profile.State || d.meaning(st.Metric).GivesState(name, value) {
			continue
		}
		if _, known := m.CodeOf(value); known || m.Declared() {
			carried = append(carried, Stream{Metric: name, Labels: st.Labels})
		}
	}
	return carried
}

// stateMeaning returns that of a label's or a metric's name if it is a state, and otherwise nil.
func (d *Detector) stateMeaning(name string) *profile.Meaning {
	m, cached := d.labelMeanings[name]
	if !cached && len(d.labelMeanings) < mostLabelled {
		if meaning := d.meaning(name); (meaning.Measures == profile.State || meaning.OnChange) && !meaning.Ignore {
			m = &meaning
		}
		d.labelMeanings[name] = m
	}
	return m
}
