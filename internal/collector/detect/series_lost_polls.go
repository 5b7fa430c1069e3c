package detect

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A crash loses the polls since the last save, but no change of a state. If a link died in that time, and polls under other labels
// are there at the restart, they may be a backup's that ran beside it. They then prove nothing: see series_replaced.go.

// lostPolls is the time from a line's last saved poll to the restart.
type lostPolls struct{ after, until int64 }

func (m *metric) isDown(word stream.Sample) bool {
	return m.role == linkState && m.failure(word.Value) > 0
}

// noteUnsavedDeath follows a change that has been restored, with the state's sample before it.
func (d *Detector) noteUnsavedDeath(r ref, before stream.Sample) {
	m, o := d.bound(r)
	wasUp := before.Time != 0 && !m.isDown(before) && !o.rare().Replaced
	if !wasUp || !m.isDown(o.Source.Newest) {
		return
	}
	lost := &lostPolls{until: d.present()}
	for _, other := range d.index[o.Line].refs {
		if polled, its := d.bound(other); showsLabels(&polled.config) {
			lost.after = max(lost.after, its.Source.Newest.Time)
		}
	}
	o.editRare().diedUnsaved = lost
}

// noteFaultGoesOn takes a state's word. If that is down, it may be such a link's under new labels, and is no backup's that has taken over.
func (d *Detector) noteFaultGoesOn(r ref, word stream.Sample) {
	m, o := d.bound(r)
	if !o.sibling || !m.isDown(word) {
		return
	}
	siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
	for _, other := range siblings {
		if its := &m.bindings[other.slot]; other != r && its.Rare != nil && its.Source.Part == o.Source.Part {
			its.Rare.diedUnsaved = nil
		}
	}
}

// forgetLostPolls comes before a state's review. A modem whose polls begin only later has replaced it all the same.
func (d *Detector) forgetLostPolls(r ref) {
	m, o := d.bound(r)
	lost := o.rare().diedUnsaved
	if lost == nil || !m.isDown(o.Source.Newest) {
		return
	}
	intervals := map[string]int64{} // by polled metric
	for _, other := range d.index[o.Line].refs {
		if its := d.metrics[other.metric]; showsLabels(&its.config) {
			intervals[its.name] = max(intervals[its.name], d.buffer.length, int64(its.series.interval(other.slot)))
		}
	}
	beganMeanwhile := func(h stream.History) bool {
		return slices.ContainsFunc(h.Spells, func(s stream.Spell) bool {
			slack := 2 * max(intervals[h.Metric], s.Step) // A backup may be polled more seldom than the link that died.
			return s.First < s.Last && lost.after-slack < s.First && s.First <= lost.until+slack
		})
	}
	if !slices.ContainsFunc(d.evidence(r).Polls, beganMeanwhile) {
		return
	}
	for _, metric := range slices.Sorted(maps.Keys(intervals)) {
		if past := d.openHistory(int(o.Line), metric); past != nil {
			past.Forget(lost.after)
		}
	}
	o.Rare.diedUnsaved = nil
	d.dropEvidence()
}
