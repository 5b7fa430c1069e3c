package pages

import "slices"

// These rules say which pages there may be, and when they may end.
const (
	noReason     rule = "no-reason"
	ringsTwice   rule = "rings-twice"
	endsEarly    rule = "ends-early"
	outlasts     rule = "outlasts"
	foreignLines rule = "foreign-lines"
)

// A reason is what a page stands for. A line may ring once for each.
type reason int

const (
	forFault reason = iota
	forBlindness
	forHospital
	forSchools
	forSplitter
	reasons
)

func (p page) reason() reason {
	switch {
	case p.rule == hospitalLabel:
		return forHospital
	case p.rule == schoolLabel:
		return forSchools
	case p.rule != "":
		return forSplitter
	case p.kind == blindPage:
		return forBlindness
	}
	return forFault
}

// A credit is the generous account of a line. It errs towards allowing a page.
type credit struct {
	// counted has the last window in which it was down for each reason, with no silence over it. down is the last in which it was not well.
	counted [reasons]int
	down    int
	upFor   int
	returns int
	// alerted says that it alerts, or has been blind or off since it did. Going off ends no fault, unless it explains that.
	alerted, powerless bool
	// wasOff says that it had been off shortly before its present condition. To alert is then a fault like any other.
	wasOff bool
	// leftOver says that its page has had too few lines left to go on. It may then help new ones to make ten.
	leftOver bool
	// graced says that it is down under a silence, or in the minute after one.
	graced bool
	// sparedUntil is the end of a brief silence's cover.
	sparedUntil int
	// width has that of the widest page of each reason that has rung for its present trouble, or -1.
	width [reasons]int
	// news has the last window in which it counted for each reason, and had not rung for it.
	news [reasons]int
}

func newCredit() credit {
	c := credit{down: never}
	c.forget()
	for r := range c.news {
		c.counted[r], c.news[r] = never, never
	}
	return c
}

// forget lets a line ring again.
func (c *credit) forget() {
	c.leftOver = false
	for r := range c.width {
		c.width[r] = -1
	}
}

// lingers returns for how long a line may be in an incident after it was last down.
func (c *credit) lingers() int {
	if c.returns > 1 {
		return fitfulLeavesAfter + slack
	}
	return leavesAfter + slack
}

func (j *judge) followCredits() {
	m, before := j.moment(), &j.moments[j.now-1]
	realFault := map[port]bool{}
	for _, s := range m.lines {
		realFault[s.at] = realFault[s.at] || s.condition == faulty || s.condition == blind
	}
	pagedPorts := map[port]bool{} // A page for a cut port takes its spared lines.
	for _, p := range those(j.seen[j.now-1], func(p page) bool { return p.reason() == forFault }) {
		for _, line := range p.lines {
			pagedPorts[j.sightOf(line).at] = true
		}
	}
	j.forgetInterrupted()
	for n, s := range m.lines {
		c, was := &j.credits[n], before.lines[n]
		if s.down() && !was.down() {
			c.returns++
		}
		if s.condition != well && j.now-c.down >= leavesAfter {
			c.sparedUntil = j.now + s.spared - slack
		}
		if j.aboutToMove(n) || pagedPorts[s.at] {
			c.sparedUntil = never
		}
		if s.condition != well && s.condition != retired {
			c.down = j.now
		}
		c.alerted = s.alerts() || c.alerted && (s.condition == blind || s.condition == off && !c.powerless)
		c.powerless = s.condition == gaspLost || s.condition == awaited
		if s.condition != was.condition && was.condition != awaited {
			c.wasOff = j.now-j.debts[n].offAt <= young+slack
		}
		c.upFor++
		if s.down() {
			c.upFor = 0
		}
		// Lost gasps are no reason to page, unless their port has real trouble too.
		explained := (s.condition == gaspLost || s.condition == awaited) && !realFault[s.at] && !c.wasOff
		unsure := m.delivery == missed || before.delivery == missed
		if c.upFor >= leavesAfter-1 || s.silenced || s.at != was.at || s.condition == retired || j.outageSoFar() >= longOutage-slack {
			c.forget()
		}
		leavesCover := j.did(lift) || j.aboutToMove(n)
		c.graced = (s.down() || c.alerted) && !leavesCover && (s.silenced || c.graced && s.graced)
		if j.now-j.debts[n].heldAt > slack { // A rule that its lines have ceased to meet may be met again.
			c.width[forSchools], c.width[forSplitter] = -1, -1
		}
		if downAsLifted := j.did(lift) && was.down(); !s.down() && !c.alerted && !downAsLifted || c.graced || j.now < c.sparedUntil && !unsure && m.delivery == onTime {
			continue
		}
		for r := range reasons {
			// But a rule counts any line that alerts, once its cause is known.
			if byRule := r >= forHospital; byRule && !s.alerts() && !c.alerted || explained && (!byRule || s.condition == awaited) {
				continue
			}
			c.counted[r] = j.now
			if c.width[r] < 0 {
				c.news[r] = j.now
			}
		}
	}
}

