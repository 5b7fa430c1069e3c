package detect

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A metric holds only the series that lines really have, each in a slot. A line may have several, such as one for each
// interface: they are siblings. A series' key is its metric's name and its selector, as in "ifOperStatus{ifName=dsl0}".

// These bound the series of one line and metric, of one line, and of all. The first leaves room for 64 channels to be numbered anew.
const (
	MaxSiblings   = 128
	MaxLineSeries = 1024
	mostSeries    = 1 << 20
)

// A ref is where a series is.
type ref struct{ metric, slot int32 }

// A lineIndex lists a line's series, in the order of their metrics.
type lineIndex struct {
	refs   []ref
	totals []*pingTotals
}

// A binding says whose a series is, and what feeds it. Unlike the series itself, it is touched by every sample. Exported fields are saved.
type binding struct {
	Line    int32
	sibling bool // its line has other series of its metric
	// Claimed says that Source is known. It is not for a series that an earlier release saved: see series_claim.go.
	Claimed bool
	// Unlike counts the recent polls in which a replica's value was far from the source's.
	Unlike  uint8
	excused bool  // its line can do without it: see reviewSiblings
	Began   int64 // the time of its first sample, or of the series that it has replaced
	Source  stream.Source
	Rare    *rarities // nil for most
}

// rarities is what a binding needs only for a state, a sum of deltas, a rival or a sibling that has stopped.
type rarities struct {
	// Repeats counts the recent samples of a state that had not changed, and Gap is the time before the last: see read_on_change.go.
	Repeats uint8
	Form    stream.Form
	Gap     int64
	// EarlierGap is the time before the sample that the last repeat followed.
	EarlierGap int64
	// Unknown says that a change of the state may have been lost.
	Unknown bool
	// DoubtedAt is when a sample of it could not be taken, if none has come since. Previous is its sample before the newest.
	DoubtedAt int64
	Previous  stream.Sample
	// Settled is the time up to which its samples no longer show that its link is in use: see noteWorked.
	Settled int64
	// Replaced says that the state goes on under other labels, and Rivalled that it may: see series_replaced.go.
	Replaced, Rivalled bool
	// OnlyReadBack says that the collector was not there when the state was sent, nor when any sibling began.
	OnlyReadBack bool
	// held is its relay's word. revived says that it was replaced until it was sent again, and has yet to get its name back.
	held    holding
	revived bool
	// diedUnsaved is nil unless its link went down in a time whose polls a crash has lost: see series_lost_polls.go.
	diedUnsaved *lostPolls
	// deniedAt is the time before which the source's samples cannot pass the line, since a rival has found it down.
	deniedAt int64
	// Summed says that the series has been added up from deltas.
	Summed bool
	// swapped says that it may have changed numbers with a sibling: see series_renumber.go.
	swapped bool
	// UpAtZero says that it is a light that has only been 0 while its links were up, as they have been since upSince: see read_zero_light.go.
	UpAtZero bool
	upSince  int64
	// doubling is nil until it has had two values in one poll: see read_doubled.go.
	doubling *doubling
	// LostFault is when the fault began during which it stopped, or 0.
	LostFault int64
	// Heir is the selector of the series that was taken to go on from it: see series_rename.go.
	Heir string
	// Yielded says that it has stopped, and another channel has taken its place.
	Yielded bool
	// pausedAt is the time of its last sample, while its line goes on by another series in its place: see series_runs.go.
	pausedAt int64
	// targets is nil until its labels change: see series_targets.go.
	targets *targets
	// Its verdict stands until standsUntil, since a replica is about to take over. Until untestedUntil, a rival's samples are coming.
	standsUntil, untestedUntil int64
	// These are the time of its last sample that was over MaxDelay old, and the gap before that: see read_slow_polls.go.
	agedAt, agedGap int64
}

// noRarities is never written.
var noRarities rarities

// rare is for reading only.
func (o *binding) rare() *rarities { return cmp.Or(o.Rare, &noRarities) }

func (o *binding) editRare() *rarities {
	if o.Rare == nil {
		o.Rare = new(rarities)
	}
	return o.Rare
}

var unlabelled = new(stream.Identity)

func (s *series) name(m *metric) string { return m.name + s.Selector }

// bound returns a series' metric and binding.
func (d *Detector) bound(r ref) (*metric, *binding) {
	m := d.metrics[r.metric]
	return m, &m.bindings[r.slot]
}

// at takes a series in hand: see metric.at. A sealed window is learnt first, since its proposals are for the series as they were.
func (d *Detector) at(r ref) (*metric, *series, *binding) {
	d.Learn()
	m, o := d.bound(r)
	return m, m.at(r.slot), o
}

// view is at for a caller that changes nothing. Its copy of the series is valid until the next call, or any test.
func (d *Detector) view(r ref) (*metric, *series, *binding) {
	m, o := d.bound(r)
	return m, m.series.read(int(r.slot), &d.scratch.series), o
}

// seriesOf yields a line's series.
func (d *Detector) seriesOf(line int) iter.Seq2[*metric, *series] {
	return func(yield func(*metric, *series) bool) {
		for _, r := range d.index[line].refs {
			if m, s, _ := d.at(r); !yield(m, s) {
				return
			}
		}
	}
}

// siblings returns a line's series of one metric, and where they begin among all of its own.
func (d *Detector) siblings(line int, id MetricID) (found []ref, from int) {
	refs := d.index[line].refs
	for from < len(refs) && refs[from].metric < int32(id) {
		from++
	}
	to := from
	for to < len(refs) && refs[to].metric == int32(id) {
		to++
	}
	return refs[from:to], from
}

