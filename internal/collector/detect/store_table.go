package detect

import "slices"

// A table holds one metric's series by slot, packed. There are three ways to get at one:
//
//   - read and all give a copy, whose changes are lost. So does packed, for peek.
//   - metric.at and edit give one whose changes are kept. The first leaves it in hand until it is put back.
//   - propose takes what a window would make of it. That changes nothing until commit.
type table struct {
	rows  []row
	pages pages

	// hand has the slots that are in hand, which are all of one line, and held their series. It may have spare ones.
	hand []int32
	held []*series
	// changed lists the slots that have been written since the last window was tested. What was found of them is void.
	changed   []int32
	proposing bool

	// news is what has been written since the metric's series were last pooled.
	news news

	buffer packed
}

type row struct {
	now, proposal version
	selector      string
	stirred       bool // since Stirred last asked
}

// A version is a series as it is, or as a window would leave it.
type version struct {
	spot
	glance
}

func (t *table) len() int { return len(t.rows) }

// add appends a series.
func (t *table) add(s series) {
	t.rows = append(t.rows, row{})
	t.write(len(t.rows)-1, &s)
}

func (t *table) packed(slot int) packed {
	t.putBack()
	return t.pages.get(t.rows[slot].now.spot)
}

// read copies a series into s, and returns that. It is valid until the series changes.
func (t *table) read(slot int, s *series) *series {
	if i := slices.Index(t.hand, int32(slot)); i >= 0 {
		*s = *t.held[i]
	} else {
		t.pages.get(t.rows[slot].now.spot).unpack(s)
		s.Selector = t.rows[slot].selector
	}
	return s
}

// write replaces a series, and spoils s.
func (t *table) write(slot int, s *series) {
	r := &t.rows[slot]
	r.selector = s.Selector
	seen := s.glance(r.now.stirring)
	t.buffer = s.pack(t.buffer)
	switch old := t.pages.get(r.now.spot); {
	case slices.Equal(old, t.buffer):
		return
	case len(t.buffer) == len(old):
		copy(old, t.buffer)
	default:
		t.pages.remove(r.now.spot)
		r.now.spot = t.pages.add(t.buffer)
	}
	r.now.glance, r.stirred = seen, true
	t.news.stirring++
	t.withdraw(slot)
	t.changed = append(t.changed, int32(slot))
}

// rename gives a series a selector, which leaves its proposal good.
func (t *table) rename(slot int32, selector string) {
	t.rows[slot].selector = selector
	if i := slices.Index(t.hand, slot); i >= 0 {
		t.held[i].Selector = selector
	}
}

// at takes a series in hand. The pointer is good until that is done to another line's series of the metric, or the table is used as a whole.
func (m *metric) at(slot int32) *series {
	t := &m.series
	if i := slices.Index(t.hand, slot); i >= 0 {
		return t.held[i]
	}
	if len(t.hand) > 0 && m.bindings[t.hand[0]].Line != m.bindings[slot].Line {
		t.putBack()
	}
	if len(t.held) == len(t.hand) {
		t.held = append(t.held, new(series))
	}
	s := t.read(int(slot), t.held[len(t.hand)])
	t.hand = append(t.hand, slot)
	return s
}

// putBack packs the series that are in hand.
func (t *table) putBack() {
	if len(t.hand) == 0 { // Nothing is written then, so several may clone a table at once.
		return
	}
	for i, slot := range t.hand {
		t.write(int(slot), t.held[i])
	}
	t.hand = t.hand[:0]
}

// all yields a copy of each series, with its slot.
func (t *table) all(yield func(int, *series) bool) {
	if t.putBack(); len(t.rows) == 0 {
		return
	}
	var s series
	for slot := range t.rows {
		if !yield(slot, t.read(slot, &s)) {
			return
		}
	}
}

// allPacked is like all, for peek.
func (t *table) allPacked(yield func(int, packed) bool) {
	t.putBack()
	for slot := range t.rows {
		if !yield(slot, t.pages.get(t.rows[slot].now.spot)) {
			return
		}
	}
}

// glances is like all, and reads no series.
func (t *table) glances(yield func(int, glance) bool) {
	t.putBack()
	for slot := range t.rows {
		if !yield(slot, t.rows[slot].now.glance) {
			return
		}
	}
}

// any reports whether something holds for any series.
func (t *table) any(holds func(packed) bool) bool {
	for _, p := range t.allPacked {
		if holds(p) {
			return true
		}
	}
	return false
}

// edit is like all, but keeps the changes.
func (t *table) edit(yield func(int, *series) bool) {
	for slot, s := range t.all {
		more := yield(slot, s)
		if t.write(slot, s); !more {
			return
		}
	}
}

// propose takes a series as a window would leave it. It replaces any earlier proposal, and spoils s.
func (t *table) propose(slot int, s *series, stirring bool) {
	t.withdraw(slot)
	t.buffer = s.pack(t.buffer)
	t.rows[slot].proposal, t.proposing = version{t.pages.add(t.buffer), s.glance(stirring)}, true
}

// withdraw drops a series' proposal, if it has one.
func (t *table) withdraw(slot int) {
	r := &t.rows[slot]
	t.pages.remove(r.proposal.spot)
	r.proposal = version{}
}

func (t *table) withdrawAll() {
	for slot := 0; t.proposing && slot < len(t.rows); slot++ {
		t.withdraw(slot)
	}
}

// confirm makes a series what was last proposed, which frees its room for the next.
func (t *table) confirm(slot int) {
	if r := &t.rows[slot]; r.proposal.words > 0 {
		t.pages.remove(r.now.spot)
		r.now, r.proposal, r.stirred = r.proposal, version{}, r.stirred || r.proposal.stirring
		t.news.add(peek(t.pages.get(r.now.spot), &layout.Reader.LastTime), r.now.stirring)
	}
}

// commit confirms every series.
func (t *table) commit() {
	if t.putBack(); !t.proposing {
		return
	}
	for slot := range t.rows {
		t.confirm(slot)
	}
	t.proposing = false
	if t.pages.sparse() {
		t.compact()
	}
}

// compact writes the series to new pages, which leaves out the holes and the series that have lost their rows.
func (t *table) compact() {
	old := t.pages
	t.pages = pages{}
	for slot := range t.rows {
		for _, at := range [...]*spot{&t.rows[slot].now.spot, &t.rows[slot].proposal.spot} {
			was := *at
			*at = t.pages.add(old.get(was))
			old.remove(was)
		}
	}
}

// clone returns a table with the same series, and no proposals.
func (t *table) clone() table {
	twin := table{rows: make([]row, len(t.rows)), news: t.news}
	for slot, p := range t.allPacked {
		twin.rows[slot] = row{now: version{twin.pages.add(p), t.rows[slot].now.glance}, selector: t.rows[slot].selector, stirred: true}
	}
	return twin
}