// forgetInterrupted lets all the lines of some pages ring again. A silence over a part may end a page, which then outlasts it.
// And a port or node that is all that is left of a storm gets a page of its own.
func (j *judge) forgetInterrupted() {
	for _, p := range j.seen[j.now-1] {
		silenced := slices.ContainsFunc(p.lines, func(line int) bool { return j.sightOf(line).silenced })
		down := those(p.lines, func(line int) bool { return j.sightOf(line).down() })
		leftOfStorm := p.place.width() >= 2 && 20*len(down) < j.height[p.incident]
		for _, line := range p.lines {
			c := &j.credits[j.index[line]]
			if silenced || leftOfStorm {
				c.forget()
			}
			if p.rule == "" {
				c.leftOver = len(down) < pageLines && 2*len(down) <= j.height[p.incident]
			}
		}
	}
}

// lately returns the first window whose trouble a line can still bring to a page.
func (j *judge) lately(c *credit) int {
	since := j.now
	if j.now-j.owedCame <= afterOutage {
		since = j.owedSince
	}
	if j.now-j.lastMissed <= afterOutage {
		since = min(since, j.missedSince)
	}
	return since - c.lingers()
}

// within returns the lines that a page could stand for, and for which a test holds.
func (j *judge) within(p page, is func(*credit) bool) []int {
	return those(j.cast, func(line int) bool {
		fits := p.place.holds(j.sightOf(line).at) || p.place.holds(homeOf(line))
		if p.rule != "" {
			fits = hasLabel(line, p.rule)
		}
		return fits && is(&j.credits[j.index[line]])
	})
}

func (j *judge) checkRings() *failure {
	for _, p := range j.pages() {
		if !p.rings {
			continue
		}
		if p.kind == outagePage {
			if j.now-j.lastMissed > slack {
				return j.fail(noReason, "%v, though the cluster has missed no window", p)
			}
			continue
		}
		least := map[reason]int{forFault: pageLines, forBlindness: pageLines, forHospital: 1, forSchools: 3, forSplitter: 4}[p.reason()]
		if down := j.within(p, func(c *credit) bool { return c.counted[p.reason()] >= j.lately(c) }); len(down) < least || !j.inForce(p) {
			return j.fail(noReason, "%v, with %d lines that count", p, len(down))
		}
		if !j.hasNews(p, least) {
			return j.fail(ringsTwice, "%v tells nothing new", p)
		}
		if p.rule != "" && j.failedWithItsPort(p) {
			return j.fail(ringsTwice, "%v has failed with its port", p)
		}
	}
	return nil
}

// failedWithItsPort reports whether all of a page's lines failed in the same window as ten others of their port, whose page rings with it.
func (j *judge) failedWithItsPort(p page) bool {
	return len(p.lines) > 0 && slices.ContainsFunc(j.pages(), func(other page) bool {
		alone := func(line int) bool {
			with := func(o int) bool {
				return j.sightOf(o).at == j.sightOf(line).at && j.debtOf(o).began == j.debtOf(line).began
			}
			return j.debtOf(line).returns > 1 || j.debtOf(line).began != j.now || len(those(other.lines, with)) < pageLines
		}
		return other.rings && other.reason() == forFault && !slices.ContainsFunc(p.lines, alone)
	})
}

// checkLines demands that a page has only lines that its reason covers.
func (j *judge) checkLines() *failure {
	for _, p := range j.pages() {
		foreign := those(p.lines, func(line int) bool {
			longFaulty := j.sightOf(line).condition == faulty && j.now >= j.debtOf(line).due
			return p.rule != "" && !hasLabel(line, p.rule) || p.kind == blindPage && longFaulty
		})
		if len(foreign) > 0 {
			return j.fail(foreignLines, "%v has %s", p, describe(foreign))
		}
	}
	return nil
}

// inForce reports whether a page's rule is, or it needs none. One whose rule was removed goes on until its lines are repaired.
func (j *judge) inForce(p page) bool {
	_, goesOn := j.rang[p.incident]
	goesOn = goesOn && slices.ContainsFunc(p.lines, func(line int) bool { return j.debtOf(line).onset <= j.rang[p.incident] })
	rules := j.moment().policy
	return goesOn || [reasons]bool{true, true, rules.hospitals, rules.schools, rules.splitters}[p.reason()]
}

