package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

const (
	// transit is the time allowed for a report to arrive. One sent later than this before the cutoff need not count.
	// While collectors are kept from most aggregators, one may first have to find another.
	transit, splitTransit = time.Second, 3 * time.Second
	// prompt is how soon after the close a report must be sent for the set to wait for it.
	prompt = 50 * time.Millisecond
	// nearlyClearP may be rounded to clearP on the wire.
	nearlyClearP = 1.01 * clearP
)

// testimony is all that one line's collectors sent about it in one window.
type testimony struct {
	// p has each collector's least p-value among those sent before the set was decided, if it is under
	// the cut. laterP has the same of those sent before the window was final.
	p, laterP []float64
	// promptP and timelyP have those of the honest that were sent promptly, and in time for the cutoff.
	promptP, timelyP []float64
	// verdicts counts the collectors that sent one before the set was decided.
	verdicts int
	// honestClear counts the honest that sent p <= 1e-12 in time for the cutoff,
	// and prompt all that sent a verdict promptly.
	honestClear, prompt int
	// refuting counts those of the prompt that sent no p <= 1e-12 before the set was decided,
	// and settling all that reported in time for the cutoff, and sent none before the window was final.
	refuting, settling int
	// couldBeClear counts the honest that sent p <= 1e-12 at any time, and all that sent no report.
	couldBeClear int
	// abstained counts the seats that said that they had no data, or may have been banned. noData counts only the first.
	abstained, noData int
	// unrefuted counts the honest that sent p <= 1e-12 before the set was decided, and all that had sent no verdict by then.
	unrefuted int
	// timely counts all that reported in time for the cutoff.
	timely int
	// heldUp counts those of the prompt that a lost packet is known to have held up.
	heldUp int
	// off counts those that called it off before the set was decided, and promptOff those that did so promptly, and said nothing else.
	off, promptOff int
	faulty         bool
}

// hear gathers what a panel sent about each of its lines. outdated has the reports of collectors that sent only one under an earlier move.
func (c *checker) hear(w *window, e *epoch, p *panel, reports map[string][]record.Report, outdated map[string]record.Report) []testimony {
	lines := make([]testimony, len(p.lines))
	for _, member := range p.members {
		var sent []record.Report
		for _, report := range reports[member.Collector] {
			sent = append(sent, p.relist(report, p.revisions[report.Epoch]))
		}
		_, behind := outdated[member.Collector]
		c.hearMember(w, member, sent, !behind && !c.mayBeAbsent(member.Collector, w, sent...), lines)
	}
	for collector, report := range outdated {
		if p.seats(collector) || e.duties[collector] == nil && len(p.members) < e.perLine {
			c.hearOutdated(p, report, lines)
		}
	}
	return lines
}

// hearOutdated lets a report back late alerts, for the lines that it names. A collector that returns puts it on its present list.
func (c *checker) hearOutdated(p *panel, report record.Report, lines []testimony) {
	at := slices.IndexFunc(c.Duties, func(d record.Duty) bool { return d.Collector == report.Collector && d.Epoch == report.Epoch })
	if at < 0 {
		return
	}
	for i, value := range spell(len(lines), p.relist(report, c.Duties[at].Lines)) {
		if value <= c.Duties[at].Cut {
			lines[i].laterP = append(lines[i].laterP, value)
		}
	}
}

