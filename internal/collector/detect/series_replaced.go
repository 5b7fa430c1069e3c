package detect

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Package stream has the rule for when a state that is sent on change goes on under other labels. This file applies it.
// A collector that was not there learns of the polls from Kafka's past, or from its relay.
// The labels that are polled now prove nothing by themselves, since a dead link may never have had counters. They only make the line blind.

const lastWord = int64(stream.LastWord)

// reviewReplaced follows each window, for each such state that has siblings. A line's are all reviewed with its first, since they share their evidence.
func (d *Detector) reviewReplaced(r ref, siblings []ref) {
	if r != siblings[0] {
		return
	}
	d.dropEvidence()
	for _, state := range siblings {
		d.reviewState(state, siblings)
	}
}

func (d *Detector) reviewState(r ref, siblings []ref) {
	m, o := d.bound(r)
	if hidesNothing := m.role == linkState && m.failure(o.Source.Newest.Value) == 0; o.rare().Replaced && hidesNothing {
		return
	}
	if o.rare().revived {
		o.editRare().revived = false
		d.rename(int(o.Line), MetricID(r.metric), o.Source.Part)
	}
	d.forgetLostPolls(r)
	replaced := len(d.heirs(r, siblings)) > 0
	o.editRare().Rivalled = !replaced && d.rivalled(r, siblings)
	if replaced == o.rare().Replaced {
		return
	}
	o.editRare().Replaced = replaced
	d.rename(int(o.Line), MetricID(r.metric), o.Source.Part)
	if !replaced {
		m.reinstate(r.slot)
		return
	}
	d.retireReplaced(r, siblings)
}

func (d *Detector) retireReplaced(r ref, siblings []ref) {
	m, o := d.bound(r)
	d.noteWorked(r, o.Source.Newest) // One that was read back has not been tested.
	s := m.at(r.slot)
	reach := s.Reach
	s.forget()
	s.Retired, s.Reach = true, reach // It must alert if it is sent as down again.
	if reach >= justReached {
		d.bequeathReach(r, siblings)
	}
}

// reinstate is for a state that turns out not to be replaced. It has lost its verdict, so its line is blind until it has been tested again.
func (m *metric) reinstate(slot int32) {
	s, o := m.at(slot), &m.bindings[slot]
	s.Retired = false
	if !m.isDown(o.Source.Newest) {
		return
	}
	s.Until = min(s.Until, s.Reader.LastTime)
	if o.rare().Heir != "" { // It gave its fault to a sibling, and with that the knowledge that its link has worked.
		s.Reach = reached
	}
}

// MayBeRelabelling reports whether a line's state has a new sibling, and its polls have yet to show whether that replaces it.
// The two have names meanwhile that no later collector would give them, so the cluster must not remember those.
func (d *Detector) MayBeRelabelling(line int) bool {
	const showsWithin = 4 // polls
	d.Learn()
	var began, latest int64
	for _, r := range d.index[line].refs {
		m, o := d.bound(r)
		if o.sibling && o.onChange(m) && o.Source.Rest != "" && !o.rare().Replaced {
			began = max(began, o.Began)
		}
		latest = max(latest, m.series.lastTime(int(r.slot)))
	}
	return began != 0 && slices.ContainsFunc(d.index[line].refs, func(r ref) bool {
		m, o := d.bound(r)
		awaited := float32(latest-began) <= showsWithin*m.series.interval(r.slot)+float32(d.buffer.length)
		return !o.onChange(m) && m.series.lastTime(int(r.slot)) < began && awaited
	})
}

func (d *Detector) isReplaced(r ref) bool {
	_, o := d.bound(r)
	return o.rare().Replaced
}

// bequeathReach says that a link has worked to all that go on from it, so that one which is down under its latest labels is no unused port.
func (d *Detector) bequeathReach(r ref, siblings []ref) {
	_, o := d.bound(r)
	for heirs, done := []ref{r}, 0; done < len(heirs); done++ {
		for _, other := range d.heirs(heirs[done], siblings) {
			if !slices.Contains(heirs, other) {
				heirs = append(heirs, other)
				_, heir, _ := d.at(other)
				heir.inheritReach()
				d.verdicts.wake(o.Line)
			}
		}
	}
}

// bequeathAtOnce is for a series that has just taken new labels, or been called replaced. The review comes after this window's verdict,
// which must not overlook a link that is down. A line's other ports have series of their own.
func (d *Detector) bequeathAtOnce(changed ref) {
	_, its := d.bound(changed)
	d.dropEvidence()
	for _, r := range d.index[its.Line].refs {
		m, o := d.bound(r)
		samePort := o.Source.Part == its.Source.Part || o.Source.Part == "" || its.Source.Part == ""
		if !o.sibling || !o.onChange(m) || o.rare().Replaced || o.Source.Newest.Time == 0 || !samePort {
			continue
		}
		if _, s, _ := d.view(r); s.Reader.LastTime == 0 {
			d.noteWorked(r, o.Source.Newest)
		}
		siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
		isDown := func(other ref) bool {
			heir := &m.bindings[other.slot].Source
			return other != r && heir.Part == o.Source.Part && m.role == linkState && m.failure(heir.Newest.Value) > 0
		}
		if _, s, _ := d.view(r); s.Reach >= justReached && slices.ContainsFunc(siblings, isDown) {
			d.bequeathReach(r, siblings)
		}
	}
}

