package detect

import "slices"

// A table holds one metric's series by slot, packed. There are three ways to get at one:
//
//   - read and all give a copy, whose changes are lost. So does packed, for peek, but without the fields that a doze holds.
//   - metric.at and edit give one whose changes are kept. The first leaves it in hand until it is put back.
//   - leave takes what a window makes of it. If that is only a proposal, it changes nothing until commit.
type table struct {
	rows      []row
	selectors []string // by slot, as far as any has one
	dozes     []doze   // by slot, as far as any has dozed
	pages     pages

	// hand has the slots that are in hand, which are all of one line, and held their series. It may have spare ones.
	hand []int32
	held []*series
	// changed lists the slots that have been written since the last window was tested. What was found of them is void.
	changed []int32
	// proposals is by slot, as far as any has one. It is empty unless there is a forecast.
	proposals     []row
	proposedDozes []doze
	sinceProposed int // commits

	// news is what has been written since the metric's series were last pooled.
	news news

	spare *series
}

// A row is a series as it is, or as a window would leave it.
type row struct {
	spot
	glance
}

func (t *table) len() int { return len(t.rows) }

// add appends a series.
func (t *table) add(s series) {
	t.rows = append(t.rows, row{})
	t.write(len(t.rows)-1, &s)
}

func (t *table) selector(slot int32) string {
	if int(slot) >= len(t.selectors) {
		return ""
	}
	return t.selectors[slot]
}

func (t *table) setSelector(slot int32, selector string) {
	if selector != t.selector(slot) {
		t.selectors = extended(t.selectors, int(slot)+1)
		t.selectors[slot] = selector
	}
}

// extended returns a list with at least so many items. The new ones are zero.
func extended[T any](list []T, size int) []T {
	if len(list) >= size {
		return list
	}
	return append(list, make([]T, size-len(list))...)
}

func (t *table) packed(slot int) packed {
	t.putBack()
	return t.pages.get(t.rows[slot].spot)
}

// read copies a series into s, and returns that. It is valid until the series changes.
func (t *table) read(slot int, s *series) *series {
	if i := slices.Index(t.hand, int32(slot)); i >= 0 {
		*s = *t.held[i]
		return s
	}
	return t.unpack(slot, s)
}

// unpack is read, but for what has been done to a series in hand.
func (t *table) unpack(slot int, s *series) *series {
	r := &t.rows[slot]
	t.pages.get(r.spot).unpack(s)
	s.Selector = t.selector(int32(slot))
	if r.dozing {
		t.dozes[slot].restore(s, &r.glance)
	}
	return s
}

// dozeOf returns a series' doze, or nil if it is awake.
func (t *table) dozeOf(slot int32) *doze {
	if t.putBack(); !t.rows[slot].dozing {
		return nil
	}
	return &t.dozes[slot]
}

// lastTime returns that of a series' last sample.
func (t *table) lastTime(slot int) int64 {
	switch i := slices.Index(t.hand, int32(slot)); {
	case i >= 0:
		return t.held[i].Reader.LastTime
	case t.rows[slot].dozing:
		return t.dozes[slot].lastTime
	}
	return peek(t.pages.get(t.rows[slot].spot), &layout.Reader.LastTime)
}

// interval returns a series' Reader.Interval, and spares unpacking it.
func (t *table) interval(slot int32) float32 {
	if i := slices.Index(t.hand, slot); i >= 0 {
		return t.held[i].Reader.Interval
	}
	return t.rows[slot].interval
}

// troubleFree reports, without unpacking it, that a series is neither alerting nor in a silence.
func (t *table) troubleFree(slot int32) bool {
	p := t.pages.get(t.rows[slot].spot)
	return !slices.Contains(t.hand, slot) && peek(p, &layout.HeldSince) == 0 && peek(p, &layout.silentSince) == 0
}

// write replaces a series, and spoils s. If that changes it, it is awake.
func (t *table) write(slot int, s *series) {
	t.setSelector(int32(slot), s.Selector)
	if t.spare == nil {
		t.spare = new(series)
	}
	if t.rows[slot].words > 0 && s.sameAs(t.unpack(slot, t.spare)) {
		return
	}
	t.overwrite(slot, s)
}

func (t *table) overwrite(slot int, s *series) {
	r := &t.rows[slot]
	next := row{t.pages.pack(s, false), s.glance(r.stirring)}
	t.pages.remove(r.spot)
	*r = next
	r.stirred = true
	t.news.stirring++
	t.withdraw(slot)
	t.changed = append(t.changed, int32(slot))
}

// wakeAll ends every doze.
func (t *table) wakeAll() {
	for slot, s := range t.all {
		if t.rows[slot].dozing {
			t.overwrite(slot, s)
		}
	}
}

// rename gives a series a selector, which leaves its proposal good.
func (t *table) rename(slot int32, selector string) {
	t.setSelector(slot, selector)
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
		if !yield(slot, t.pages.get(t.rows[slot].spot)) {
			return
		}
	}
}

