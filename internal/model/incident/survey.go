package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A page stands for one cause. A fibre that was cut during a power cut gives the same alerts as before,
// so the collectors of some of a page's lines are asked for their reasons, for as long as it lasts.

const (
	surveyEvery = 3   // windows
	surveyLines = 16  // of an incident, and as many again of a place within it that may differ
	surveyLimit = 256 // lines in all
)

// Survey is the lines whose reasons a Tracker wants to know, as of a window.
type Survey struct {
	Window int64
	Lines  lineset.Set
	polls  []poll
}

// poll is an incident's part of a Survey.
type poll struct {
	c            *tracked
	struck       int64
	whole, place lineset.Set
	// These count the lines from which each was drawn.
	inWhole, inPlace int
}

// surveying is how far an incident's surveys have got. A new leader starts again, which delays a page by a few windows.
type surveying struct {
	last int64
	// suspect is a place, one of whose lines gave another code. Its tier is tierLine if there is none.
	suspect site
	// These are the windows since which most lines of the incident, and of that place, have departed from its causes.
	wholeSince, placeSince int64
	// former are the causes of its last outage, until this one's are known.
	former causes
}

// Survey returns what to ask after the last window. Its Lines are usually empty.
func (t *Tracker) Survey() Survey {
	s := Survey{Window: t.window}
	due := slices.DeleteFunc(slices.Clone(t.cases), func(c *tracked) bool {
		paging := c.Kind == Fault && c.Severity == Critical && !c.Scattered && c.Lines >= t.policy.PageLines
		return !paging || t.window-c.survey.last < surveyEvery || len(c.Causes) >= mostCauses
	})
	slices.SortStableFunc(due, func(a, b *tracked) int { return int(a.survey.last - b.survey.last) })
	for _, c := range due {
		down := LinesOf(c.cohorts).In(t.history.failing)
		if down.Len() < t.policy.PageLines {
			c.survey = surveying{}
			continue
		}
		p := poll{c: c, struck: c.Struck, inWhole: down.Len(), whole: sampleFrom(down, surveyLines, int(t.window/surveyEvery%4096)*surveyLines)}
		if c.survey.suspect.tier != tierLine {
			within := down.Where(func(line uint32) bool { return t.topology.holding(line) == c.survey.suspect })
			if within.Len() >= t.policy.PageLines {
				p.place, p.inPlace = sampleOf(within, surveyLines), within.Len()
			}
		}
		c.survey.last, s.polls, s.Lines = t.window, append(s.polls, p), s.Lines.Union(p.whole).Union(p.place)
		if s.Lines.Len() >= surveyLimit {
			break
		}
	}
	return s
}

// Surveyed takes all the reasons that most of each line's collectors gave. What follows from them is among the next changes.
func (t *Tracker) Surveyed(s Survey, reasons map[uint32][]wire.Reason) {
	for _, p := range s.polls {
		c, whole := p.c, answersOf(p.whole, reasons)
		if c.Struck != p.struck || !c.State.Live() || 2*len(whole) < p.whole.Len() {
			continue
		}
		if len(c.Causes) == 0 {
			if len(c.survey.former) > 0 { // It has just paged again, and needs only the right reason.
				c.reason, c.survey.former = t.findingOf(c.survey.former, whole, p.inWhole).reason, nil
			}
			c.learn(whole)
			continue
		}
		place := answersOf(p.place, reasons)
		ofWhole, ofPlace := t.findingOf(c.Causes, whole, p.inWhole), t.findingOf(c.Causes, place, p.inPlace)
		if ofWhole.how == sameCause && c.Causes.lostACode(whole) {
			ofWhole = finding{fewerCauses, whole[0][0], whole}
		}
		// A place on other equipment gives other metrics, so only a code is news while the rest stays as it was.
		placeDeparts := ofPlace.how == otherCode && 2*len(place) >= p.place.Len()
		wait := int64(recent) // Lines pass through other states as they come back.
		if ofWhole.how == fewerCauses {
			wait += young
		}
		wholeLasted := lasted(&c.survey.wholeSince, ofWhole.how != sameCause, s.Window) >= wait
		placeLasted := lasted(&c.survey.placeSince, placeDeparts, s.Window) >= recent
		switch {
		case wholeLasted:
			c.shift(ofWhole)
		case placeLasted:
			c.shift(ofPlace)
		case !placeDeparts:
			c.survey.suspect = t.suspectAmong(c, p.whole, reasons)
			c.learn(slices.DeleteFunc(whole, func(line []wire.Reason) bool {
				how, _ := c.Causes.compare(line)
				return how != sameCause
			}))
		}
	}
}

