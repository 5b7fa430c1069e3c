package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A state that is sent on change never stops, so its own samples cannot show whether a series under other labels
// replaces it or runs beside it. Its line's polled metrics can: it is replaced once one of them has had the same change of labels.
// A collector that reads old states back has not seen that change. For those alone it goes by the labels that are polled now, as a relay does.

// lastWord is how far apart the words of one event may come: an old modem's last and a new one's first, or the states that begin a subscription.
const lastWord = int64(5 * time.Second)

// reviewReplaced follows each window, for such a state that has siblings.
func (d *Detector) reviewReplaced(r ref, siblings []ref) {
	m, o := d.bound(r)
	heir := slices.IndexFunc(siblings, func(other ref) bool {
		its := &m.bindings[other.slot]
		return other != r && its.Source.Part == o.Source.Part && (d.sawRelabelling(r, its) || d.seemsReplaced(r, its))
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
	reach := s.Reach
	s.forget()
	if s.Retired = true; o.rare().OnlyReadBack { // It may be another link after all, and must alert if it is sent as down again.
		s.Reach = reach
	}
}

// awaitsReview reports whether a state was read back in the window with some start, and is about to be found replaced or rivalled.
// To test it first would raise an alert for a fault that may have ended long ago.
func (d *Detector) awaitsReview(r ref, start int64) bool {
	m, o := d.bound(r)
	if !o.sibling || o.Source.Newest.Time >= start {
		return false
	}
	if _, s, _ := d.view(r); s.Reader.LastTime != 0 {
		return false
	}
	siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
	return d.rivalled(r, siblings) || slices.ContainsFunc(siblings, func(other ref) bool {
		its := &m.bindings[other.slot]
		return other != r && its.Source.Part == o.Source.Part && d.seemsReplaced(r, its)
	})
}

// sawRelabelling reports whether another metric of a state's line has gone from its labels to a sibling's.
func (d *Detector) sawRelabelling(r ref, sibling *binding) bool {
	_, o := d.bound(r)
	return slices.ContainsFunc(d.index[o.Line].refs, func(polled ref) bool {
		_, witness := d.bound(polled)
		return polled.metric != r.metric && witness.Source.Relabelled(o.Source.Rest, sibling.Source.Rest)
	})
}

// seemsReplaced reports whether a failed state that was read back has a successor: a sibling that began well after it, and about
// when it ended or later. Had the two run side by side, they would be two links, and one that is down may well have no counters.
// A state that is up is never guessed to be replaced. It does no harm, and must alert if it fails.
func (d *Detector) seemsReplaced(r ref, sibling *binding) bool {
	m, o := d.bound(r)
	isUp := m.role == linkState && m.failure(o.Source.Newest.Value) == 0
	follows := sibling.earliest() > o.earliest()+lastWord && sibling.earliest() >= o.Source.Newest.Time-lastWord
	return !isUp && follows && d.pollsOnlySibling(r, sibling)
}

// mayBeReplaced reports whether a sibling that could be the successor of a state that was read back contradicts it.
func (d *Detector) mayBeReplaced(r, sibling ref) bool {
	m, o := d.bound(r)
	its := &m.bindings[sibling.slot]
	follows := sibling != r && its.Source.Part == o.Source.Part && its.earliest() >= o.Source.Newest.Time
	return follows && d.pollsOnlySibling(r, its) && d.contradicts(r, sibling)
}

// earliest returns the time of a state's oldest known sample. One that is old when it comes begins in the window that is open then.
func (o *binding) earliest() int64 { return min(o.Began, o.Source.Newest.Time) }

// pollsOnlySibling reports whether a state was read back, and its line is polled under a sibling's labels alone.
func (d *Detector) pollsOnlySibling(r ref, sibling *binding) bool {
	m, o := d.bound(r)
	if !o.rare().OnlyReadBack || !o.onChange(m) {
		return false
	}
	from, to := o.Source.Rest, sibling.Source.Rest
	for name := range (from + "," + to).All() {
		old, now := from.Get(name), to.Get(name)
		if old != now && (!d.polledWith(r, name, now) || d.polledWith(r, name, old)) {
			return false
		}
	}
	return from != to
}

// noteReadBack takes a state's sample that is newer than its last. What a collector has watched itself leaves it nothing to guess:
// a state that is sent is in use, and a sibling that begins now replaces it only if the polls are seen to change too.
func (d *Detector) noteReadBack(r ref, first bool, freshness stream.Freshness) {
	m, o := d.bound(r)
	if freshness != stream.Fresh {
		o.editRare().OnlyReadBack = o.rare().OnlyReadBack || first
		return
	}
	o.editRare().OnlyReadBack, o.editRare().Replaced = false, false
	if !first || !o.sibling {
		return
	}
	siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
	for _, other := range siblings {
		if its := &m.bindings[other.slot]; its.Source.Part == o.Source.Part && !its.rare().Replaced {
			its.editRare().OnlyReadBack = false
		}
	}
}

// polledWith reports whether some polled metric of a state's line has a label with some value.
func (d *Detector) polledWith(r ref, name, value string) bool {
	_, o := d.bound(r)
	return slices.ContainsFunc(d.index[o.Line].refs, func(polled ref) bool {
		m, s, witness := d.view(polled)
		isPolled := polled.metric != r.metric && witness.Claimed && !witness.onChange(m) && !s.Retired
		return isPolled && cmp.Or(witness.Source.Rest.Get(name), witness.Source.Part.Get(name)) == value
	})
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
	if slices.ContainsFunc(siblings, func(other ref) bool { return d.mayBeReplaced(r, other) }) {
		return true
	}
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
	return last != r && d.contradicts(r, last)
}

// contradicts reports whether a later sibling says otherwise than a state does, and that has not been accepted.
func (d *Detector) contradicts(r, last ref) bool {
	m, o := d.bound(r)
	its := &m.bindings[last.slot]
	if accepted := its.rare().Settled >= its.earliest(); accepted || !o.onChange(m) {
		return false
	}
	if m.role == linkState && m.failure(o.Source.Newest.Value) > 0 {
		return m.failure(its.Source.Newest.Value) == 0
	}
	return m.at(last.slot).Reach == unreached
}