// glances is like all, and reads no series.
func (t *table) glances(yield func(int, glance) bool) {
	t.putBack()
	for slot := range t.rows {
		if !yield(slot, t.rows[slot].glance) {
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

// leave takes a series as a window leaves it, and spoils s. Unless that is final, it is only a proposal, which replaces any earlier one.
// z, if set, has its band, and it then falls asleep.
func (t *table) leave(slot int, s *series, stirring bool, z *doze, at *moment, final bool) {
	next, last := row{glance: s.glance(stirring)}, s.Reader.LastTime
	if next.dozing = z != nil; next.dozing {
		z.fallAsleep(s, at)
	}
	next.spot = t.pages.pack(s, next.dozing)
	t.put(slot, next, z, last, final)
}

// leaveDozing is leave for a series that dozes on, given its stand-in.
func (t *table) leaveDozing(slot int, s *series, z *doze, final bool) {
	next := row{glance: t.rows[slot].glance}
	next.until, next.interval = s.Until, s.Reader.Interval
	t.put(slot, next, z, z.lastTime, final)
}

// put takes a row for a series whose last sample was at some time. If that has no spot, the packed series stays as it is.
func (t *table) put(slot int, next row, z *doze, last int64, final bool) {
	t.withdraw(slot)
	if final {
		t.replace(slot, next, z, last)
		return
	}
	t.proposals = extended(t.proposals, len(t.rows))
	t.proposals[slot] = next
	if next.dozing {
		t.proposedDozes = extended(t.proposedDozes, len(t.rows))
		t.proposedDozes[slot] = *z
	}
}

// proposing reports whether there is a forecast.
func (t *table) proposing() bool { return len(t.proposals) > 0 }

// withdraw drops a series' proposal, if it has one.
func (t *table) withdraw(slot int) {
	if slot < len(t.proposals) {
		t.pages.remove(t.proposals[slot].spot)
		t.proposals[slot] = row{}
	}
}

func (t *table) withdrawAll() {
	for slot := range t.proposals {
		t.withdraw(slot)
	}
	t.proposals = t.proposals[:0]
}

// replace is put for a closed window. It frees the series' room for the next.
func (t *table) replace(slot int, next row, z *doze, last int64) {
	r := &t.rows[slot]
	if next.words == 0 {
		next.spot, t.news.latest = r.spot, max(t.news.latest, last)
	} else {
		t.pages.remove(r.spot)
		t.news.add(last, next.stirring)
	}
	next.stirred = r.stirred || next.stirring
	*r = next
	if next.dozing {
		t.dozes = extended(t.dozes, len(t.rows))
		t.dozes[slot] = *z
	}
}

// The room for proposals is given up after forecastsEnded commits with none.
const forecastsEnded = 100

// commit makes every series what was last proposed.
func (t *table) commit() {
	t.putBack()
	for slot, next := range t.proposals {
		switch {
		case next.dozing:
			t.replace(slot, next, &t.proposedDozes[slot], t.proposedDozes[slot].lastTime)
		case next.words > 0:
			t.replace(slot, next, nil, peek(t.pages.get(next.spot), &layout.Reader.LastTime))
		}
	}
	t.sinceProposed++
	if t.proposing() {
		t.proposals, t.sinceProposed = t.proposals[:0], 0
	} else if t.sinceProposed == forecastsEnded {
		t.proposals, t.proposedDozes = nil, nil
	}
	if t.pages.sparse() {
		t.compact()
	}
}

// compact writes the series to new pages, which leaves out the holes and the series that have lost their rows.
func (t *table) compact() {
	old := t.pages
	t.pages = pages{}
	for _, rows := range [...][]row{t.rows, t.proposals} {
		for slot := range rows {
			was := rows[slot].spot
			rows[slot].spot = t.pages.add(old.get(was), rows[slot].dozing)
			old.remove(was)
		}
	}
}

// keep gives each series a new slot, which is no later than its own. It drops those for which that is -1.
func (t *table) keep(moved []int) {
	t.rows, t.selectors, t.proposals = keepSlots(t.rows, moved), keepSlots(t.selectors, moved), keepSlots(t.proposals, moved)
	t.dozes, t.proposedDozes = keepSlots(t.dozes, moved), keepSlots(t.proposedDozes, moved)
	t.changed = nil // Every line is tested afresh, since the generation changes.
	if len(t.rows) < len(moved) {
		t.compact()
	}
}

// keepSlots is keep for any list by slot, which may be short.
func keepSlots[T any](list []T, moved []int) []T {
	kept := 0
	for slot := range list {
		if moved[slot] >= 0 {
			list[kept] = list[slot]
			kept++
		}
	}
	list = slices.Delete(list, kept, len(list))
	if kept < cap(list)/2 {
		return slices.Clone(list)
	}
	return list
}

// clone returns a table with the same series, and no proposals.
func (t *table) clone() table {
	twin := table{rows: make([]row, len(t.rows)), news: t.news}
	for slot, p := range t.allPacked {
		twin.rows[slot] = row{twin.pages.add(p, t.rows[slot].dozing), t.rows[slot].glance}
		twin.rows[slot].stirred = true
	}
	twin.selectors, twin.dozes = slices.Clone(t.selectors), slices.Clone(t.dozes)
	return twin
}
