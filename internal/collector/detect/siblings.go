package detect

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// A line may have several series of one metric, such as one for each direction. They are siblings.
// Each has its own baseline, and a selector such as "{way=up}": the labels that tell it from the others.
// Outside the Detector a sibling goes by its metric's name and its selector, which are the same on every collector.
//
// Inside, a line's first sibling is in the metric itself, and each further one in a metric of the same name and a higher rank.

const (
	// maxSiblings bounds the series of one line and metric.
	maxSiblings = 16
	// mostRanked bounds the metrics with a rank above 0, each of which takes memory for every line.
	mostRanked = 2 * MaxMetrics
)

// keyOf returns what a metric is stored under.
func keyOf(name string, rank int) string {
	if rank == 0 {
		return name
	}
	return name + "\x00" + strconv.Itoa(rank)
}

func (m *metric) key() string { return keyOf(m.name, m.rank) }

// Keys yields each metric's id, with a text that stands for it in saved state.
func (d *Detector) Keys() iter.Seq2[MetricID, string] {
	return func(yield func(MetricID, string) bool) {
		for id, m := range d.metrics {
			if !yield(MetricID(id), m.key()) {
				return
			}
		}
	}
}

func (d *Detector) newRanked(name string, rank int) *metric {
	m := d.newMetric(name)
	m.rank, m.named = rank, m.named || rank > 0
	return m
}

func (s *series) name(m *metric) string { return m.name + s.Selector }

// Ranked reports whether a metric holds further siblings of another.
func (d *Detector) Ranked(id MetricID) bool { return d.metrics[id].rank > 0 }

// Selected reports whether a line's series has a selector.
func (d *Detector) Selected(line int, id MetricID) bool {
	all := d.metrics[id].series
	return line < len(all) && all[line].Selector != ""
}

// A Sibling is one series of a line's metric.
type Sibling struct {
	ID       MetricID
	Selector string
}

// Siblings returns a line's series of a metric, by rank, or nil if it has never had more than one.
func (d *Detector) Siblings(line int, of MetricID) (found []Sibling) {
	for id, m := range d.ranks(d.metrics[of].name) {
		if line < len(m.series) && m.series[line].Selector != "" {
			found = append(found, Sibling{id, m.series[line].Selector})
		} else if m.rank == 0 {
			found = append(found, Sibling{ID: id})
		}
	}
	if len(found) == 1 && found[0].Selector == "" {
		return nil
	}
	return found
}

func (d *Detector) ranks(name string) iter.Seq2[MetricID, *metric] {
	return func(yield func(MetricID, *metric) bool) {
		for rank := range maxSiblings {
			if id, known := d.ids[keyOf(name, rank)]; !known || !yield(id, d.metrics[id]) {
				return
			}
		}
	}
}

// Selections counts the changes of selectors, after each of which a series may belong to another sibling.
func (d *Detector) Selections() int32 { return d.selections }

// Select gives a sibling another selector, and returns its old name and its new one.
func (d *Detector) Select(line int, id MetricID, selector string) (from, to string) {
	m := d.metrics[id]
	m.grow(len(d.lines))
	s := &m.series[line]
	if from = s.name(m); s.Selector != selector {
		s.Selector = selector
		d.selections++
	}
	return from, s.name(m)
}

// AddSibling gives a line another series of a metric, unless there is no room.
func (d *Detector) AddSibling(line int, of MetricID, selector string) (_ MetricID, added bool) {
	name, rank := d.metrics[of].name, 0
	for id, m := range d.ranks(name) {
		if rank++; m.rank > 0 && (line >= len(m.series) || m.series[line].Selector == "") {
			d.Select(line, id, selector)
			return id, true
		}
	}
	ranked := 0
	for _, m := range d.metrics {
		ranked += min(m.rank, 1)
	}
	if rank == maxSiblings || ranked >= mostRanked {
		return 0, false
	}
	id := d.register(d.newRanked(name, rank))
	d.Select(line, id, selector)
	return id, true
}

// NoteWorked takes the least and the most of a new sibling's values from before it was tested. A probe or a link that has been up can fail.
func (d *Detector) NoteWorked(line int, id MetricID, least, most float64) {
	if m := d.metrics[id]; m.role != noRole && min(m.failure(least), m.failure(most)) < 1 {
		m.series[line].Reach = reached
	}
}

// CopyBaseline starts a new sibling from the baseline of one that it used to read like, though higher by offset.
// A fault may be why they now differ, so a warm-up could learn it. But so may the other's first signs of life.
// So it takes no young baseline.
func (d *Detector) CopyBaseline(line int, from, to MetricID, offset float64) {
	d.beforeChange()
	if line >= len(d.metrics[from].series) {
		return
	}
	m := d.metrics[to]
	twin, s := &d.metrics[from].series[line], &m.series[line]
	s.OneProbe = twin.OneProbe
	if twin.Baseline.Age < WarmUp {
		return
	}
	s.Reader, s.Baseline = twin.Reader, twin.Baseline
	for check := range s.Counts {
		s.Counts[check].History = twin.Counts[check].History
	}
	s.Reader.LastTime, s.Reader.Zeros = 0, 0
	if b := &s.Baseline; !s.Reader.Counter && b.Noise > 0 {
		b.Level, b.Anchor, b.Least, b.Most = b.Level+offset, b.Anchor+offset, b.Least+offset, b.Most+offset
	}
}