// inheritReach is for a link that turns out to have worked. A verdict that it got as an unused port no longer stands.
// Its samples so far left no sign of trouble, so a repeat of one would alert anew, even after the repair.
func (s *series) inheritReach() {
	if s.Reach == unreached {
		s.Until, s.Reader.TroubledFrom = s.Reader.LastTime, s.Reader.LastTime+1
	}
	s.Reach = reached
}

// awaitsReview reports whether a state was read back in the window with some start, and is about to be found replaced or rivalled.
// To test it first would raise an alert for a fault that may have ended long ago.
func (d *Detector) awaitsReview(r ref, start int64) bool {
	_, o := d.bound(r)
	if !o.sibling || o.Source.Newest.Time >= start {
		return false
	}
	if _, s, _ := d.view(r); s.Reader.LastTime != 0 {
		return false
	}
	siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
	return d.rivalled(r, siblings) || len(d.heirs(r, siblings)) > 0
}

// downUntested reports whether a link with siblings has no verdict, though its last word is down.
// A review withholds it, or has only just found that it goes on from one that worked.
func (s *series) downUntested(m *metric, o *binding) bool {
	needed := o.sibling && o.onChange(m) && !s.Retired
	return needed && m.role == linkState && m.failure(o.Source.Newest.Value) > 0
}

// heirs returns the siblings as which a state goes on.
// The proof may be gone since this collector or its relay had it. What they found then stands, unless the two turn out to have run side by side,
// or the other to be its forerunner. Where a device stamps its last change, the two have the same last word.
func (d *Detector) heirs(r ref, siblings []ref) []ref {
	m, o := d.bound(r)
	var proven, possible []ref
	var evidence *stream.Evidence
	for _, other := range siblings {
		its := &m.bindings[other.slot]
		if other == r || !o.mayGoOnAs(its) {
			continue
		}
		if evidence == nil {
			evidence = d.evidence(r)
		}
		relaySaysSo := o.rare().held == heldReplaced && its.rare().held == heldCurrent
		switch relation := evidence.Relate(o.spell(), its.spell()); {
		case relation == stream.Replaced:
			proven = append(proven, other)
		case relation == stream.Beside, !o.rare().Replaced && !relaySaysSo:
		case its.Source.Newest.Time > o.Source.Newest.Time || evidence.Relate(its.spell(), o.spell()) != stream.Replaced:
			possible = append(possible, other)
		}
	}
	if proven == nil {
		return possible
	}
	return proven
}

func (o *binding) mayGoOnAs(its *binding) bool {
	return its.Source.Part == o.Source.Part && o.Source.Newest.Time != 0 && stream.MayGoOn(o.spell(), its.spell(), its.rare().Replaced)
}

// mayBeReplaced reports whether a sibling that could be the successor of a state that was read back contradicts it.
// It began when that one ended or later, or else well after it and at about its end.
func (d *Detector) mayBeReplaced(r, sibling ref) bool {
	m, o := d.bound(r)
	its := &m.bindings[sibling.slot]
	began, ended := its.earliest(), o.Source.Newest.Time
	follows := began >= ended || began >= ended-lastWord && began > o.earliest()+lastWord
	if sibling == r || its.Source.Part != o.Source.Part || !follows {
		return false
	}
	if !d.pollsOnlySibling(r, its) || !d.contradicts(r, sibling) {
		return false
	}
	// A collector that was there takes them for two links if their words and their polls have both overlapped.
	return began > ended || d.evidence(r).Relate(o.spell(), its.spell()) != stream.Beside
}

// isBeingReplaced reports whether a sibling contradicts a state, and the next polls may show that it replaces it.
func (d *Detector) isBeingReplaced(r, sibling ref) bool {
	m, o := d.bound(r)
	its := &m.bindings[sibling.slot]
	return sibling != r && o.mayGoOnAs(its) && d.contradicts(r, sibling) && d.evidence(r).Relate(o.spell(), its.spell()) == stream.Changing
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
	own := o.editRare()
	if own.Replaced {
		d.beginAnew(r)
	}
	own.revived = own.revived || own.Replaced
	own.OnlyReadBack, own.Replaced, own.held = false, false, heldCurrent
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

// doubtForerunners takes a state's first word. If that is down, a link that has been up for a while may have failed as its labels changed.
// The review comes after this window's verdict, which must not take the new one for an unused port.
func (d *Detector) doubtForerunners(r ref, first stream.Sample) {
	m, o := d.bound(r)
	if !o.sibling || m.role != linkState || m.failure(first.Value) == 0 {
		return
	}
	siblings, _ := d.siblings(int(o.Line), MetricID(r.metric))
	for _, other := range siblings {
		its := &m.bindings[other.slot]
		isEarlier := its.Source.Newest.Time != 0 && its.Source.Newest.Time < first.Time-max(lastWord, d.buffer.length)
		if its.Source.Part == o.Source.Part && isEarlier && its.onChange(m) && m.failure(its.Source.Newest.Value) == 0 && !its.rare().Replaced {
			its.editRare().Rivalled = true
		}
	}
}

// rivalled reports whether the series under a link's declared labels have come one after another, and the last contradicts this one.
// It may be another port, or this link after changes of labels that nothing else has had. So a last one that has only been down
// may be unused or a fault, and one that is up while this one is down may be a backup or a repair.
func (d *Detector) rivalled(r ref, siblings []ref) bool {
	if slices.ContainsFunc(siblings, func(other ref) bool { return d.mayBeReplaced(r, other) || d.isBeingReplaced(r, other) }) {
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
		worked := m.at(last.slot).Reach >= justReached // Its own failure must not bring back the other's cause.
		return worked || m.failure(its.Source.Newest.Value) == 0
	}
	return m.at(last.slot).Reach == unreached
}
