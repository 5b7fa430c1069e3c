package pages

import (
	"maps"
	"slices"
)

// These rules say which pages there must be.
const (
	placeUnpaged rule = "place-unpaged"
	ruleUnpaged  rule = "rule-unpaged"
	neverFound   rule = "never-found"
)

const (
	// afterOutage is how long the tracker may take to catch up: a minute for collectors to return, and one for late alerts.
	afterOutage = 12 + slack
	// A ticket waits up to four minutes for a power cut that may be coming.
	awaitsPower = 24
)

// A debt is the strict account of a line. It errs towards owing no page.
type debt struct {
	// onset is when it last went down, or changed between faulty and blind. It counts for a page from due on.
	onset, due int
	// began is when it did so after being well for long enough to be news.
	began int
	// joined is when it did so, unless it had not yet left its incident.
	joined int
	// unmeasured says that it has had no verdict since it was put back.
	unmeasured bool
	// lastSeenOff says that it was off in the last window that the cluster did not miss, and has not alerted since.
	lastSeenOff bool
	wellFor     int
	returns     int
	// taken says that an acknowledgement covers its present trouble.
	taken bool
	// likeGasp says that it began to alert as its port lost power, and that such lines are few enough to have lost their gasps.
	likeGasp          bool
	silencedAt, offAt int
	// paged says that a page has had it, since the window in which it began to alert.
	paged bool
	// toldAt is the last window in which a page that had it was firing, or taken with it.
	toldAt int
	// heldAt is the last in which any page had it.
	heldAt int
}

// cutsOf counts a port's lines that have begun to alert, and to be off, within a minute of now. It also says whether any is off.
func (j *judge) cutsOf(at port) (alerting, goneOff int) {
	for n := range j.cast {
		var began, went bool
		for w := max(1, j.now-leavesAfter-slack); w <= min(j.now+leavesAfter+slack, len(j.moments)-1) && j.moment().lines[n].at == at; w++ {
			is, was := j.moments[w].lines[n].condition, j.moments[w-1].lines[n].condition
			began = began || is.alerts() && !was.alerts() && is != awaited || is == gaspLost && was == awaited
			went = went || is == off && was != off
		}
		if went {
			goneOff++
		} else if began {
			alerting++
		}
	}
	return alerting, goneOff
}

func (j *judge) followDebts() {
	m, before := j.moment(), &j.moments[j.now-1]
	var portOff, portAwaits [ports]bool
	for _, s := range m.lines {
		portOff[s.at] = portOff[s.at] || s.condition == off || s.condition == awaited
		portAwaits[s.at] = portAwaits[s.at] || s.condition == awaited
	}
	likeGasps := map[port]bool{}
	for n, s := range m.lines {
		d, was := &j.debts[n], before.lines[n]
		d.followTrouble(j.now, s, was)
		if m.delivery != missed || s.alerts() {
			d.lastSeenOff = s.condition == off
		}
		if d.onset == j.now && s.condition == faulty {
			if _, counted := likeGasps[s.at]; !counted {
				alerting, goneOff := j.cutsOf(s.at)
				likeGasps[s.at] = goneOff > 0 && alerting < pageLines+max(goneOff/2, 4)
			}
			d.likeGasp = likeGasps[s.at] && was.condition != off || was.condition == gaspLost
		}
		if d.likeGasp && portOff[s.at] || s.condition == gaspLost {
			d.delay(j.now + 2*young) // A port's power is back 5 minutes after its lines', and they are faults 5 minutes later.
		}
		if s.at != was.at { // It failed together only with the lines of its former port.
			d.joined = never * (1 + int(was.at))
		}
		if portAwaits[s.at] {
			d.delay(j.now)
		}
		d.followSilence(j.now, s, was)
		switch {
		case m.delivery == missed:
			if d.due >= j.now { // A wait stands still meanwhile.
				d.due++
			}
			d.delay(j.now + afterOutage)
			d.taken = d.taken && (j.outageSoFar() < longOutage || s.condition == blind)
		case m.delivery == undecided || s.at != was.at, m.delivery == lagging && d.onset == j.now:
			d.delay(j.now + leavesAfter)
		}
	}
	if j.did(ack) {
		j.take()
	}
}

