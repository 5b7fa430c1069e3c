package memory

import (
	"cmp"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

const (
	// A blamed series must be calm for calmWindows and levelPolls, since its fault may come and go.
	calmWindows, levelPolls = 32, 4
	// One whose faults need counting must be calm for countedPolls, which a line that loses 15% gives about once in 10,000 tries.
	countedPolls = 60
	// One that is within its anchor, and never calm for so long, is let off after mostTries times as long.
	mostTries = 8
	// A delay that has been outside its anchor for lastingWindows is no spike. A rise of less than the allowance may be a download's for spellWindows.
	lastingWindows, spellWindows = 3, 16
	// A collector that was following a fault, and is back within briefWindows, can have missed no other.
	briefWindows = 3
	// An anchor whose series is not waited for is dropped after forgetAfter without samples.
	forgetAfter = 24 * time.Hour
	// A series that had stopped is waited for until levelPolls are overdue, but no longer than longestResume.
	longestResume = time.Hour
)

// A check holds one series against one anchor.
type check struct {
	// told is the anchor as the cluster gave it. It is Pending if the cluster has no level, and the series is then Unknown.
	told anchor.Anchor
	// place is this collector's, or nil if that is not known.
	place *place
	// near says that it is among those of the collectors who measured the anchor.
	near bool
	// hidden says that its delay has seemed well here from the start, and may only have its fault on a shorter path: see locate.
	hidden bool
	// leeway is how much further it may then be all the same, unless its own committee measured the anchor.
	leeway float32
	// vote is its part in places.misfits.
	vote int
	// unlisted says that the cluster has no anchors for the line, so the collector has made this one up.
	unlisted bool
	// guessed says that its series has other labels than its anchor: see relabelled.go.
	guessed bool
	// unheard says that it is of a state that is sent on change, and has been ignored. Nobody knows that until it is sent again.
	unheard bool
	// series is the name under which its samples have come, if any have.
	series   string
	anchored bool // it is tested against the anchor
	shifted  bool // it is tested against a level of its own, that its fault is known to be above
	// witnessed says that this test has found it a clear fault, and so will find its repair too.
	witnessed bool
	// fitted says that it has been within the anchor while the line had no unexplained fault. A later fault would show here.
	fitted bool
	// excused says that the others have seen the line well without its samples.
	excused bool
	// due says that its metric is one that no line can do without, whatever the others have seen.
	due  bool
	done bool // its series has become Own, and needs nothing more
	// fault is the furthest that it has been outside the anchor.
	fault float32

	outside  int           // windows in which it was
	outvoted int           // windows in a row in which it was outside, and the others saw the line well
	warmIn   int64         // the window since which its own baseline has been warm, or 0
	calm     spell         // in a row
	watched  spell         // with samples
	missing  time.Duration // without any

	countedTo time.Time // the last sample that the spells have taken
}

// A sighting is what the collector has seen of a fault in one series. It outlasts a restart, as a check does not.
type sighting struct {
	// Met is how far over its anchor a delay that had the fault was at first, or 0 if it was well.
	Met *float32 `json:"met,omitempty"`
	// It has gone outside its anchor Spells times, for Windows in all. Out says that it is there now.
	Spells  int  `json:"spells,omitempty"`
	Windows int  `json:"windows,omitempty"`
	Out     bool `json:"out,omitempty"`
	// Ignored says that the config ignored its metric, by which it is then listed, while its line was being checked.
	Ignored bool `json:"ignored,omitempty"`
	// followedTo is the time of its last sample before a restart, if it had lately alerted.
	followedTo time.Time
}

func (s sighting) after(outside bool) sighting {
	s.Spells, s.Windows, s.Out = s.Spells+oneIf(outside && !s.Out), s.Windows+oneIf(outside), outside
	return s
}

// steady reports whether the fault is not one that comes and goes, so that a shorter calm shows its repair.
func (s sighting) steady() bool { return s.Spells == 1 && s.Windows >= calmWindows }

// A spell is measured in both windows and polls, since a series' pace may change.
type spell struct{ windows, polls float64 }

func (s spell) after(window time.Duration, of detect.Series) spell {
	return spell{s.windows + 1, s.polls + float64(window)/float64(of.Interval)}
}

func (s spell) lasts(need spell) bool { return s.windows >= need.windows && s.polls >= need.polls }

// renew takes a later answer. A new level, or new blame, begins the check again.
func (c *check) renew(a anchor.Anchor) {
	was := c.told
	was.Mark(anchor.Stopped|anchor.Blamed, false)
	is := a
	is.Mark(anchor.Stopped|anchor.Blamed, false)
	if was.Sizes[anchor.Fault], is.Sizes[anchor.Fault] = 0, 0; was != is && !c.witnessed {
		c.anchored, c.outside = false, 0
	}
	if a.Has(anchor.Blamed) && !c.told.Has(anchor.Blamed) && !c.witnessed {
		c.anchored, c.done, c.excused, c.calm, c.watched = false, false, false, spell{}, spell{}
	}
	c.told, c.unlisted = a, false
}

// anchor returns what the series is held against. Nobody has said where an unexplained fault is, so any series may have it.
func (c *check) anchor(l *line) *anchor.Anchor { return new(c.adjusted(l)) }

// adjusted is apart from anchor so that the result can stay on the caller's stack.
func (c *check) adjusted(l *line) anchor.Anchor {
	a := c.told
	if l.past&anchor.Unexplained != 0 && (!l.explained || c.outside > 0) && !c.fitted && !a.Has(anchor.Stopped) {
		a.Mark(anchor.Blamed, true)
	}
	if a.Has(anchor.Blamed) {
		a.Sizes[anchor.Fault] = cmp.Or(a.Sizes[anchor.Fault], c.fault)
	}
	a.Mark(anchor.Distrusted, a.Has(anchor.Distrusted) || c.guessed)
	// A place is known after a poll of the other lines, if at all.
	a.Mark(anchor.Near, !l.moved && (c.near || c.place == nil && c.watched.polls < 2))
	c.place.move(&a)
	if a.Has(anchor.Near) && !a.Has(anchor.Blamed) && l.past&anchor.Familiar == 0 {
		a.Sizes[anchor.Above] += c.leeway
	}
	// If nobody is left to say that the line is well, its distance excuses no more than twice the delay that the place explains.
	if c.place != nil && !l.well && !l.watched && !a.Has(anchor.Near|anchor.Blamed) {
		if doubled := max(a.Level+c.place.Most, 2*c.leeway); doubled < c.leeway/leewayShare {
			a.Mark(anchor.Near, true)
			a.Sizes[anchor.Above] += doubled
		}
	}
	return a
}

// onTrial reports whether a series must be calm for a while before its line is called healthy. The blame may be from before a second fault.
// The anchor would show that in a level. But one that needs counting, or that began while the collector was down, shows only in time.
// So does one that needs counting, and was found outside its anchor.
func (c *check) onTrial(l *line, s detect.Series) bool {
	return c.anchor(l).Has(anchor.Blamed) || c.anchored && c.outside > 0 && s.Counted() ||
		l.open && !c.fitted && !c.told.Has(anchor.Stopped) && (s.Counted() || s.Own())
}

// awaited reports whether the line cannot be called healthy without a check's series.
func (c *check) awaited(l *line) bool {
	return c.anchor(l).Has(anchor.Blamed) || c.unheard || !c.told.Has(anchor.Stopped) && !c.excused && !l.restarted && !l.reconfigured
}

// mayResume reports whether a series that had stopped before a restart is still waited for. It may have come back meanwhile, and shown the fault that nobody has explained.
func (c *check) mayResume(l *line, s detect.Series, started time.Time) bool {
	unexplained := l.past&anchor.Unexplained != 0 && !l.explained
	return unexplained && c.told.Has(anchor.Stopped) && s.Last.Before(started) && c.missing <= min(levelPolls*s.Interval+s.Interval/2, longestResume)
}

// reason returns why a series that has had samples keeps its line from being called healthy, if it does.
func (c *check) reason(l *line, s detect.Series, started time.Time, window time.Duration) Reason {
	a, own := c.anchor(l), s.Own()
	switch fit := s.Fit(a); {
	case own && c.mayResume(l, s, started):
		return NoSamples
	case own && !c.onTrial(l, s), c.witnessed, fit == detect.Void:
		return ""
	case own && s.Last.Before(started):
		return NoSamples
	case own:
	case a.Has(anchor.Pending) && s.Leveled() && !l.founder:
		return NoAnchor
	case fit == detect.Outside || fit == detect.Misled:
		return Outside
	case fit == detect.Undecided && (!l.reconfigured || !a.Has(anchor.Stopped)): // Undoing a config must not blind every line for a poll.
		return Recovering
	}
	now := *c
	if s.Last.After(c.countedTo) { // The window that is closing counts too.
		now.calm = c.calm.after(window, s)
	}
	if c.onTrial(l, s) && !now.proven(l, s) {
		return Recovering
	}
	return ""
}

// proven reports whether a series has been calm for long enough to show that it has no fault.
// One poll shows that a link is up, or that a level is at a baseline of this collector's own.
func (c *check) proven(l *line, s detect.Series) bool {
	var need spell
	switch {
	case s.Own():
	case s.Leveled() && !s.Counted() && c.told.Kind == anchor.NoLevel && !c.told.Has(anchor.Pending): // It is too fitful to show a fault.
		return true
	case s.Leveled() && l.seen[s.Name].steady():
		need = spell{detect.WarmUp, levelPolls}
	case s.Leveled() || !l.listed: // With no anchors, the fault may be in a series that has yet to come.
		need = spell{calmWindows, levelPolls}
	}
	if s.Counted() {
		// A running total misses no error between its polls, so a few will do where the fault is known to be in another series.
		if need.polls = countedPolls; s.Own() && c.told.Kind == anchor.Counter && !c.anchor(l).Has(anchor.Blamed) {
			need.polls = levelPolls
		}
	}
	return s.Current() && s.Calm() && c.calm.lasts(need) || c.watched.lasts(spell{mostTries * calmWindows, mostTries * max(need.polls, levelPolls)})
}

// standsStill reports whether a series' last sample was of its line's time without power, and so says nothing of what its anchor holds.
func (c *check) standsStill(l *line, s detect.Series) bool {
	holdsSomething := c.told.Kind != anchor.NoLevel || c.told.Has(anchor.Worked)
	return s.PassedOver() && holdsSomething && !l.founder
}

// follow takes a window into the check of a series that has had samples.
func (m *Memory) follow(window int64, l *line, c *check, s detect.Series, news *News, faulty, vouched bool) {
	a := c.anchor(l)
	s.ReadAs(a)
	fit, blamed, onTrial := s.Fit(a), a.Has(anchor.Blamed), c.onTrial(l, s)
	own, polled := s.Own(), !s.Last.Before(m.started)
	within := own || fit == detect.Within
	if c.countedTo = s.Last; s.Current() && polled {
		if c.calm, c.watched = c.calm.after(m.window, s), c.watched.after(m.window, s); !within || !s.Calm() {
			c.calm = spell{}
		}
	}
	if s.Learning() {
		c.warmIn = 0
	} else if c.warmIn == 0 {
		c.warmIn = window - 1
	}
	c.anchored = c.anchored && (fit != detect.Misled || c.witnessed) && (s.Warm() || a.Kind == anchor.NoLevel || !s.Leveled())
	seen := l.seen[s.Name]
	resumed := m.started.Sub(seen.followedTo) < briefWindows*m.window
	c.witnessed = (c.anchored || !s.Leveled() || s.Probes()) && (c.witnessed || resumed || l.clear && s.Alerting())
	unknown := a.Has(anchor.Pending) && s.Leveled() && !l.founder
	c.fitted = c.fitted || within && !onTrial && !own
	if fit == detect.Outside && !own && (c.near && !l.moved || s.Fit(&c.told) == detect.Outside) {
		c.outside, c.fault = c.outside+1, max(c.fault, s.Distance(a))
		l.explained = l.explained || faulty && !s.Placed()
		if s.Disown(); c.anchored {
			s.Suspect()
		}
	}
	if seen = seen.after(fit == detect.Outside && !own); seen.Spells > 0 {
		l.seen[s.Name] = seen
	}
	vouched = vouched && !a.Has(anchor.Stopped) // The others pass the line without this series.
	// A dead reading is no sign of other units. The others may know that the line is off, before this collector does.
	c.outvoted = (c.outvoted + 1) * oneIf(!within && vouched && !s.Lifeless())
	foreign := !own && m.places.foreign(c, s, fit) && !within && !blamed

	switch {
	case own && c.mayResume(l, s, m.started):
		c.missing += m.window
	case own:
		c.done = !onTrial || l.clear && s.Alerting() || polled && c.proven(l, s)
	case c.anchored && (c.outvoted > calmWindows || foreign): // The anchor does not fit what this collector is sent.
		s.Forget()
		*c = check{told: c.told, outvoted: 1, vote: c.vote}
	case c.anchored:
		if c.done = !s.Alerting() && (within || c.witnessed) && c.proven(l, s); c.done && !blamed {
			s.Remember(a)
		}
	case !foreign && s.Alerts(a, c.place != nil || l.past&anchor.Familiar != 0 && !s.Probes()) && c.needsAnchor(l, s, a, fit, vouched):
		s.Inherit(a, fit == detect.Within && !blamed)
		c.anchored, c.calm, c.watched = true, spell{}, spell{}
	case fit == detect.Outside && !vouched && c.knownFault(l, s) > 0:
		c.shifted = s.InheritFault(a, c.knownFault(l, s)) || c.shifted
	case fit == detect.Misled && c.shifted: // It has been seen to go from its fault to a level that the anchor allows.
		s.Inherit(a, true)
		c.anchored, c.witnessed = true, true
	case fit == detect.Misled, unknown && !s.Steady() && !s.Alerting() && c.calm.lasts(spell{levelPolls, levelPolls}):
		s.Forget() // It was learnt during a fault that has ended.
	case vouched && c.warmIn != 0 && news.Window >= c.warmIn && (unknown || c.outvoted > calmWindows && (foreign || l.contested || !s.Alerts(a, false))):
		if c.done = s.Steady(); !c.done {
			s.Forget()
		} else if foreign {
			m.places.noteShift(s, a)
		}
	case foreign && !faulty && c.warmIn != 0 && s.Calm() && m.places.shiftedAlike(s, *a):
		c.done = true
	case fit == detect.Void, within && l.founder && a.Has(anchor.Pending):
		c.done = true
	case within && !unknown && c.warmIn != 0 && l.settled(faulty) && (!onTrial || c.proven(l, s)):
		if s.Remember(a); c.place != nil {
			s.NoteRise(&c.told, c.place.fault(s, &c.told, s.Allowance(&c.told)))
		}
		c.done = true
	}
}

// knownFault returns the size of a fault that a series has wherever it is measured from, or 0.
// Either its earlier collectors are finding it, or it has lasted and is too large for this collector's place, or for any.
func (c *check) knownFault(l *line, s detect.Series) float32 {
	switch {
	case c.told.Has(anchor.Distrusted), c.guessed, c.hidden:
	case l.watched && !c.shifted && c.told.Has(anchor.Blamed):
		return c.anchor(l).Sizes[anchor.Fault]
	case s.Alerting(), c.place != nil && c.place.single && !l.found:
	case c.place != nil && c.outside >= spellWindows:
		return c.place.fault(s, &c.told, s.Allowance(c.anchor(l)))
	case c.place != nil && (c.outside >= lastingWindows || c.told.Has(anchor.Blamed)):
		return c.place.fault(s, &c.told, s.Allowance(&c.told))
	case c.outside >= lastingWindows:
		return s.BeyondDistance(&c.told)
	}
	return 0
}

// needsAnchor reports whether a series should be tested against its anchor. A baseline of the collector's own fits its
// samples better, so that is only if the series may be faulty, or its line is reported and cannot wait for a warm-up.
func (c *check) needsAnchor(l *line, s detect.Series, a *anchor.Anchor, fit detect.Fit, vouched bool) bool {
	switch {
	case fit == detect.Outside:
		return !vouched
	case fit == detect.Void || fit == detect.Undecided || a.Kind == anchor.NoLevel:
		return false
	}
	return a.Has(anchor.Blamed) || l.reported && s.Learning() && c.outside == 0 && !s.Erratic(a)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
