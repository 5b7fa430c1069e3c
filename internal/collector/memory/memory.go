// Package memory decides when a collector's baselines can be believed.
//
// A baseline that is learnt during a fault takes the fault for normal. So the collector checks each series
// of a line that is new to it against the cluster's anchor (package anchor). A series is in one of these states:
//
//	state      the line reads                          it ends
//	Asking     blind                                   with the cluster's answer
//	Checking   healthy while it is within its anchor   after a warm-up within it
//	Anchored   as the test against the anchor says     when it has been calm for long
//	Unknown    blind, since it has no anchor           with an anchor, or an acceptance
//	Own        as the test says                        if its baseline is lost
//
// A series becomes Anchored if it is blamed or outside its anchor, or if its line is reported before its warm-up is over.
// But one whose level depends on who measures it never does, and its line is blind while it is outside,
// unless the collector's place does not explain that, or it has measured the fault beside those who had the line before.
// In every state, an alert that cannot be a repair is reported.
// If the others see a line well without this collector, what it has learnt of that line becomes its own. But that does not
// outweigh an anchor which holds wherever it is measured from, unless they have seen a repair, or most of its lines miss theirs too.
// A line that is off has been seen well by nobody, and the samples of its time without power bring no check nearer its end.
//
// A collector's place is how much further from its lines it is than their anchors say. It is known once most of its
// other lines are well, and at least four. One line may be further still, by an allowance. A collector that has only
// lost its disk gets none, and a successor in the same place a tenth. A delay that had the fault gets at most a quarter
// of that fault, and one that nobody else judges at most its own size. A delay beyond the allowance alerts if:
//
//   - The place is known, and the rise is also more than the other lines differ by.
//   - The old collectors are still finding the fault, as in a planned change.
//   - It had the fault, and is still over its anchor by as much: see locate.
//   - It rose by over 300 ms and twice the allowance, and the metric's unit is known.
//
// A probe that has never answered the new collector alerts if most of its other lines answer, or if the cluster had
// found the fault in it. A metric that nobody has declared alerts in the second case, or if this committee measured its anchor.
//
// After a restart a series is still Own, but the collector may have missed a fault's onset. So it asks about
// the lines that are not well, and calls none healthy until each series that the cluster blames has been calm.
//
// line.go and check.go have the rules, relabelled.go which anchor a series with new labels gets, place.go where the collector is,
// offer.go what the collector gives the cluster, and accept.go what an acceptance does.
package memory

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// These count windows.
const (
	// A line is asked about again after askAgain if there was no answer, and after askAgainIfBlind if the answer leaves it blind.
	askAgain, askAgainIfBlind = 2, 8
	// The word that a line is new holds for newFor. Nobody can have warmed up on it since.
	newFor = 2 * askAgainIfBlind
)

// Memory goes with one Detector, and uses its positions for lines. It is not safe for concurrent use.
type Memory struct {
	detector *detect.Detector
	window   time.Duration

	// These are by line name. A line is in lines only until all its series are Own.
	lines   map[string]*line
	pending map[string]*acceptance
	absent  map[string]*absence
	offered map[string][]byte // see offer.go
	names   anchor.Names      // of those
	places  places

	shared, wellShared map[string]bool // see shared.go

	// unmoved has, by position, the turn in which a line was last found not to have moved, or 0.
	unmoved []int64
	// offer reuses these, since a poll may ask it about every line.
	anchors, before []anchor.Anchor
	room            pairRoom

	started  time.Time // this run
	accepted int64     // the serial of the last acceptance acted on
	unsaved  bool
}

// New returns a Memory that knows no line.
func New(detector *detect.Detector, window time.Duration) *Memory {
	room := pairRoom{exact: map[anchor.Key]int{}, sole: map[string]int{}}
	return &Memory{detector: detector, window: window, room: room, places: newPlaces(), lines: map[string]*line{}, pending: map[string]*acceptance{}, absent: map[string]*absence{}, offered: map[string][]byte{}, wellShared: map[string]bool{}}
}

// Move comes before the Detector's SetLines. It returns whether each of the lines was there before.
func (m *Memory) Move(index map[string]int, now time.Time) (kept []bool) {
	m.noteAbsences(index, now)
	m.unmoved = nil
	kept = make([]bool, len(index))
	for _, name := range m.detector.Lines() {
		if position, stays := index[name]; stays {
			kept[position] = true
		} else {
			delete(m.lines, name)
			delete(m.pending, name)
			delete(m.offered, name)
			m.places.forget(name)
		}
	}
	for name, position := range index {
		if !kept[position] {
			m.lines[name] = newLine()
		}
	}
	return kept
}