// KnowReplicas takes the test of whether two siblings' selectors may be those of one measurement, from two pollers.
func (d *Detector) KnowReplicas(mayBe func(a, b string) bool) { d.mayBeReplicas = mayBe }

// relieveReplicas lets a sibling answer for a replica which stopped while both were alerting.
// Otherwise the failure of one poller would leave the line blind after its repair.
func (d *Detector) relieveReplicas(now int64) {
	for _, second := range d.metrics {
		if second.rank != 1 || d.mayBeReplicas == nil {
			continue
		}
		for line := range second.series {
			if second.series[line].Selector != "" {
				d.relieve(line, second.name, now)
			}
		}
	}
}

func (d *Detector) relieve(line int, name string, now int64) {
	for _, m := range d.ranks(name) {
		if line >= len(m.series) {
			continue
		}
		s := &m.series[line]
		if s.HeldSince == 0 || s.Selector == "" || float32(now-s.Until) <= longestStep*s.Reader.Interval {
			continue
		}
		for _, other := range d.ranks(name) {
			if line < len(other.series) && other.series[line].alertedWith(s, now) && d.mayBeReplicas(s.Selector, other.series[line].Selector) {
				s.endDeparture()
				s.HeldSince, s.Retired, s.Fault.Unsteady, s.Baseline.Rate.Expected = 0, true, false, 0
			}
		}
	}
}

// alertedWith reports whether a sibling is still sent, and was alerting at about the time that another stopped.
func (s *series) alertedWith(stopped *series, now int64) bool {
	r, began := &stopped.Reader, cmp.Or(s.HeldSince, s.AlertedAt)
	return s.Selector != "" && s.Until >= now && s.AlertedAt != 0 &&
		float32(r.LastTime-s.AlertedAt) <= 2*r.Interval && float32(began-stopped.Until) <= longestStep*r.Interval
}

// Clear drops all that a sibling has learnt, its selector and its waiting samples.
func (d *Detector) Clear(line int, id MetricID) {
	d.beforeChange()
	d.Select(line, id, "")
	d.metrics[id].series[line] = series{}
	d.DropWaiting(line, id)
}

// DropWaiting drops the samples of a line's metric that have yet to be tested.
func (d *Detector) DropWaiting(line int, id MetricID) {
	d.beforeChange()
	for _, open := range d.buffer.open {
		if int(id) < len(open.samples) {
			had := len(open.samples[id])
			open.samples[id] = slices.DeleteFunc(open.samples[id], func(s sample) bool { return int(s.line) == line })
			d.buffer.waiting -= had - len(open.samples[id])
		}
	}
}

// cutSelector splits a series' name into its metric's and its selector, which may be empty.
func (d *Detector) cutSelector(name string) (metric, selector string) {
	if at := strings.LastIndexByte(name, '{'); at > 0 && strings.HasSuffix(name, "}") && !d.knows(name) {
		return name[:at], name[at:]
	}
	return name, ""
}

// lookUp returns the series of a line that has a name, or nil. With no selector that is the first.
func (d *Detector) lookUp(line int, name string) (*metric, *series) {
	name, selector := d.cutSelector(name)
	for _, m := range d.ranks(name) {
		if line < len(m.series) && (selector == "" || m.series[line].Selector == selector) {
			return m, &m.series[line]
		}
	}
	return nil, nil
}

// Expect makes a line have a sibling that other collectors test. Here it may read like another, and pass for a standby.
func (d *Detector) Expect(line int, name string) {
	if _, selector := d.cutSelector(name); selector != "" {
		d.find(line, name)
	}
}

// find returns the series of a line that another collector has named, and makes it if need be. It returns nil if that is not tested.
func (d *Detector) find(line int, name string) (*metric, *series) {
	name, selector := d.cutSelector(name)
	id, tested := d.Metric(name)
	if !tested {
		return nil, nil
	}
	siblings := d.Siblings(line, id)
	switch at := slices.IndexFunc(siblings, func(s Sibling) bool { return s.Selector == selector }); {
	case at >= 0:
		id = siblings[at].ID
	case selector == "": // The other collector tested only the series that came first.
		d.Select(line, id, "")
	case siblings == nil: // What has been learnt here may be of another sibling.
		d.Clear(line, id)
		d.Select(line, id, selector)
	default:
		if id, tested = d.AddSibling(line, id, selector); !tested {
			return nil, nil
		}
	}
	d.metrics[id].grow(len(d.lines))
	return d.metrics[id], &d.metrics[id].series[line]
}
