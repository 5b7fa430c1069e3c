package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A state that is sent on change never stops, so its own samples cannot show whether a series under other labels
// replaces it or runs beside it. Its line's polled metrics can: it is replaced once one of them has had the same change of labels.

// reviewReplaced follows each window, for such a state that has siblings.
func (d *Detector) reviewReplaced(r ref, siblings []ref) {
	m, o := d.bound(r)
	heir := slices.IndexFunc(siblings, func(other ref) bool {
		its := &m.bindings[other.slot]
		return other != r && its.Source.Part == o.Source.Part && slices.ContainsFunc(d.index[o.Line].refs, func(polled ref) bool {
			_, witness := d.bound(polled)
			return polled.metric != r.metric && witness.Source.Relabelled(o.Source.Rest, its.Source.Rest)
		})
	})
	if heir < 0 && o.rare().Replaced && d.staysReplaced(r, siblings) {
		return
	}
	o.editRare().Rivalled = heir < 0 && d.rivalled(r, siblings)
	if (heir >= 0) == o.rare().Replaced {
		return
	}
	if o.editRare().Replaced = heir >= 0; heir < 0 {
		return
	}
	s, next := m.at(r.slot), m.at(siblings[heir].slot)
	if s.Reach >= justReached { // So a link that is down under its new labels is no unused port.
		next.Reach = reached
	}
	s.forget()
	s.Retired = true
}

// staysReplaced is for when the polled metrics have gone on to yet other labels. The state is not revived until it is sent again, or they return to its own.
func (d *Detector) staysReplaced(r ref, siblings []ref) bool {
	m, o := d.bound(r)
	return slices.ContainsFunc(siblings, func(other ref) bool {
		its := &m.bindings[other.slot].Source
		follows := other != r && its.Part == o.Source.Part && its.Newest.Time >= o.Source.Newest.Time
		return follows && !slices.ContainsFunc(d.index[o.Line].refs, func(polled ref) bool {
			theirs, witness := d.bound(polled)
			return !theirs.config.OnChange && stream.SameChange(witness.Source.Rest, its.Rest, o.Source.Rest, its.Rest)
		})
	})
}

// rivalled reports whether the series under a link's declared labels have come one after another, and the last contradicts this one.
// It may be another port, or this link after changes of labels that nothing else has had. So a last one that has only been down
// may be unused or a fault, and one that is up while this one is down may be a backup or a repair.
func (d *Detector) rivalled(r ref, siblings []ref) bool {
	m, o := d.bound(r)
	alike := make([]ref, 0, 8)
	for _, other := range siblings {
		if m.bindings[other.slot].Source.Part == o.Source.Part {
			alike = append(alike, other)
		}
	}
	slices.SortFunc(alike, func(a, b ref) int { return cmp.Compare(m.bindings[a.slot].Began, m.bindings[b.slot].Began) })
	began := m.bindings[alike[0].slot].Began
	for i, other := range alike[1:] {
		old, next := &m.bindings[alike[i].slot], &m.bindings[other.slot]
		if min(next.Began-began, next.Source.Newest.Time-old.Source.Newest.Time) <= d.buffer.length || next.Began <= old.Source.Newest.Time {
			return false
		}
	}
	last := alike[len(alike)-1]
	its := &m.bindings[last.slot]
	accepted := its.rare().Settled >= min(its.Began, its.Source.Newest.Time)
	if last == r || accepted || !o.onChange(m) {
		return false
	}
	if m.role == linkState && m.failure(o.Source.Newest.Value) > 0 {
		return m.failure(its.Source.Newest.Value) == 0
	}
	return m.at(last.slot).Reach == unreached
}