// Rewind forgets all that is dated from a window on. It is called at a start, and when the time is set back.
func (m *Memory) Rewind(window int64, now time.Time) {
	for _, l := range m.lines {
		l.since, l.askAt, l.answeredIn, l.passedIn = min(l.since, window), min(l.askAt, window), min(l.answeredIn, window-newFor), min(l.passedIn, window)
		l.offIn = min(l.offIn, window)
		for _, c := range l.checks {
			c.warmIn = min(c.warmIn, window)
		}
	}
	// Serials follow the time. Only a restore sets it back this far, and that undoes the acceptance.
	if m.started = now; m.accepted > now.Add(clock.MostSetBack).UnixMilli() {
		m.accepted = now.UnixMilli()
	}
}

// News is what the cluster last said of the Detector's lines.
type News struct {
	// Faulty lines have an active fault, and Blind ones had no verdict in the last window.
	Faulty, Blind lineset.Bitmap
	// Reported lines are in the duty that is reported now. The rest are coming, and others judge them.
	Reported lineset.Bitmap
	// Told is false if it has said nothing of these lines yet.
	Told bool
	// Window is the last that it is sure to cover, and Fresh says that this is about the present one.
	Window int64
	Fresh  bool
}

// Well reports whether a majority of a line's collectors have called it healthy or off, and it has no active fault.
func (n *News) Well(line int) bool {
	return n.Told && !n.Faulty.Has(uint32(line)) && !n.Blind.Has(uint32(line))
}

// Due returns the lines to ask about among some, by their places in that list, and makes them due again later.
// If there are more than most, faulty lines come first.
func (m *Memory) Due(window int64, names []string, index map[string]int, news *News, most int) (places []uint32) {
	for _, faulty := range []bool{true, false} {
		for place := 0; place < len(names) && len(places) < most && len(m.lines) > 0; place++ {
			position, l := index[names[place]], m.lines[names[place]]
			if l != nil && news.Faulty.Has(uint32(position)) == faulty && l.due(window, news.Well(position), faulty) {
				places, l.askAt = append(places, uint32(place)), window+askAgain
			}
		}
	}
	slices.Sort(places)
	return places
}

// Take takes the cluster's answer about a line, to a question that was asked in some window.
func (m *Memory) Take(window int64, name string, answer anchor.Line) {
	l := m.lines[name]
	if l == nil || l.answered && window < l.answeredIn {
		return
	}
	answer = m.recall(name, answer)
	answer.Anchors = m.takeShared(name, l, answer)
	answer.Anchors = m.takeOff(name, answer)
	wasOpen := l.open
	l.open = answer.Past&anchor.Unexplained != 0 || slices.ContainsFunc(answer.Anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Blamed) })
	l.contested = l.contested || l.open && !l.answered && !l.restarted
	l.answered, l.answeredIn, l.past, l.listed = true, window, answer.Past, len(answer.Anchors) > 0
	before := map[anchor.Key]*check{}
	for _, c := range l.checks {
		if l.restarted && l.open && !wasOpen { // The news of a fault from before the restart may come after it.
			c.done = false
		}
		before[c.told.Key] = c
	}
	l.checks = slices.DeleteFunc(l.checks, func(c *check) bool { return l.listed || !c.unlisted })
	for _, a := range answer.Anchors {
		if m.detector.Ignores(a.Metric) { // The config may be undone, or be that of another region.
			a.Marks = a.Marks&^anchor.Blamed | anchor.Stopped
			l.seen[a.Metric] = sighting{Ignored: true}
		}
		c := cmp.Or(before[a.Key], new(check))
		due, optional := m.detector.Expects(a.Metric)
		c.due = due
		a.Mark(anchor.Stopped, a.Has(anchor.Stopped) || optional)
		if c.unheard = l.seen[a.Metric].Ignored && m.detector.HoldsState(a.Metric); c.unheard {
			a.Mark(anchor.Stopped, false)
		}
		c.renew(a)
		l.checks = append(l.checks, c)
	}
}

// Inherited reports whether a line has lately come with anchors that others had learnt before this collector had samples of it.
func (m *Memory) Inherited(name string) bool {
	l := m.lines[name]
	return l != nil && l.listed && !l.founder
}

// IgnoresAll reports whether a line has anchors, and only of metrics that the config ignores.
func (m *Memory) IgnoresAll(name string) bool {
	l := m.lines[name]
	return l != nil && l.listed && !slices.ContainsFunc(l.checks, func(c *check) bool { return !m.detector.Ignores(c.told.Metric) })
}