// hearMember adds one collector's reports to the lines' testimony. counts says that it surely was not banned or cut off.
func (c *checker) hearMember(w *window, member *record.Duty, reports []record.Report, counts bool, lines []testimony) {
	closed, owed := c.Close(w.Number), counts && !member.Lies
	inTime := closed.Add(cutoff - transit)
	if c.timeline.split(closed, closed.Add(cutoff)) {
		inTime = closed.Add(cutoff - splitTransit)
	}
	heldUp := slices.ContainsFunc(reports, func(r record.Report) bool { return r.HeldUp })
	said := make([][]float64, len(reports))
	for r, report := range reports {
		said[r] = spell(len(lines), report)
		for _, i := range report.Faulty {
			lines[i].faulty = true
		}
	}
	for i := range lines {
		t, early, later := &lines[i], math.Inf(1), math.Inf(1) // no verdict
		swift, timely, abstained := false, false, !counts
		calledOff, swiftOff, onlyOff := false, false, true
		weakest := 0.0 // After an edit an honest collector may report twice, and either report may count.
		for r, report := range reports {
			value := said[r][i]
			_, off := slices.BinarySearch(report.Off, uint32(i))
			onlyOff = onlyOff && off
			abstained = abstained || value > 1
			if report.Sent <= w.decided().Add(c.slack) {
				early, calledOff = min(early, value), calledOff || off
			}
			if report.Sent <= max(w.final, w.cutShort).Add(c.slack) {
				later = min(later, value)
			}
			weakest = max(weakest, value)
			// A liar's flood in JSON is costly to read. It may be read last, so it need not be in time for the set.
			if flood := member.Lies && member.JSON && 2*len(report.Lines) > len(lines); counts && report.Sent <= closed.Add(prompt) && !flood {
				swift, swiftOff = swift || value <= 1, swiftOff || off
			}
			timely = timely || counts && report.Sent <= inTime
		}
		if owed && len(reports) > 0 {
			made := cmp.Or(reports[0].First, reports[0].Sent)
			t.couldBeClear += one(weakest <= clearP)
			t.honestClear += one(weakest <= clearP && made <= inTime)
			if weakest <= member.Cut && made <= inTime {
				if t.timelyP = append(t.timelyP, weakest); reports[0].Sent <= closed.Add(prompt) {
					t.promptP = append(t.promptP, weakest)
				}
			}
		}
		t.couldBeClear += one(counts && len(reports) == 0)
		t.off, t.promptOff = t.off+one(calledOff), t.promptOff+one(swiftOff && onlyOff)
		t.prompt += one(swift)
		t.timely += one(timely)
		t.heldUp += one((swift || swiftOff) && heldUp)
		t.abstained += one(abstained)
		t.noData += one(weakest > 1)
		t.unrefuted += one(early > 1 || !member.Lies && early <= clearP)
		t.refuting += one(swift && early > nearlyClearP)
		t.settling += one(timely && later > nearlyClearP)
		t.verdicts += one(early <= 1)
		if early <= member.Cut {
			t.p = append(t.p, early)
		}
		if later <= member.Cut {
			t.laterP = append(t.laterP, later)
		}
	}
}

func one(counted bool) int {
	if counted {
		return 1
	}
	return 0
}

// spell writes out a sparse report, with infinity for no data.
func spell(lines int, report record.Report) []float64 {
	values := slices.Repeat([]float64{1}, lines)
	for i, position := range report.Lines {
		values[position] = report.P[i]
	}
	for _, position := range report.NoData {
		values[position] = math.Inf(1)
	}
	return values
}

// hearing is the judging of one window's lines.
type hearing struct {
	*checker
	window *window
	// perLine is the size of the committees in its epoch, need a majority of one, and lines the size of its inventory.
	perLine, need, lines  int
	alerts, late          map[string]uint64
	blind, undecided, off map[string]bool
	// owed and owedLate have the least e-value that each line can have had in the set and in the late list, and clear the clear faults.
	owed, owedLate map[string]float64
	clear          map[string]bool
	// backed has the claims on places for which some majority has spoken.
	backed map[record.Claim]backing
	// clearParts counts, for each claim, the lines whose committees promptly found it clear.
	clearParts map[record.Claim]int
	// setAstray and lateAstray say how the present committee's reports can have missed the set and the late list.
	setAstray, lateAstray Excuse
	// panel is the present committee, and owners are its own.
	panel  *panel
	owners []int
	// returning has, by committee, how many prompt reports a set after an outage must have gone on without.
	returning map[*panel]int
	// lacking says that some line may be in doubt for good, for want of a report.
	lacking bool
	// thin says that the set may have lacked reports that liars alone cannot have kept back.
	thin bool

	falseAlerts, degraded int
	// failed keeps it to one violation of each rule, and excused to one use of each excuse.
	failed  map[Rule]bool
	excused map[Excuse]bool
}

