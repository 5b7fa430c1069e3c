package suspects

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A collector that passes a faulty line may only be able to reach it when most
// of its committee cannot. Its reports then look just like a hider's. So hiding
// takes several separate faults passed, and no new one reported in between.
const separateFaults = 3

// misses is the faults that a seat has passed since it last reported a new one.
type misses struct {
	// The first three are nil while they are empty, as nearly every seat's always are.
	lines, counted lineset.Bitmap // all, and those that are among the separate
	answered       lineset.Bitmap // those that it passed as it reported a new one, until they are long over
	reported       lineset.Bitmap // the faults that it has reported itself, until they are long over
	lately         lineset.Bitmap // the lines that were faulty in the last age windows
	age            int
	separate       int
	// untilSeparate is the windows for which a further fault is taken for part of the last.
	untilSeparate int
}

// note takes a seat's lists in a window. A fault is separate if nearly all report it, or if it
// begins over two polls after the last. So one broken path counts once, however many lines it has.
// One that has a majority only with the window's flooders may be a single poller's trouble, and does not count.
func (m *misses) note(p *panel, past *hindsight, seat int, noData []uint32, every, flooders int) {
	m.untilSeparate = max(0, m.untilSeparate-1)
	m.forgetRepaired(every)
	if p.total.faulty == 0 {
		return
	}
	if len(m.reported) != len(past.faulty) {
		m.lines, m.counted, m.answered = nil, nil, nil
		empty(p.lines, m.sets()...)
	}
	standing, fresh := m.noteReported(past.faulty, past.lists[seat])
	if fresh { // That answers for the faults which stand now, so they do not count while they last.
		m.lines, m.counted, m.answered = nil, nil, nil
		if common(past.faulty, past.lists[seat]) < common(past.faulty, past.faulty) {
			empty(p.lines, &m.lines, &m.counted, &m.answered)
		}
		for i := range m.lines {
			m.lines[i] = past.faulty[i] &^ past.lists[seat][i]
		}
		copy(m.counted, m.lines)
		copy(m.answered, m.lines)
		m.separate, m.untilSeparate = 0, 0
		return
	}
	if standing && common(m.lines, past.faulty) > 0 { // It sees faults, so more misses may be one path that gets worse.
		return
	}
	for _, line := range past.hide(seat, noData).lines.IDs() {
		strong := p.strong(line)
		if strong-flooders < p.rule.Need() || standing && m.reported.Has(line) {
			continue
		}
		if m.lines == nil {
			empty(p.lines, &m.lines, &m.counted, &m.answered)
		}
		if !m.lines.Has(line) && m.untilSeparate == 0 || !m.counted.Has(line) && strong >= p.most() {
			m.counted.Add(line)
			m.separate, m.untilSeparate = m.separate+1, 2*min(every, Span*Span)+1
		}
		m.lines.Add(line)
	}
}

func (m *misses) sets() []*lineset.Bitmap {
	if m.lines == nil {
		return []*lineset.Bitmap{&m.reported, &m.lately}
	}
	return []*lineset.Bitmap{&m.lines, &m.counted, &m.reported, &m.answered, &m.lately}
}

// relocate takes another list of lines.
func (m *misses) relocate(from, to []uint32) {
	if m.reported == nil {
		return
	}
	for _, set := range m.sets() {
		before := set.IDs()
		empty(len(to), set)
		for _, was := range before {
			if position, stays := slices.BinarySearch(to, from[was]); stays {
				set.Add(uint32(position))
			}
		}
	}
}

// forgetRepaired makes a line's next fault a new one, once it has been well for a span and two polls, or at most twice that.
func (m *misses) forgetRepaired(every int) {
	if m.age++; m.age < Span+2*min(every, Span*Span) {
		return
	}
	for i := range m.reported {
		m.reported[i] &= m.lately[i]
	}
	for i := range m.answered {
		over := m.answered[i] &^ m.lately[i]
		m.lines[i] &^= over
		m.counted[i] &^= over
		m.answered[i] &^= over
	}
	clear(m.lately)
	m.age = 0
}

// noteReported takes the lines that a seat lists. It returns whether any is faulty, and whether it lists one of those for the first time.
func (m *misses) noteReported(faulty, lists lineset.Bitmap) (some, fresh bool) {
	for i := range m.reported {
		both := faulty[i] & lists[i]
		some, fresh = some || both != 0, fresh || both&^m.reported[i] != 0
		m.reported[i] |= both
		m.lately[i] |= faulty[i]
	}
	return some, fresh
}
