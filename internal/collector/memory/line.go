package memory

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A line has a series that is not Own, or may have one that this collector has yet to be sent.
type line struct {
	// restarted says that all its series were Own before a restart.
	restarted bool
	// reconfigured says that the restart was a change of config. That may bring back a series which only its anchor can judge.
	reconfigured bool
	// since is the first window that the cluster's news must cover before the line can leave.
	since int64

	// These are of the cluster's last answer.
	answered   bool
	answeredIn int64 // the window in which it was asked for
	askAt      int64 // the first window in which to ask again
	past       anchor.Past
	open       bool // the line has a fault that may still be there
	listed     bool // it has anchors, so a series that they lack is new to everybody
	checks     []*check

	sampled bool
	// moved says that it may have come by a change. Any other line was this collector's before it lost its disk.
	moved bool
	// founder says that it had samples here before anybody had judged it.
	founder bool
	// contested says that it was faulty when the collector met it, or that those who had it before could not call it healthy.
	// A level that was learnt of it with no anchor is then not offered.
	contested bool
	// found says that its committee still finds its fault.
	found bool
	// watched says that its earlier collectors are still judging its fault, and explained that this one has found it.
	watched, explained bool
	// seen is by series, for those in which this collector may have seen a fault.
	seen map[string]sighting

	// These are of the last window.
	reported bool  // it is in the duty that is reported, and not only coming
	doubt    Doubt // why it is not called healthy
	clear    bool  // the test found a clear fault
	alerts   bool  // and that was reported
	well     bool  // most of its committee called it healthy
	passedIn int64 // the last window in which it was called healthy
	offIn    int64 // the last in which it had no power
}

func newLine() *line {
	return &line{doubt: Doubt{Reason: Asking}, seen: map[string]sighting{}}
}

func (l *line) due(window int64, well, faulty bool) bool {
	switch {
	case window < l.askAt:
		return false
	case !l.answered:
		return !l.restarted || l.reconfigured || !well
	case faulty && !l.settled(faulty):
		return true
	}
	return window >= l.answeredIn+askAgainIfBlind && (l.past&anchor.New != 0 || !l.listed && !l.reported || l.sampled && l.doubt.Reason != "")
}

// settled reports whether the last answer says where any fault that the line has now is.
func (l *line) settled(faulty bool) bool {
	return !faulty || l.past&anchor.Faulty != 0 && (l.past&anchor.Unexplained == 0 || l.explained)
}

// vouched reports whether an honest member that was sure of the line has passed it, in a window in which this collector did not.
// The first news may be of a window that this collector passed itself, before it lost its disk.
func (l *line) vouched(news *News) bool {
	return l.well && news.Fresh && news.Window > l.passedIn && news.Window >= l.since
}

// trusts reports whether a series' baseline is known to be a healthy level.
func (l *line) trusts(s detect.Series) bool {
	return s.Own() || slices.ContainsFunc(l.checks, func(c *check) bool { return c.anchored && c.series == s.Name })
}

// A pairing matches a line's series with its checks.
type pairing struct {
	all []detect.Series
	// checks has each series' check, or nil if it is new to everybody. missing has the checks whose series have had no samples.
	checks, missing []*check
}

// pairRoom is the memory of the last pairing. All lines are paired several times a window while a collector warms up,
// and collecting the garbage of that would take longer than the rest, the more so the larger its heap.
type pairRoom struct {
	all    []detect.Series
	checks []*check
	exact  map[anchor.Key]int
	sole   map[string]int
}

// pair returns the pairing of the line at some position, which is valid until the next call.
// It gives a line that has no anchors a check for each series, as if the cluster lacked only its level.
// An anchor with no labels may be from before they were kept, and goes to its metric's only series.
func (m *Memory) pair(l *line, position int) pairing {
	room := &m.room
	all := m.detector.SurveyInto(room.all, position)
	room.all, room.checks = all, append(room.checks[:0], make([]*check, len(all))...)
	p := pairing{all: all, checks: room.checks}
	if !l.answered {
		return p
	}
	exact, sole := room.exact, room.sole
	clear(exact)
	clear(sole)
	for i, s := range all {
		if _, another := sole[s.Key.Metric]; another {
			sole[s.Key.Metric] = -1
		} else {
			sole[s.Key.Metric] = i
		}
		exact[s.Key] = i
	}
	for _, c := range slices.Backward(l.checks) { // Those with labels come first.
		i, found := exact[c.told.Key]
		if !found {
			i = slices.IndexFunc(all, func(s detect.Series) bool { return s.Was(c.told.Key) })
			found = i >= 0
		}
		if !found && c.told.Labels == 0 {
			i, found = sole[c.told.Metric]
		}
		if found && i >= 0 && p.checks[i] == nil {
			p.checks[i], c.guessed = c, false
		} else {
			p.missing = append(p.missing, c)
		}
	}
	p.guess(l)
	for i, s := range all {
		if !l.listed && p.checks[i] == nil {
			p.checks[i] = &check{unlisted: true, told: anchor.Anchor{Key: s.Key, Marks: anchor.Pending}}
			p.checks[i].told.Mark(anchor.Stopped, s.Own() && s.Stopped)
			l.checks = append(l.checks, p.checks[i])
		}
	}
	return p
}