// checkEvidence holds a window's alerts and blind lines against the reports that were sent.
func (c *checker) checkEvidence(w *window, e *epoch, reports []record.Report) {
	if e == nil {
		c.fail(WholeRecord, w.Number, "no collector was told of its epoch, %d", w.Epoch)
	}
	if e == nil || w.blind == nil {
		return
	}
	h := c.newHearing(w, e)
	h.thin = c.comingBack[w.Number] || w.lacksCommittee(e)
	h.judgeLists()
	byCollector, untold, excluded := map[string][]record.Report{}, "", c.excluded(w)
	for _, report := range reports {
		if excluded[report.Collector] {
			c.result.Excluded++
		} else if e.takes(w, report) {
			byCollector[report.Collector] = append(byCollector[report.Collector], report)
		} else if !e.lies(report.Collector) && !c.mayBeDark(report.Collector, w) {
			untold = report.Collector
		}
	}
	outdated := map[string]record.Report{}
	for _, report := range reports {
		if name := report.Collector; !excluded[name] && byCollector[name] == nil && (c.cutOff(name, w) || c.mayBeDark(name, w) || !c.undisturbed(w, w.committed)) {
			outdated[name] = report
		}
	}
	if w.committed.Sub(c.Close(w.Number)) > c.Horizon() {
		c.result.Abandoned++
	}
	if untold != "" {
		if c.result.OldEpoch++; c.undisturbed(w, w.committed) {
			h.fail(NotBlinded, "%s had not been told of epoch %d", untold, w.Epoch)
		}
	}
	for _, p := range e.panels {
		h.panel, h.owners = p, ownersOf(p, byCollector)
		h.setAstray, h.lateAstray = c.astray(w, h.owners, w.committed), c.astray(w, h.owners, w.final)
		revoked := max(0, e.perLine-len(p.members)) // Such a member keeps its seat, and is told of no new epoch.
		for i, t := range c.hear(w, e, p, byCollector, outdated) {
			if h.mayBeRetired(p.lines[i]) {
				continue
			}
			t.abstained, t.unrefuted = t.abstained+revoked, t.unrefuted+revoked
			h.judge(p.lines[i], t)
			h.noteEvidence(p.lines[i], t, p.members[0].Cut)
		}
		h.hearPlaces(byCollector)
	}
	h.judgePlaces()
	h.judgeTurnout(len(e.panels) * e.perLine)
	h.judgeIncomplete()
	if h.judgeFound(h.owed, 0, &w.document); w.late != nil { // Or a restore took the list.
		c.result.MissedWeakFaults += h.judgeFound(h.owedLate, len(w.Alerts), w.lateAlerts())
	}
	for line := range h.alerts {
		h.fail(NotInvented, "%s alerts, and no collector was assigned it", line)
	}
	if w.Degraded < h.degraded {
		h.fail(BlindNamed, "it counts %d degraded lines, and %d lacked a third of their verdicts", w.Degraded, h.degraded)
	}
	h.count(len(w.Alerts) + len(h.late))
}

// mayBeRetired reports whether an edit of which no collector heard in time can have taken a line that the window does not name.
func (h *hearing) mayBeRetired(line string) bool {
	return h.everRetired(line) && h.presence(line, h.window.Number) != present && !h.undecided[line] && !h.window.alerts(line) && !h.window.alertsLate(line)
}

// ownersOf returns a panel's owners, as its first reporter knew them.
func ownersOf(p *panel, reports map[string][]record.Report) []int {
	for _, member := range p.members {
		if sent := reports[member.Collector]; len(sent) > 0 {
			return sent[0].Owners
		}
	}
	return nil
}

// count adds a window with so many alerts, late ones included, to the result.
func (h *hearing) count(alerts int) {
	h.result.Alerts += alerts
	h.result.LateAlerts += len(h.late)
	h.result.SumFDP += float64(h.falseAlerts) / float64(max(1, alerts))
}

func (c *checker) newHearing(w *window, e *epoch) *hearing {
	h := &hearing{
		checker: c, window: w, perLine: e.perLine, need: e.perLine/2 + 1, alerts: map[string]uint64{}, late: map[string]uint64{},
		blind: setOf(w.blind.Lines), off: setOf(w.offLines()), failed: map[Rule]bool{}, excused: map[Excuse]bool{}, returning: map[*panel]int{},
		owed: map[string]float64{}, owedLate: map[string]float64{}, clear: map[string]bool{},
		backed: map[record.Claim]backing{}, clearParts: map[record.Claim]int{},
	}
	for _, alert := range w.Alerts {
		h.alerts[alert.Line] = alert.E
	}
	if w.undecided != nil {
		h.undecided = setOf(w.undecided.Lines)
	}
	if late := w.lateAlerts(); late != nil {
		for _, alert := range late.Alerts {
			h.late[alert.Line] = alert.E
		}
	}
	for _, p := range e.panels {
		h.lines += len(p.lines)
	}
	return h
}

