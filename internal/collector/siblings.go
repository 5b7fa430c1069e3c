package collector

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A series that keeps running beside the one in use, and measures something else, becomes its sibling and is tested too.
// It measures something else if a label such as a direction says so, or if a label that is not a poller's differs, and it is no successor:
// its values differ, the two began together, or they have overlapped for long.
//
// From then on each series of that line and metric goes to the sibling whose selector it matches. One that matches none is a stray.
// A stray may be a sibling under a changed label, so it contends for one as any other series does.

// pairsOf reads labels or a selector.
func pairsOf(text string) map[string]string {
	pairs := map[string]string{}
	for pair := range strings.SplitSeq(strings.Trim(text, "{}"), ",") {
		if name, value, ok := strings.Cut(pair, "="); ok {
			pairs[name] = value
		}
	}
	return pairs
}

// selectorOf returns the selector that labels give for some names, which are sorted. A label that is absent is empty.
func selectorOf(labels string, names []string) string {
	values, pairs := pairsOf(labels), make([]string, len(names))
	for i, name := range names {
		pairs[i] = name + "=" + values[name]
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

func matches(labels, selector string) bool {
	return selector != "" && selector == selectorOf(labels, slices.Sorted(maps.Keys(pairsOf(selector))))
}

// selecting returns the names of the labels in the siblings' selectors, and any others, in order.
func selecting(siblings []detect.Sibling, others ...string) []string {
	for _, s := range siblings {
		others = slices.AppendSeq(others, maps.Keys(pairsOf(s.Selector)))
	}
	slices.Sort(others)
	return slices.Compact(others)
}

// differing names the labels that best tell two series apart.
func differing(a, b string) []string {
	first, second := pairsOf(a), pairsOf(b)
	names := slices.AppendSeq(slices.Collect(maps.Keys(first)), maps.Keys(second))
	return feed.MostTelling(slices.DeleteFunc(names, func(name string) bool { return first[name] == second[name] }))
}

// mayBeReplicas reports whether two selectors differ in nothing that says what is measured.
func mayBeReplicas(a, b string) bool {
	first, second := pairsOf(a), pairsOf(b)
	for name, value := range first {
		if other, ok := second[name]; ok && feed.SetsApart(name, value, other) {
			return false
		}
	}
	return true
}

// route returns the sibling whose selector a series matches, or else the metric itself and whether the series is a stray.
func (c *Collector) route(s *feed.Series, line int, metric detect.MetricID) (_ detect.MetricID, stray bool) {
	siblings, matched := c.detector.Siblings(line, metric), false
	for _, sibling := range slices.Backward(siblings) {
		inUse := &c.sources.of(sibling.ID).inUse[line]
		if sibling.Selector != "" && inUse.heard != 0 && !matches(inUse.Labels, sibling.Selector) { // It was inherited.
			c.sources.of(sibling.ID).forget(line)
		}
		switch {
		case !matches(s.Labels, sibling.Selector):
		case !matched:
			metric, matched = sibling.ID, true
		case inUse.Series == s.Source: // An inherited sibling has taken its place.
			c.detector.Clear(line, sibling.ID)
			c.sources.of(sibling.ID).forget(line)
		}
	}
	return metric, siblings != nil && !matched
}

// placeStray returns the sibling that a stray is most likely to stand for, and its claim to that.
// One with no selector is its own, if nothing else feeds that.
func (c *Collector) placeStray(sample seriesSample, line int, metric detect.MetricID, uptime time.Duration) (detect.MetricID, claim) {
	siblings, best := c.detector.Siblings(line, metric), -1
	for _, sibling := range siblings {
		s := &c.sources.of(sibling.ID).inUse[line]
		if sibling.Selector == "" && (s.heard == 0 || s.Series == sample.Source) {
			c.reselect(line, sibling.ID, selectorOf(sample.Labels, selecting(siblings)))
			return sibling.ID, inUse
		}
		if renumbered(sample.Labels, sibling.Selector) {
			return sibling.ID, named
		}
		gone := len(lastingNames(sibling.Selector)) > 0 && s.Part != 0 && slices.ContainsFunc(siblings, func(other detect.Sibling) bool { return c.sources.of(other.ID).inUse[line].outlived(s) })
		foreign := feed.Foreign(sample.Labels, strings.Trim(sibling.Selector, "{}"), true)
		gone = gone || foreign
		score := 0
		for _, sign := range []bool{s.Part == sample.Part && s.Part != 0, !gone, !foreign && s.heard != 0 && s.like(sample), s.overdue(uptime)} {
			if score *= 2; sign {
				score++
			}
		}
		if score > best {
			metric, best = sibling.ID, score
		}
	}
	return metric, noClaim
}

func lastingNames(labels string) []string {
	return feed.Lasting(slices.Collect(maps.Keys(pairsOf(labels))))
}

// renumbered reports whether labels match earlier ones, or a selector, in all that says which part it is.
func renumbered(labels, earlier string) bool {
	names := lastingNames(earlier)
	return len(names) > 0 && selectorOf(labels, names) == selectorOf(earlier, names)
}

// standsForUp reports whether the series of a link's other state comes in place of the one for up, and not beside it.
// Its label then changes with its value, so it is the same measurement.
func (c *Collector) standsForUp(sample seriesSample, line int, metric detect.MetricID, uptime time.Duration) bool {
	if sample.Slot.Stray {
		metric, _ = c.placeStray(sample, line, metric, uptime)
	}
	m := c.sources.of(metric)
	s := &m.inUse[line]
	if s.Series == sample.Source && m.held != nil && besideUp(sample, s, m.held[line]) {
		m.promote(line, metric, uptime, c.takeOver)
	}
	if sample.value == 1 || s.heard != 0 && s.Series != sample.Source && !s.overdue(uptime) {
		sample.Past.Alone = 0
		return false
	}
	if m.held != nil && ofAnotherPort(sample, s, m.held[line]) {
		return false
	}
	again := sample.Past.Alone != 0 && uptime >= sample.Past.Alone
	switch { // At first it may only have come sooner. Only a 0 can be of a set.
	case sample.Past.Alone != 0:
	case sample.value != 0:
		sample.Past.Alone = uptime
	case s.newest == 0 || s.stopped(uptime):
		sample.Past.Alone = uptime + backlogTime
	default:
		sample.Past.Alone = uptime + oneWrite
	}
	if again || s.Series == sample.Source {
		return true
	}
	c.detector.NoteUntested(line, metric, sample.time) // The line's other links do not make it healthy meanwhile.
	return false
}

// ofAnotherPort reports whether a sample is of another interface than the link in use, while that link's next state is held.
func ofAnotherPort(sample seriesSample, inUse *source, held reserve) bool {
	return sample.Part != inUse.Part && !held.time.IsZero() && feed.DifferInState(sample.Metric, held.Labels, inUse.Labels)
}

// backlogTime is how long a poller may take to send each series' backlog, after a start or a silence.
const backlogTime = 10 * time.Second

// besideUp reports whether a link's series for up, which is held, has run beside the one in use and not only between two of its polls.
func besideUp(sample seriesSample, inUse *source, held reserve) bool {
	if held.time.IsZero() || held.Slot.OtherState || sample.value != 0 || !feed.DifferInState(sample.Metric, sample.Labels, held.Labels) {
		return false
	}
	return held.time.Sub(time.UnixMilli(inUse.newest)) < oneWrite || sample.time.Sub(held.time) < oneWrite
}

// takeOver tests the held sample of a series that replaces an overdue one.
func (c *Collector) takeOver(line int, metric detect.MetricID, held reserve) bool {
	if siblings := c.detector.Siblings(line, metric); siblings != nil {
		selector := selectorOf(held.Labels, selecting(siblings))
		if slices.ContainsFunc(siblings, func(s detect.Sibling) bool { return s.Selector == selector && s.ID != metric }) {
			return false // It was held for two siblings, and has become the other.
		}
		c.reselect(line, metric, selector)
	}
	if !held.like {
		c.detector.Switch(line, metric, held.claim == admitted)
	}
	c.detector.Observe(line, metric, held.time, held.value)
	return true
}

// split makes a series the sibling of the one in use. If there is no room, it may start afresh in the place of one that has stopped.
func (c *Collector) split(rival *feed.Series, line int, metric detect.MetricID) (_ detect.MetricID, done bool) {
	inUse := &c.sources.of(metric).inUse[line]
	siblings := c.detector.Siblings(line, metric)
	names := selecting(siblings, differing(inUse.Labels, rival.Labels)...)
	added, done := c.detector.AddSibling(line, metric, selectorOf(rival.Labels, names))
	if !done && (!inUse.overdue(c.uptime()) || c.detector.Alerting(line, metric)) {
		return metric, false
	} else if !done { // Names may come and go, as those of sessions do.
		c.detector.Clear(line, metric)
		c.reselect(line, metric, selectorOf(rival.Labels, names))
		c.sources.of(metric).forget(line)
		return metric, true
	}
	inUse.Strife, inUse.beside, c.sources.of(metric).held[line] = 0, 0, reserve{}
	c.sources.of(added).forget(line)
	for _, sibling := range c.detector.Siblings(line, metric) {
		if s := &c.sources.of(sibling.ID).inUse[line]; s.heard != 0 {
			c.reselect(line, sibling.ID, selectorOf(s.Labels, names))
		}
	}
	past := rival.Past
	c.detector.NoteWorked(line, added, past.Least, past.Most)
	if past.Likes >= twinAfter {
		c.detector.CopyBaseline(line, detect.MetricID(past.Twin), added, past.Offset)
	}
	return added, true
}

// reselect gives a sibling another selector, and so another name wherever the collector waits for its samples.
func (c *Collector) reselect(line int, sibling detect.MetricID, selector string) {
	from, to := c.detector.Select(line, sibling, selector)
	name := c.lineTable.lines[line]
	if r := c.rechecks[name]; r != nil {
		rename(r.awaited, from, to)
	}
	if pending := c.pending[name]; pending != nil {
		rename(pending.Metrics, from, to)
	}
	if k := c.comparisons[name]; k != nil {
		for _, m := range k.metrics {
			if m.Metric == from {
				m.Metric = to
			}
		}
	}
	if d := c.doubts[name]; d != nil {
		for i := range d.expected {
			if d.expected[i].Metric == from {
				d.expected[i].Metric = to
			}
		}
	}
}

func rename[V any](byName map[string]V, from, to string) {
	if value, ok := byName[from]; ok {
		delete(byName, from)
		byName[to] = value
	}
}
