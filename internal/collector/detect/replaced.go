package detect

import "slices"

// A state that is sent on change never stops, so its own samples cannot show whether a series under other labels
// replaces it or runs beside it. Its line's polled metrics can: it is replaced while one of them has had the same change of labels.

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

// rivalled reports whether a link that was alone under its declared labels has since been joined by one that has only been down.
// That may be an unused port, or this link after a change of labels that nothing else has had.
func (d *Detector) rivalled(r ref, siblings []ref) (rivalled bool) {
	m, o := d.bound(r)
	alike := 0
	for _, other := range siblings {
		if its := &m.bindings[other.slot]; other != r && its.Source.Part == o.Source.Part {
			later := min(its.Began-o.Began, its.Source.Newest.Time-o.Source.Newest.Time) > d.buffer.length && its.Began > o.Source.Newest.Time
			accepted := its.rare().Settled >= its.Source.Newest.Time
			alike, rivalled = alike+1, later && !accepted && m.at(other.slot).Reach == unreached
		}
	}
	return rivalled && alike == 1 && o.onChange(m)
}
