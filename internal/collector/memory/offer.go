package memory

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

// offer returns the anchors that this collector would have the cluster store for a line, if it can say. They are valid until its next call.
// An Own baseline learns nothing from a fault, so it is offered during one too. For any other series the stored level should stay.
func (m *Memory) offer(position int, name string) (anchors []anchor.Anchor, ok bool) {
	l := cmp.Or(m.lines[name], &line{restarted: true}) // One that is all Own has no checks.
	if !l.answered && (!l.restarted || l.reconfigured) {
		return nil, false
	}
	p := m.pair(l, position)
	anchors = m.anchors[:0]
	for i, s := range p.all {
		a, kept := s.Anchor()
		if p.checks[i] != nil {
			a = p.checks[i].qualify(l, s, a)
		}
		if pending := m.pending[name]; pending != nil && !pending.Metrics[s.Name].IsZero() {
			a = anchor.Anchor{Key: a.Key, Marks: a.Marks&^anchor.Blamed | anchor.Pending}
		}
		if kept {
			anchors = append(anchors, a)
		}
	}
	lacking := p.lacking(l)
	for _, c := range p.missing {
		if !c.done {
			a := c.passOn(l, 0)
			a.Mark(anchor.Stopped, c.told.Has(anchor.Stopped) || (c.awaited(l) || l.reconfigured) && !slices.Contains(lacking, c))
			anchors = append(anchors, a)
		}
	}
	if m.wellShared[name] && len(anchors) > 0 {
		anchors = append(anchors, sharedAnchor)
	}
	anchors = m.withOffAnchor(anchors, position)
	m.anchors = anchors
	return anchor.Sort(anchors), true
}

// settledOffer is offer, unless the line's series may be about to change their names.
func (m *Memory) settledOffer(position int, name string) (anchors []anchor.Anchor, ok bool) {
	if m.detector.MayBeRelabelling(position) {
		return nil, false
	}
	return m.offer(position, name)
}

// qualify returns the offer of a series that is being checked, given what the collector has learnt of it.
func (c *check) qualify(l *line, s detect.Series, learnt anchor.Anchor) anchor.Anchor {
	switch {
	case c.done:
	case s.Own():
		learnt.Marks |= c.told.Marks & anchor.Blamed
	case c.told.Has(anchor.Pending) && !l.contested && !s.Learning() && s.Steady():
		learnt.Marks |= anchor.Unchecked | c.told.Marks&(anchor.Blamed|anchor.Worked)
	default:
		return c.passOn(l, learnt.Marks)
	}
	return learnt
}

// passOn votes for a stored anchor to stay as it is.
func (c *check) passOn(l *line, own anchor.Marks) anchor.Anchor {
	told := &c.told
	a := anchor.Anchor{Key: told.Key, Marks: anchor.Pending | own | told.Marks&(anchor.Worked|anchor.Blamed)}
	a.Mark(anchor.Blamed, a.Has(anchor.Blamed) || l.doubt == Doubt{Outside, c.told.Metric} && c.outside > 0)
	a.Sizes[anchor.Fault] = max(told.Sizes[anchor.Fault], c.fault)
	return a
}

// Offer adds the anchors of a line to the answer to a poll, under some number. It reports false if they do not fit in so many bytes.
func (m *Memory) Offer(pack *anchor.Pack, most int, number uint32, position int) (fits bool) {
	name := m.detector.Lines()[position]
	anchors, ok := m.settledOffer(position, name)
	if ok && !pack.Add(anchor.Line{Number: number, Anchors: anchors}, most) {
		return false
	}
	if ok {
		m.names.Add(anchors)
		m.offered[name] = m.names.Append(nil, anchors)
	}
	return true
}

// reviewWindows is for about how long a line that stays calm is taken not to have moved. Its levels can only creep meanwhile.
const reviewWindows = 60

// Moved reports whether a line's offer would differ from the last one made. An Unchecked level is offered until the cluster has taken it.
func (m *Memory) Moved(window int64, position int) bool {
	name := m.detector.Lines()[position]
	if len(m.unmoved) != len(m.detector.Lines()) {
		m.unmoved = make([]int64, len(m.detector.Lines()))
	}
	own := m.lines[name] == nil && m.pending[name] == nil && !m.shared[name] && !m.wellShared[name]
	// Lines take turns, so that no poll has to look at them all.
	turn := (window+int64(position))/reviewWindows + 1
	if stirred := m.detector.Stirred(position); own && !stirred && m.unmoved[position] == turn {
		return false
	}
	anchors, ok := m.settledOffer(position, name)
	m.before, _ = m.names.ReadInto(m.before, m.offered[name]) // There is none before the first offer.
	moved := ok && (anchor.AnyMoved(m.before, anchors) || slices.ContainsFunc(anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Unchecked) }))
	m.unmoved[position] = 0
	if own && ok && !moved {
		m.unmoved[position] = turn
	}
	return moved
}