func (h *hearing) fail(rule Rule, format string, args ...any) {
	if !h.failed[rule] {
		h.failed[rule] = true
		h.checker.fail(rule, h.window.Number, format, args...)
	}
}

// judgeLists checks what needs no report.
func (h *hearing) judgeLists() {
	if h.judgeAdmitted(h.window.Alerts); h.window.lateAlerts() != nil {
		h.judgeAdmitted(slices.Concat(h.window.Alerts, h.window.lateAlerts().Alerts))
	}
	for line := range h.alerts {
		if h.blind[line] {
			h.fail(BlindNamed, "%s both alerts and is blind", line)
		}
	}
	if w := h.window; w.Degraded < w.Blind {
		h.fail(BlindNamed, "it counts %d degraded lines, and %d blind", w.Degraded, w.Blind)
	}
}

// judge takes one line.
func (h *hearing) judge(line string, t testimony) {
	need := h.need
	e, alerts := h.alerts[line]
	delete(h.alerts, line)
	if alerts {
		h.judgeAlert(line, e, t.p, t.faulty)
	}
	e, late := h.late[line]
	if late {
		h.judgeAlert(line, e, t.laterP, t.faulty)
	}
	if t.honestClear >= need { // To the cluster, that is a clear fault whose other collectors lie.
		h.clear[line] = true
		if h.result.ClearFaults++; !alerts && !late {
			h.judgeLost(line)
		} else if late {
			h.judgeListed(line)
		}
	}
	// A restore can take the list before anybody has read it.
	if unread := h.window.Off > 0 && h.window.off == nil; unread && t.off >= need && !h.blind[line] || h.off[line] {
		h.judgeOff(line, t)
		return
	}
	if t.couldBeClear >= need && !alerts && !h.undecided[line] && h.undecided != nil && !h.window.blind.All {
		h.fail(BlindNamed, "absent reports could have made %s a clear fault, and it is not named undecided", line)
	}
	if t.verdicts < need {
		if h.result.BlindLines++; !h.blind[line] {
			h.fail(BlindNamed, "%s had %d verdicts, and is not named blind", line, t.verdicts)
		}
	}
	if t.unrefuted >= need && !alerts && !h.blind[line] {
		h.fail(BlindNamed, "the seats without a verdict could have made %s a clear fault, and it reads as healthy", line)
	}
	if h.blind[line] {
		h.judgeBlind(line, t)
	}
	mayBeWeak := t.timely < h.perLine && len(t.laterP)+h.perLine-t.timely >= need
	h.lacking = h.lacking || (h.undecided[line] || h.window.blind.All) && !h.window.late.alerts(line) && (t.settling < need || mayBeWeak || h.lateAstray != "")
	if list := h.window.lateAlerts(); t.couldBeClear >= need && h.undecided[line] && !late && list != nil && list.Complete {
		h.fail(NotHidden, "absent reports could have made %s a clear fault, and the late list says that it is complete", line)
	}
	if 3*(h.perLine-t.verdicts) >= h.perLine {
		h.degraded++
	}
}

// judgeAlert holds an alert's e-value against the p-values under the cut that had been sent.
func (h *hearing) judgeAlert(line string, e uint64, p []float64, faulty bool) {
	switch need := h.need; {
	case len(p) < need:
		h.fail(NotInvented, "%s alerts, and only %d collectors had sent a p-value under the cut", line, len(p))
	case float64(e) > mostEvidence(p, need, h.perLine):
		h.fail(NotInvented, "%s has e=%d, more than any calibrator makes of %v", line, e, p)
	case !faulty:
		h.falseAlerts++
	}
}

// mostEvidence bounds a line's merged e-value, the mean of the need weakest of
// its seats'. No valid calibrator exceeds 1/p, and a seat without a p-value gives 0.
func mostEvidence(p []float64, need, seats int) (e float64) {
	slices.Sort(p)
	for _, value := range p[seats-need:] {
		e += 1 / value
	}
	return e / float64(need)
}
