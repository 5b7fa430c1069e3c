package detect

import "github.com/quorvet/quorvet/internal/collector/profile"

// meaning returns what the config, the profiles and the guesses say of a metric.
func (d *Detector) meaning(name string) profile.Meaning { return d.config.Of(name, d.ofLabels[name]) }

// NoteLabels says that so many bytes at the end of a metric's name come from labels.
func (d *Detector) NoteLabels(name string, bytes int) {
	if bytes <= d.ofLabels[name] || len(d.ofLabels) >= mostLabelled && !d.knows(name) {
		return
	}
	old, now := d.meaning(name), d.config.Of(name, bytes)
	if d.ofLabels[name] = bytes; old.Stem == now.Stem && old.Profile == now.Profile {
		return
	}
	for id, old := range d.ranks(name) { // It was saved by a release that did not know, or was inherited.
		d.beforeChange()
		m := d.newRanked(name, old.rank)
		m.series, m.tails, m.scaled = old.series, old.tails, old.scaled
		m.takeRole()
		m.advance()
		d.metrics[id] = m
	}
}

// mostLabelled bounds the names that NoteLabels remembers before they are tested.
const mostLabelled = 1 << 14

func (d *Detector) knows(name string) bool { _, known := d.ids[name]; return known }