// delay excuses a line until some window has passed.
func (d *debt) delay(until int) { d.due = max(d.due, until+slack) }

func (d *debt) followTrouble(now int, s, was sight) {
	d.unmeasured = d.unmeasured && s.condition == blind
	if d.unmeasured {
		d.delay(now)
	}
	switch {
	case s.condition == off:
		d.offAt = now
	case s.condition == retired:
		d.unmeasured = true
	case s.condition == well:
		d.wellFor++
		if d.wellFor > fitfulLeavesAfter+slack || d.wellFor > leavesAfter+slack && d.returns <= 1 {
			d.taken = false
		}
	case s.condition != was.condition:
		if was.condition != well || d.returns == 0 || d.wellFor > leavesAfter+slack {
			d.joined = now
		}
		if d.returns == 0 || d.wellFor > fitfulLeavesAfter+slack {
			d.began = now
		}
		d.onset, d.wellFor, d.paged, d.likeGasp = now, 0, false, false
		d.returns++
		d.delay(now + s.spared)
		if s.condition == blind {
			d.delay(now + s.spared + blindAfter)
		}
		if s.condition == blind && (was.condition == off || d.lastSeenOff) {
			d.delay(now + s.spared + young + blindAfter + leavesAfter) // Its modem may be starting.
		}
	}
}

func (d *debt) followSilence(now int, s, was sight) {
	if s.silenced {
		d.silencedAt, d.taken = now, false
		d.delay(now + afterSilence + 1)
	}
	if s.condition == off && was.condition != off {
		d.delay(now + s.spared)
	}
}

// take acknowledges the pages that were firing after the last window.
func (j *judge) take() {
	for _, p := range those(j.seen[j.now-1], page.firing) {
		for n, line := range j.cast {
			seen := j.debts[n].onset < j.now || slices.Contains(p.lines, line)
			// A line that was off as its place went dark joins that page later, and is no news then.
			s := j.moment().lines[n]
			darkSinceOff := p.kind == blindPage && s.condition == blind && j.now-j.debts[n].offAt <= young+leavesAfter && p.place.holds(s.at)
			mayReturn := s.condition == retired && j.debts[n].heldAt >= j.rang[p.incident] && p.place.holds(s.at)
			if (seen && j.standsFor(p, line) || darkSinceOff || mayReturn) && !s.silenced {
				j.debts[n].taken = true
			}
		}
	}
}

// due returns the lines that are in some condition, and have no excuse left.
func (j *judge) due(c condition) (lines []int) {
	for n, s := range j.moment().lines {
		if s.condition == c && j.now >= j.debts[n].due {
			lines = append(lines, j.cast[n])
		}
	}
	return lines
}

func (j *judge) debtOf(line int) *debt { return &j.debts[j.index[line]] }

// untold reports whether a line is in no page that is firing, nor in one that was taken with it.
func (j *judge) untold(line int) bool {
	tells := func(p page) bool { return j.standsFor(p, line) && j.tells(p, line) }
	return !j.justTold(line) && !slices.ContainsFunc(j.pages(), tells)
}

// justTold reports whether a line was told of a moment ago. It may take a window to pass from one page to the next.
func (j *judge) justTold(line int) bool {
	d := j.debtOf(line)
	return d.toldAt >= max(d.onset, j.now-slack)
}

// tells reports whether somebody knows of a line's trouble, by a page that has it.
func (j *judge) tells(p page, line int) bool {
	return j.debtOf(line).taken || p.firing() && (j.justTold(line) || j.rangFor(p, line))
}