// hasNews reports whether a page has enough lines that have not rung for its reason, or has grown to a wider place.
func (j *judge) hasNews(p page, least int) bool {
	r, since := p.reason(), j.now
	if last, has := j.rang[p.incident]; has {
		since = last + 1
	}
	news := j.within(p, func(c *credit) bool {
		return c.news[r] >= min(since, j.lately(c)) && (c.width[r] < 0 || c.news[r] >= since)
	})
	grown := j.within(p, func(c *credit) bool { return c.counted[r] >= j.lately(c) && c.width[r] < p.place.width() })
	if p.rule != "" { // One more line with its label is enough, beside those that a place's page has.
		least = 1
	}
	leftOver := j.within(p, func(c *credit) bool { return c.leftOver && c.width[r] >= 0 })
	return len(news) > 0 && len(news)+len(leftOver) >= least || len(grown) >= least
}

// notePages books what the pages of this window have told.
func (j *judge) notePages() {
	for _, p := range j.pages() {
		if p.rings {
			j.rang[p.incident], j.height[p.incident] = j.now, 0
		}
		j.height[p.incident] = max(j.height[p.incident], len(p.lines))
		for _, line := range p.lines {
			n := j.index[line]
			d := &j.debts[n]
			d.paged, d.heldAt = true, j.now
			if j.tells(p, line) {
				d.toldAt = j.now
			}
			if c := &j.credits[n]; p.rings && c.upFor < leavesAfter-1 && p.place.holds(j.sightOf(line).at) {
				c.width[p.reason()] = max(c.width[p.reason()], p.place.width())
			}
		}
	}
}

// checkEnds looks at the pages that have stopped firing in this window. Most of their lines must be repaired, silenced or in other pages.
func (j *judge) checkEnds() *failure {
	if j.did(ack) {
		return nil
	}
	for _, p := range those(j.seen[j.now-1], page.firing) {
		left := those(p.lines, func(line int) bool {
			s, d := j.sightOf(line), j.debtOf(line)
			inAPage := slices.ContainsFunc(j.pages(), func(other page) bool { return slices.Contains(other.lines, line) })
			return (s.condition == faulty || s.condition == blind) && j.now >= d.due && !inAPage
		})
		ended := !slices.ContainsFunc(j.pages(), func(other page) bool { return other.incident == p.incident })
		edited := slices.ContainsFunc(p.lines, func(line int) bool { return j.sightOf(line).silenced || j.sightOf(line).condition == retired })
		height := j.height[p.incident]
		if p.reason() == forFault { // It rang for ten at least, though some may be in rules' pages or blind.
			height = max(height, pageLines)
		}
		if ended && !p.past && !edited && 2*len(left) > height {
			return j.fail(endsEarly, "%v has ended, with %s still down", p, describe(left))
		}
	}
	return nil
}

// checkStale looks for pages that should have ended.
func (j *judge) checkStale() *failure {
	if j.moment().delivery == missed {
		return nil
	}
	for _, p := range those(j.pages(), page.firing) {
		if j.did(ack) && slices.ContainsFunc(j.seen[j.now-1], func(was page) bool { return was.alert == p.alert }) {
			return j.fail(outlasts, "%v was acknowledged", p)
		}
		loud := slices.ContainsFunc(p.lines, func(line int) bool { return !j.silencedLately(line) })
		if len(p.lines) > 0 && !loud && !p.past {
			return j.fail(outlasts, "%v is silenced", p)
		}
		lately := j.within(p, func(c *credit) bool { return c.down >= j.lately(c)-resolvedAfter-slack })
		if len(lately) == 0 && !p.flapping && j.now > max(j.lastMissed, j.owedCame)+afterOutage+leavesAfter+resolvedAfter {
			return j.fail(outlasts, "%v was repaired long ago", p)
		}
	}
	return nil
}

func (j *judge) silencedLately(line int) bool {
	n := j.index[line]
	return j.moment().lines[n].silenced && j.moments[j.now-1].lines[n].silenced && j.lastMissed < j.now-1 && !j.aboutToMove(n)
}

// aboutToMove reports whether one of the cast is elsewhere from the next window on. Silences go by that place already.
func (j *judge) aboutToMove(n int) bool {
	return j.moment().nextList && j.moments[j.now+1].lines[n].at != j.moment().lines[n].at
}