// addSeries gives a line another series of a metric.
func (d *Detector) addSeries(line int, id MetricID, o binding) ref {
	m := d.metrics[id]
	if n := m.series.len(); n == cap(m.series.rows) { // Most metrics end with one for each line.
		room := max(2*n, 1)
		if n < len(d.lines) {
			room = min(room, len(d.lines))
		} else {
			room = n + max(n/8, 1)
		}
		m.series.rows, m.bindings = append(make([]row, 0, room), m.series.rows...), append(make([]binding, 0, room), m.bindings...)
	}
	o.Line = int32(line)
	m.series.rows, m.bindings = append(m.series.rows, row{}), append(m.bindings, o)
	r := ref{int32(id), int32(m.series.len() - 1)}
	d.enter(r)
	return r
}

// enter adds a series to its line's index.
func (d *Detector) enter(r ref) {
	m, o := d.bound(r)
	o.Source.Identity = d.share(int(o.Line), *cmp.Or(o.Source.Identity, unlabelled))
	others, from := d.siblings(int(o.Line), MetricID(r.metric))
	if o.sibling = len(others) > 0; o.sibling {
		m.bindings[others[0].slot].sibling, m.several = true, true
	}
	of := &d.index[o.Line]
	of.refs, d.total = slices.Insert(of.refs, from+len(others), r), d.total+1
}

// reindex is for when series have moved.
func (d *Detector) reindex() {
	d.index, d.total, d.claims = make([]lineIndex, len(d.lines)), 0, nil
	for id, m := range d.metrics {
		m.several = false
		for slot := range m.bindings {
			d.enter(ref{int32(id), int32(slot)})
		}
	}
	d.generation++
}

// regroup gives each series the line that a function names, and drops those for which that is -1.
func (d *Detector) regroup(lineOf func(*metric, *series, *binding) int) {
	slots := make([][]int, len(d.metrics))
	for id, m := range d.metrics {
		moved, kept := make([]int, m.series.len()), 0
		for slot, s := range m.series.all {
			moved[slot] = -1
			if line := lineOf(m, s, &m.bindings[slot]); line >= 0 {
				moved[slot], m.bindings[slot].Line = kept, int32(line)
				kept++
			}
		}
		m.series.keep(moved)
		m.bindings = keepSlots(m.bindings, moved)
		d.buffer.move(MetricID(id), moved)
		slots[id] = moved
	}
	d.verdicts.moveSeries(slots)
	d.reindex()
}

// cutSelector splits a series' key into its metric's name and its selector, which may be empty.
func (d *Detector) cutSelector(key string) (metric, selector string) {
	if at := strings.LastIndexByte(key, '{'); at > 0 && strings.HasSuffix(key, "}") && !d.knows(key) {
		return key[:at], key[at:]
	}
	return key, ""
}

func (d *Detector) hasRoom(line int, id MetricID) bool {
	siblings, _ := d.siblings(line, id)
	return len(siblings) < MaxSiblings && len(d.index[line].refs) < MaxLineSeries && d.total < mostSeries
}

// open returns a new series for a stream. With no room, it takes the slot of the sibling that has been gone for longest, if one is not missed.
func (d *Detector) open(line int, id MetricID, identity *stream.Identity) (_ ref, opened bool) {
	fresh := binding{Line: int32(line), Claimed: true, Source: stream.Source{Identity: identity}, sibling: true}
	var r ref
	if d.hasRoom(line, id) {
		r = d.addSeries(line, id, fresh)
	} else {
		siblings, _ := d.siblings(line, id)
		gone := slices.DeleteFunc(slices.Clone(siblings), func(r ref) bool { return !d.spare(d.view(r)) })
		if len(gone) == 0 {
			return r, false
		}
		d.beforeChange()
		m := d.metrics[id]
		r = slices.MinFunc(gone, func(a, b ref) int { return cmp.Compare(m.at(a.slot).Until, m.at(b.slot).Until) })
		*m.at(r.slot), m.bindings[r.slot] = series{}, fresh
		d.generation++
	}
	d.rename(line, id, identity.Part)
	return r, true
}

// group returns a line's series of a metric that have the same declared labels.
func (d *Detector) group(line int, id MetricID, part stream.Labels) (found []ref) {
	siblings, _ := d.siblings(line, id)
	for _, r := range siblings {
		if _, o := d.bound(r); o.Claimed && o.Source.Part == part {
			found = append(found, r)
		}
	}
	return found
}

// telling returns the names of the undeclared labels that tell some series apart.
func (d *Detector) telling(group []ref) []string {
	rests := make([]stream.Labels, len(group))
	for i, r := range group {
		_, o := d.bound(r)
		rests[i] = o.Source.Rest
	}
	return stream.Telling(rests)
}

// rename gives the series of a group their selectors, which depend only on their labels.
// A state that has been replaced has no say, since a collector that came later may never hear of it.
func (d *Detector) rename(line int, id MetricID, part stream.Labels) {
	group := d.group(line, id, part)
	tellingAll := d.telling(group)
	telling := tellingAll
	if slices.ContainsFunc(group, d.isReplaced) {
		telling = d.telling(slices.DeleteFunc(slices.Clone(group), d.isReplaced))
	}
	if len(group) > 1 { // A rival of one may now be another's.
		d.generation++
	}
	for _, r := range group {
		m, o := d.bound(r)
		if d.isReplaced(r) {
			m.series.rename(r.slot, o.Source.Selector(tellingAll))
		} else {
			m.series.rename(r.slot, o.Source.Selector(telling))
		}
	}
}