// rangFor reports whether a page rang late enough to tell of a line's trouble. It takes what follows within five minutes,
// and need not ring again for what happened while it fired through an outage of the cluster.
func (j *judge) rangFor(p page, line int) bool {
	rang, began := j.rang[p.incident], j.debtOf(line).began
	return p.rings || began <= rang+young+slack || rang <= j.lastMissed && began <= j.lastMissed+fitfulLeavesAfter+afterOutage
}

// standsFor reports whether a page has a line. One for a fault also does for the lines of its place that go blind with it.
func (j *judge) standsFor(p page, line int) bool {
	if _, has := slices.BinarySearch(p.lines, line); has || p.past {
		return !p.past
	}
	s, rang := j.sightOf(line), j.rang[p.incident]
	if p.rings {
		rang = j.now
	}
	return s.condition == blind && p.reason() == forFault && p.place.holds(s.at) && (j.debtOf(line).onset < rang+young || j.debtOf(line).taken)
}

// together returns the most of some lines whose trouble began within five minutes.
func (j *judge) together(lines []int) (most []int) {
	tried := map[int]bool{}
	for _, first := range lines {
		if from := j.debtOf(first).joined; !tried[from] {
			tried[from] = true
			some := those(lines, func(line int) bool { return j.debtOf(line).joined >= from && j.debtOf(line).joined < from+young-slack })
			if len(some) > len(most) {
				most = some
			}
		}
	}
	return most
}

func groupBy[K comparable](lines []int, key func(line int) K) map[K][]int {
	groups := map[K][]int{}
	for _, line := range lines {
		groups[key(line)] = append(groups[key(line)], line)
	}
	return groups
}

// inOrder returns groups of lines by their first, so that a story always fails alike.
func inOrder[K comparable](groups map[K][]int) [][]int {
	return slices.SortedFunc(maps.Values(groups), slices.Compare)
}

func (j *judge) byPort(lines []int) [][]int {
	return inOrder(groupBy(lines, func(line int) port { return j.sightOf(line).at }))
}

// outageAmong returns ten or more of some lines of one node that the manual makes one incident, or nil.
func (j *judge) outageAmong(lines []int, c condition) []int {
	for _, ofPort := range j.byPort(lines) {
		if some := j.together(ofPort); len(some) >= pageLines {
			return some
		}
	}
	// Three lines make a port's incident only if chance is no explanation.
	some := j.together(lines)
	alone := len(those(j.moment().lines, sight.down)) == len(some)
	hit := slices.Concat(those(j.byPort(some), func(ofPort []int) bool { return len(ofPort) >= portLines/4 || alone && len(ofPort) >= 3 })...)
	slices.Sort(hit)
	if c == faulty && len(hit) >= pageLines {
		return hit
	}
	return nil
}

// slowOutageAmong returns ten or more of some lines that have long been down on one port, if few others are, or nil.
func (j *judge) slowOutageAmong(lines []int) []int {
	everywhere := len(those(j.moment().lines, func(s sight) bool { return s.down() || s.condition == off }))
	for _, ofPort := range j.byPort(those(lines, func(line int) bool { return j.now-j.debtOf(line).due > young+leavesAfter })) {
		if len(ofPort) >= pageLines && everywhere < len(ofPort)+2*pageLines {
			return ofPort
		}
	}
	return nil
}