// Withhold returns a window's p-values, without those that cannot be believed. cut is the largest that is reported.
func (m *Memory) Withhold(window int64, found []float64, index map[string]int, cut float64, news *News) []float64 {
	if len(m.lines)+len(m.pending) == 0 {
		return found
	}
	values := slices.Clone(found)
	for name, l := range m.lines {
		position := index[name]
		p := values[position]
		l.alerts = false
		if l.clear, l.reported = ClearFault(p), news.Reported.Has(uint32(position)); math.IsNaN(p) {
			continue
		}
		// Looking at a line's series takes the time that the forecast saved, so it is done only if this window may change the answer.
		if !l.clear && l.reported && l.doubt.Reason != NoAnchor && l.doubt.Reason != Outside {
			l.doubt = m.doubt(window, position, l, news)
		}
		switch {
		case l.doubt.Reason != "" && (!l.clear || !m.detector.Worsened(position, l.trusts)):
			values[position] = math.NaN()
		case l.clear:
			l.alerts = true
		case l.reported:
			l.passedIn = window
		}
	}
	m.withholdAccepted(values, index, cut)
	return values
}

// ClearFault reports whether a p-value is that of a clear fault.
func ClearFault(value float64) bool {
	if !(value > 0 && value < 1) { // ParseP would word an error for each line that has no verdict.
		return false
	}
	p, _ := fdr.ParseP(value)
	return p >= fdr.Strong
}

// Advance takes the window before this one into each line. It is done once a window, when it delays no report.
func (m *Memory) Advance(window int64, index map[string]int, news *News) {
	m.acceptPolled(index)
	maps.DeleteFunc(m.lines, func(name string, l *line) bool {
		over := m.advance(window, index[name], l, news)
		if m.unsaved = m.unsaved || over && !l.restarted; over {
			delete(m.absent, name)
		}
		return over
	})
	if len(m.lines) == 0 { // A map keeps the room that it has had.
		m.lines = map[string]*line{}
	}
	m.places.update(len(index))
	m.places.ownWell = nil
}

// Unsaved reports whether a series has become Own, or been accepted, since the last call. A crash should not undo that.
func (m *Memory) Unsaved() (unsaved bool) {
	unsaved, m.unsaved = m.unsaved, false
	return unsaved
}

// A Reason says why a collector does not call a line healthy.
type Reason string

// These are labels in the collector's metrics.
const (
	Asking     Reason = "asking"
	NoSamples  Reason = "series_missing"
	NoAnchor   Reason = "no_anchor"
	Outside    Reason = "outside_anchor"
	Recovering Reason = "recovering"
	Accepting  Reason = "accepting"
)

// Reasons lists them all.
var Reasons = []Reason{Asking, NoSamples, NoAnchor, Outside, Recovering, Accepting}

// A Doubt is a Reason, and the metric that it is about if there is one.
type Doubt struct {
	Reason Reason
	Metric string
}

// Doubt returns why a line is not called healthy. It is empty if its verdicts are the test's.
func (m *Memory) Doubt(name string) Doubt {
	if l := m.lines[name]; l != nil && l.doubt.Reason != "" {
		return l.doubt
	}
	if m.pending[name] != nil {
		return Doubt{Reason: Accepting}
	}
	return Doubt{}
}

var advice = map[Reason]string{
	Asking:     "the cluster has yet to say what is normal for it",
	NoSamples:  "its earlier collectors were sent a series that this one is not: start its poller, or accept the line",
	NoAnchor:   "nobody has stored its healthy level: accept the line if it is well",
	Outside:    "it is worse than its anchor, which cannot show a fault to this collector: accept the line if it is well",
	Recovering: "it may be faulty, and has not been calm for long enough",
}

// Why puts the reason for which a line is withheld in words. It returns "" if there is none, or the line is alerting.
func (m *Memory) Why(name string) string {
	switch l := m.lines[name]; {
	case l == nil || l.doubt.Reason == "" || l.alerts:
		return ""
	case l.doubt.Reason == NoAnchor && l.well: // That ends by itself, with its warm-up.
		return wire.Learning
	case l.doubt.Metric == "":
		return advice[l.doubt.Reason]
	default:
		return strconv.Quote(l.doubt.Metric) + ": " + advice[l.doubt.Reason]
	}
}

// Count returns how many lines have a Doubt for some reason.
func (m *Memory) Count(reason Reason) (lines int) {
	if reason == Accepting {
		return len(m.pending)
	}
	for _, l := range m.lines {
		if l.doubt.Reason == reason {
			lines++
		}
	}
	return lines
}

// Ready reports whether the collector could take a line over from those who judge it now. If the line lacks a series that they have, it names the metric.
func (m *Memory) Ready(position int) (ready bool, lacks string) {
	all := m.detector.Survey(position)
	l := m.lines[m.detector.Lines()[position]]
	if l != nil {
		p := m.pair(l, position)
		if lacking := p.lacking(l); len(lacking) > 0 {
			return false, lacking[0].told.Metric
		}
	}
	// One warm series gives a line verdicts, but a fault that another shows would become its baseline.
	learning := slices.ContainsFunc(all, func(s detect.Series) bool { return s.Learning() && !s.Stopped })
	return !learning && (l == nil || l.answered && (l.doubt.Reason == "" || l.past&anchor.Faulty != 0)), ""
}