// lasted keeps the window since which something has held, and returns for how many it has.
func lasted(since *int64, holds bool, window int64) int64 {
	if !holds {
		*since = 0
		return 0
	}
	if *since == 0 {
		*since = window
	}
	return window - *since
}

func answersOf(lines lineset.Set, reasons map[uint32][]wire.Reason) (answers [][]wire.Reason) {
	for line := range lines.All() {
		if len(reasons[line]) > 0 {
			answers = append(answers, reasons[line])
		}
	}
	return answers
}

// finding is how some lines depart from an incident's causes, and the commonest reason that shows it.
type finding struct {
	how    departure
	reason wire.Reason
	lines  [][]wire.Reason
}

// findingOf returns the furthest departure that enough of a sample of so many lines reach.
func (t *Tracker) findingOf(cs causes, sample [][]wire.Reason, lines int) finding {
	for least := otherCode; least > sameCause && len(sample) > 0; least-- {
		var departed, shown [][]wire.Reason
		for _, line := range sample {
			if how, reason := cs.compare(line); how >= least {
				departed, shown = append(departed, line), append(shown, []wire.Reason{reason})
			}
		}
		if shared := causesOf(shown); len(shared) > 0 && cs.outvoted(len(shown), len(sample), lines, t.policy.PageLines) {
			return finding{least, shown[slices.IndexFunc(shown, shared[0].among)][0], departed}
		}
	}
	return finding{}
}

// suspectAmong returns the place in which most of some lines give another code, if any does.
func (t *Tracker) suspectAmong(c *tracked, lines lineset.Set, reasons map[uint32][]wire.Reason) (suspect site) {
	counts := map[site]int{}
	for line := range lines.All() {
		if len(reasons[line]) == 0 {
			continue
		}
		if how, _ := c.Causes.compare(reasons[line]); how == otherCode {
			at := t.topology.holding(line)
			counts[at]++
			if counts[at] > counts[suspect] {
				suspect = at
			}
		}
	}
	return suspect
}

// forgetCauses begins the surveys of another outage.
func (c *tracked) forgetCauses() {
	if len(c.Causes) == 0 {
		c.Causes = c.survey.former
	}
	c.Causes, c.survey = nil, surveying{former: c.Causes}
}

// learn adds the metrics that some lines give, and that are not among the incident's causes yet.
func (c *tracked) learn(lines [][]wire.Reason) {
	if len(c.Causes) > 0 && 2*len(lines) < min(c.Lines, surveyLines) {
		return
	}
	for _, cause := range causesOf(lines) {
		if !c.Causes.name(wire.Reason{Metric: cause.Metric}) {
			c.Causes, c.learnt = append(slices.Clip(c.Causes), cause), true
		}
	}
}

// shift takes another cause for another outage. The former ones are kept, so that lines that go back and forth page once.
func (c *tracked) shift(f finding) {
	known := slices.Clone(c.Causes)
	for _, cause := range causesOf(f.lines) {
		same := func(k Cause) bool {
			return k.Metric == cause.Metric && (k.Code == nil || cause.Code != nil && *k.Code == *cause.Code)
		}
		if !slices.ContainsFunc(known, same) {
			known = append(known, cause)
		}
	}
	for at := range known {
		known[at].Share, known[at].Mix = 0, nil
	}
	c.Causes, c.reason, c.again, c.survey = known, f.reason, true, surveying{last: c.survey.last}
	c.note(EventShifted)
}