func (j *judge) checkPlaces() *failure {
	for _, c := range []condition{faulty, blind} {
		// A faulty line that goes blind stays with the faults.
		due := those(slices.Concat(j.due(faulty), j.due(blind)), func(line int) bool { return j.credits[j.index[line]].alerted == (c == faulty) })
		slices.Sort(due)
		for _, ofNode := range inOrder(groupBy(due, func(line int) int { return j.sightOf(line).at.node() })) {
			untold, isSpare := those(ofNode, j.untold), j.sightOf(ofNode[0]).at.node() == nodes-1
			if len(untold) == 0 || isSpare && c == blind { // Lines that were moved may be under a quarter of their port.
				continue
			}
			// A page that is firing counts its new lines and those that return apart.
			for _, returned := range []bool{false, true} {
				alike := those(untold, func(line int) bool { return !j.inFiringPage(line) || j.debtOf(line).returns > 1 == returned })
				excused := returned && j.fewOfFiringPage(alike)
				if lines := j.outageAmong(alike, c); lines != nil && !excused {
					return j.fail(placeUnpaged, "%s are down, and nobody has been paged for them", describe(lines))
				}
			}
			// Lines in rules' pages count for their place too.
			lines := j.outageAmong(ofNode, c)
			if lines == nil {
				lines = j.slowOutageAmong(ofNode)
			}
			stands := func(p page) bool {
				recovering := len(p.lines) == 0 && slices.ContainsFunc(lines, func(line int) bool { return p.place.holds(j.sightOf(line).at) })
				return p.rule == "" && (recovering || overlap(lines, p.lines))
			}
			if overlap(lines, untold) && !slices.ContainsFunc(j.pages(), stands) {
				return j.fail(placeUnpaged, "%s are down, and their place has no page", describe(lines))
			}
		}
	}
	return nil
}

// dueByRule returns the faulty lines that a rule must count. A few may wait for a power cut that is on its way through their node.
func (j *judge) dueByRule() []int {
	return those(j.due(faulty), func(line int) bool {
		onset, node := j.debtOf(line).onset, j.sightOf(line).at.node()
		if j.now-onset > awaitsPower+slack {
			return true
		}
		for n, s := range j.moment().lines {
			if s.at.node() == node && j.debts[n].offAt >= onset-leavesAfter {
				return false
			}
		}
		return true
	})
}

func (j *judge) checkRules() *failure {
	now, before := j.moment().policy, j.moments[max(0, j.now-slack)].policy
	if now == (policy{}) {
		return nil
	}
	due := j.dueByRule()
	if lines := those(those(due, isHospital), j.untoldToRule); now.hospitals && before.hospitals && len(lines) > 0 {
		return j.fail(ruleUnpaged, "the hospital %s is down, and nobody has been paged for it", describe(lines))
	}
	if lines := those(those(due, isHospital), j.joinedLater); len(lines) > 0 {
		return j.fail(ruleUnpaged, "the hospital %s has joined a place's page, and has none of its own", describe(lines))
	}
	// The rule counts the lines of one incident, and a line that has failed before may go back to another.
	newSchools := those(due, func(line int) bool { return isSchool(line) && j.debtOf(line).returns == 1 })
	for _, ofPort := range j.byPort(those(newSchools, j.untoldToRule)) {
		if lines := j.together(ofPort); now.schools && before.schools && len(lines) >= 3 {
			return j.fail(ruleUnpaged, "the schools %s are down, and nobody has been paged for them", describe(lines))
		}
	}
	for _, lines := range inOrder(groupBy(due, splitterOf)) {
		untold := slices.DeleteFunc(those(lines, j.untoldToRule), j.joinedEarly)
		if now.splitters && before.splitters && j.meetsSplitterRule(untold) {
			return j.fail(ruleUnpaged, "%s are most of a splitter, and nobody has been paged for them", describe(untold))
		}
	}
	return nil
}

// joinedLater reports whether a hospital has just come due in a place's page that rang before it failed.
func (j *judge) joinedLater(line int) bool {
	d := j.debtOf(line)
	ruled := j.moments[d.began].policy.hospitals && j.moment().policy.hospitals
	if !ruled || j.now != d.due || d.onset != d.began {
		return false
	}
	return !j.failedWithMany(line) && slices.ContainsFunc(j.pages(), func(p page) bool {
		return p.rule == "" && !p.rings && j.standsFor(p, line) && j.rang[p.incident] < d.began
	})
}