// mayBeMissing reports whether a series that seems new to everybody may turn out to have an anchor.
// It gets the labels that tell it from another only when that one has come too.
func (p *pairing) mayBeMissing(s detect.Series) bool {
	return slices.ContainsFunc(p.missing, func(c *check) bool { return !c.done && !c.told.Has(anchor.Stopped) && c.told.Metric == s.Key.Metric })
}

// lacking returns the missing checks that the line cannot be called healthy without.
func (p *pairing) lacking(l *line) []*check {
	return slices.DeleteFunc(slices.Clone(p.missing), func(c *check) bool { return c.done || !c.awaited(l) })
}

// lasting orders the reasons by how much they need an operator.
var lasting = []Reason{"", Recovering, NoSamples, NoAnchor, Outside}

// doubt returns why a line cannot be called healthy now.
func (m *Memory) doubt(window int64, position int, l *line, news *News) (worst Doubt) {
	switch faulty := news.Faulty.Has(uint32(position)); {
	case l.restarted && faulty && l.past&anchor.Faulty == 0, !l.answered && !l.restarted:
		return Doubt{Reason: Asking}
	case !l.answered, l.listed && !slices.ContainsFunc(l.checks, func(c *check) bool { return !c.done && (c.series != "" || c.awaited(l)) }):
		return Doubt{}
	}
	p := m.pair(l, position)
	l.sampled = len(p.all) > 0
	l.founder = l.founder || l.sampled && l.past&anchor.New != 0 && window-l.answeredIn <= newFor
	if lacking := p.lacking(l); len(lacking) > 0 {
		worst = Doubt{NoSamples, lacking[0].told.Metric}
	}
	for i, c := range p.checks {
		if c == nil || c.done {
			continue
		}
		if reason := c.reason(l, p.all[i], m.started, m.window); slices.Index(lasting, reason) > slices.Index(lasting, worst.Reason) {
			worst = Doubt{reason, c.told.Metric}
		}
	}
	return worst
}

// advance moves a line's series on, and reports whether all are Own.
func (m *Memory) advance(window int64, position int, l *line, news *News) (over bool) {
	l.since, l.reported = cmp.Or(l.since, window), news.Reported.Has(uint32(position))
	l.moved = l.moved || !l.reported
	// The cluster has an off line as neither faulty nor blind, though nobody has seen it well.
	off := m.detector.Cause(position) == wire.PowerLost
	if off {
		l.offIn = window
	}
	l.well = news.Well(position) && !off && news.Window >= l.offIn
	faulty, blind := news.Faulty.Has(uint32(position)), news.Blind.Has(uint32(position))
	if faulty { // It has come back since its anchors said that it was off.
		m.detector.DisinheritOff(position)
	}
	covered := news.Told && news.Window >= l.since-1
	if l.restarted && !l.reconfigured && (l.clear || covered && news.Well(position)) {
		return true
	}
	if l.doubt = m.doubt(window, position, l, news); !l.answered {
		return false
	}
	if l.founder {
		m.detector.NoteFounded(position)
	}
	p := m.pair(l, position)
	l.contested = l.contested || !l.reported && l.sampled && news.Told && blind
	l.found = faulty && !blind
	l.watched = !l.reported && news.Fresh && l.found
	l.explained = faulty && (l.explained || l.clear && m.detector.Worsened(position, l.trusts))
	vouched := l.vouched(news)
	for _, c := range p.missing {
		if !off {
			c.missing += m.window
		}
		c.calm = spell{} // A guess lapses while its series is not calm.
		c.excused = !c.due && (c.excused || vouched && l.reported && l.sampled)
		c.done = !c.awaited(l) && c.missing > forgetAfter
	}
	for i, s := range p.all {
		c := p.checks[i]
		if c == nil || c.done {
			continue
		}
		c.series, l.restarted = s.Name, l.restarted && s.Own()
		if !c.standsStill(l, s) {
			m.places.note(m.detector.Lines()[position], s, &c.told, vouched)
			c.locate(l, s, m.placeFor(l, s, &c.told))
			m.follow(window, l, c, s, news, faulty, vouched)
		}
	}
	p.endGuessesTogether()
	for i, s := range p.all {
		if c := p.checks[i]; !s.Own() && (c == nil && !p.mayBeMissing(s) || c != nil && c.done) {
			s.SetOwn(true)
			m.unsaved = true
		}
	}
	l.doubt = m.doubt(window, position, l, news)
	unfinished := slices.ContainsFunc(l.checks, func(c *check) bool { return !c.done })
	return !unfinished && (l.founder || l.sampled && covered && l.settled(faulty))
}
