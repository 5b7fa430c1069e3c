package detect

import (
	"strings"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A spelling is a metric's name, and how many bytes at its end come from labels.
type spelling struct {
	name     string
	ofLabels int
}

// These bound the meanings that are remembered, and their names.
const mostMeanings, longestRemembered = 1024, 256

// meaning returns what the config, the profiles and the guesses say of a metric. To work that out takes dozens of regular expressions,
// and it is asked for each anchor of each line, so it is remembered.
func (d *Detector) meaning(name string) profile.Meaning {
	key := spelling{name, d.ofLabels[name]}
	if m := d.meanings[key]; m != nil {
		return *m
	}
	if d.meanings == nil || len(d.meanings) == mostMeanings {
		d.meanings = map[spelling]*profile.Meaning{}
	}
	key.name = strings.Clone(name) // It may be part of a large request.
	m := d.config.Of(key.name, key.ofLabels)
	if len(name) <= longestRemembered {
		d.meanings[key] = &m
	}
	return m
}

// NoteLabels says that so many bytes at the end of a metric's name come from labels.
func (d *Detector) NoteLabels(name string, bytes int) {
	if bytes <= d.ofLabels[name] || len(d.ofLabels) >= mostLabelled && !d.knows(name) {
		return
	}
	old, now := d.meaning(name), d.config.Of(name, bytes)
	d.ofLabels[name] = bytes
	if id, known := d.ids[name]; known && (old.Stem != now.Stem || old.Profile != now.Profile) { // It was saved by a release that did not know.
		d.redefine(id, false)
	}
}

// mostLabelled bounds the names that are remembered before they are tested.
const mostLabelled = 1 << 14

func (d *Detector) knows(name string) bool { _, known := d.ids[name]; return known }

// revise is for when a sample settles what a metric's name left open: see [profile.Meaning.Revised].
func (d *Detector) revise(id MetricID) *metric {
	if !d.metrics[id].revised {
		d.redefine(id, true)
	}
	return d.metrics[id]
}

// redefine gives a metric its present meaning. It keeps what its series have learnt.
func (d *Detector) redefine(id MetricID, revised bool) {
	d.beforeChange()
	m := d.metrics[id]
	m.series.wakeAll()
	fresh := d.defineMetric(m.name, revised)
	fresh.series, fresh.bindings, fresh.several, fresh.tails, fresh.scaled = m.series, m.bindings, m.several, m.tails, m.scaled
	fresh.worded, fresh.shelf, fresh.undo = m.worded, m.shelf, m.undo
	*m = *fresh
	m.takeRole()
	m.advance()
	d.generation++
}

// noteScale takes a sample. No ratio is over 1, so a loss that is must be a percentage: exporters use the same names for both.
func (d *Detector) noteScale(id MetricID, v float64) {
	if m := d.metrics[id]; v > 1 && m.openScale && v <= 100 {
		d.revise(id)
	}
}