// failedWithMany reports whether ten lines of a line's node have come due since a minute before it did. It has then failed together with its place.
func (j *judge) failedWithMany(line int) bool {
	node, due := j.sightOf(line).at.node(), j.debtOf(line).due
	return len(those(j.cast, func(other int) bool {
		return j.sightOf(other).down() && j.sightOf(other).at.node() == node && j.debtOf(other).due >= due-leavesAfter
	})) >= pageLines
}

// fewOfFiringPage reports whether some lines are all in one page that is firing, and under 5% of it. It need not ring again for their return.
func (j *judge) fewOfFiringPage(lines []int) bool {
	return slices.ContainsFunc(j.pages(), func(p page) bool {
		outside := slices.ContainsFunc(lines, func(line int) bool { return !slices.Contains(p.lines, line) })
		return p.rule == "" && p.firing() && !outside && len(lines) < j.height[p.incident]/20
	})
}

// inFiringPage reports whether a line is in a place's page that is firing.
func (j *judge) inFiringPage(line int) bool {
	return slices.ContainsFunc(j.pages(), func(p page) bool { return p.rule == "" && p.firing() && j.standsFor(p, line) })
}

// untoldToRule is untold for a line that is not part of the outage for which its place's page is firing.
func (j *judge) untoldToRule(line int) bool {
	return j.untold(line) && (!j.inFiringPage(line) || !j.failedWithMany(line))
}

// joinedEarly reports whether a line came in the first five minutes of a place's page that has it. A rule by a label's values then asks no more.
func (j *judge) joinedEarly(line int) bool {
	return slices.ContainsFunc(j.pages(), func(p page) bool {
		return p.rule == "" && j.standsFor(p, line) && j.debtOf(line).onset <= j.rang[p.incident]+young+slack
	})
}

// meetsSplitterRule reports whether some lines of one splitter are four, and three quarters of those that are not off.
func (j *judge) meetsSplitterRule(lines []int) bool {
	if len(lines) < 4 {
		return false
	}
	inUse, first := 0, lines[0]-lines[0]%splitterLines
	for line := first; line < first+splitterLines; line++ {
		if c := j.sightOf(line).condition; c != off && c != retired {
			inUse++
		}
	}
	return 4*len(lines) >= 3*inUse
}

// checkAfterwards looks at windows whose alerts came late, once the tracker has had its time. What would have paged then must have by now.
func (j *judge) checkAfterwards() *failure {
	if j.now != j.owedCame+afterOutage || j.lastMissed > j.owedCame {
		return nil
	}
	for w := j.owedSince; w <= j.owedCame; w++ {
		lines := those(j.cast, func(line int) bool { return j.owedIn(w, line) })
		if hospitals := those(lines, isHospital); len(hospitals) > 0 && j.ruledThroughout(j.owedSince) {
			return j.fail(neverFound, "the hospital %s was down in window %d, and nobody has been paged for it", describe(hospitals), w)
		}
		for _, ofPort := range j.byPort(lines) {
			if len(ofPort) >= pageLines {
				return j.fail(neverFound, "%s were down in window %d, and nobody has been paged for them", describe(ofPort), w)
			}
		}
	}
	return nil
}

// owedIn reports whether a line had a plain fault in a window whose alerts came late, which is over and has had no page.
func (j *judge) owedIn(window, line int) bool {
	n, d := j.index[line], j.debtOf(line)
	s := j.moments[window].lines[n]
	if j.moments[window].delivery == onTime || s.condition != faulty || j.sightOf(line).condition != well {
		return false
	}
	excused := d.likeGasp || d.offAt >= j.owedSince-young || d.silencedAt >= d.onset-afterSilence-slack || s.spared > 0
	return d.onset >= j.owedSince && d.onset <= window && !d.paged && !excused
}

func (j *judge) ruledThroughout(since int) bool {
	return !slices.ContainsFunc(j.moments[since:j.now], func(m moment) bool { return !m.policy.hospitals })
}
