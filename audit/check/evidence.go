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
	transit = time.Second
	// prompt is how soon after the close a report must be sent for the grace to cover it.
	prompt = 200 * time.Millisecond
)

// testimony is all that one line's collectors sent about it in one window.
type testimony struct {
	// p has each collector's least p-value among those sent before the commit, if it is under the cut.
	p []float64
	// verdicts counts the collectors that sent one before the commit.
	verdicts int
	// honestClear counts the honest that sent p <= 1e-12 in time for the cutoff,
	// and honestPrompt those that sent any verdict promptly.
	honestClear, honestPrompt int
	faulty                    bool
}

// hear gathers what a panel sent about each of its lines.
func (c *checker) hear(w *window, p *panel, reports map[string][]record.Report) []testimony {
	lines := make([]testimony, len(p.lines))
	closed := c.Close(w.Number)
	said := make([]float64, len(p.lines))
	for _, member := range p.members {
		strongest := slices.Repeat([]float64{math.Inf(1)}, len(p.lines)) // no verdict
		owed := !member.Lies && !c.banPending(member.Collector, w)
		for _, report := range reports[member.Collector] {
			spell(said, report)
			for i, value := range said {
				if report.Sent <= w.committed.Add(c.slack) {
					strongest[i] = min(strongest[i], value)
				}
				if owed && value <= clearP && cmp.Or(report.First, report.Sent) <= closed.Add(cutoff-transit) {
					lines[i].honestClear++
				}
				if owed && value <= 1 && report.Sent <= closed.Add(prompt) {
					lines[i].honestPrompt++
				}
			}
			for _, i := range report.Faulty {
				lines[i].faulty = true
			}
		}
		for i, value := range strongest {
			if value <= 1 {
				lines[i].verdicts++
			}
			if value <= member.Cut {
				lines[i].p = append(lines[i].p, value)
			}
		}
	}
	return lines
}

// spell writes out a sparse report, with infinity for no data.
func spell(values []float64, report record.Report) {
	for i := range values {
		values[i] = 1
	}
	for i, position := range report.Lines {
		values[position] = report.P[i]
	}
	for _, position := range report.NoData {
		values[position] = math.Inf(1)
	}
}

// hearing is the judging of one window's lines.
type hearing struct {
	*checker
	window *window
	// perLine is the size of the committees in its epoch.
	perLine int
	alerts  map[string]uint64
	blind   map[string]bool
	// abandoned says that the window is beyond the time for which reports are kept,
	// and undisturbed that nothing excuses a blind line.
	abandoned, undisturbed bool

	falseAlerts, degraded int
	// failed keeps it to one violation of each rule.
	failed map[Rule]bool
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
	byCollector, untold, excluded := map[string][]record.Report{}, "", c.excluded(w)
	for _, report := range reports {
		if excluded[report.Collector] {
			c.result.Excluded++
		} else if report.Epoch == w.Epoch {
			byCollector[report.Collector] = append(byCollector[report.Collector], report)
		} else if !e.lies(report.Collector) {
			untold = report.Collector
		}
	}
	if h.abandoned {
		c.result.Abandoned++
	}
	if untold != "" {
		if c.result.OldEpoch++; h.undisturbed {
			h.fail(NotBlinded, "%s had not been told of epoch %d", untold, w.Epoch)
		}
	}
	for _, p := range e.panels {
		honest := len(slices.DeleteFunc(slices.Clone(p.members), func(d *record.Duty) bool { return d.Lies }))
		for i, t := range c.hear(w, p, byCollector) {
			h.judge(p.lines[i], t, honest)
		}
	}
	for line := range h.alerts {
		h.fail(NotInvented, "%s alerts, and no collector was assigned it", line)
	}
	if w.Degraded < max(h.degraded, w.Blind) {
		h.fail(BlindNamed, "it counts %d degraded lines and %d blind, and %d lacked a third of their verdicts", w.Degraded, w.Blind, h.degraded)
	}
	c.result.Alerts += len(w.Alerts)
	c.result.SumFDP += float64(h.falseAlerts) / float64(max(1, len(w.Alerts)))
}

func (c *checker) newHearing(w *window, e *epoch) *hearing {
	closed := c.Close(w.Number)
	horizon := max(5*time.Minute, 90*time.Duration(c.WindowMS)*time.Millisecond)
	h := &hearing{
		checker: c, window: w, perLine: e.perLine, alerts: map[string]uint64{}, blind: map[string]bool{}, failed: map[Rule]bool{},
		abandoned:   w.blind.All && w.committed.Sub(closed) > horizon,
		undisturbed: c.timeline.healthy(closed.Add(-deadline), w.committed) && !c.timeline.split(closed.Add(-deadline), w.committed),
	}
	for _, alert := range w.Alerts {
		h.alerts[alert.Line] = alert.E
	}
	for _, line := range w.blind.Lines {
		h.blind[line] = true
	}
	return h
}

func (h *hearing) fail(rule Rule, format string, args ...any) {
	if !h.failed[rule] {
		h.failed[rule] = true
		h.checker.fail(rule, h.window.Number, format, args...)
	}
}

// judge takes one line, of whose collectors so many are honest.
func (h *hearing) judge(line string, t testimony, honest int) {
	need := h.perLine/2 + 1
	e, alerts := h.alerts[line]
	delete(h.alerts, line)
	switch {
	case !alerts:
	case len(t.p) < need:
		h.fail(NotInvented, "%s alerts, and only %d collectors had sent a p-value under the cut", line, len(t.p))
	case float64(e) > mostEvidence(t.p, need, h.perLine):
		h.fail(NotInvented, "%s has e=%d, more than any calibrator makes of %v", line, e, t.p)
	case h.blind[line]:
		h.fail(BlindNamed, "%s both alerts and is blind", line)
	case !t.faulty:
		h.falseAlerts++
	}
	if honest >= need && t.honestClear == honest && !h.abandoned {
		if h.result.ClearFaults++; !alerts {
			h.fail(NotHidden, "%s is a clear fault and no alert (%s after %d ms, blind %v)", line, h.window.Status, h.window.LatencyMS, h.blind[line])
		}
	}
	if t.verdicts < need {
		if h.result.BlindLines++; !h.blind[line] {
			h.fail(BlindNamed, "%s had %d verdicts, and is not named blind", line, t.verdicts)
		}
	}
	if h.blind[line] && t.honestPrompt >= need && !t.faulty && h.undisturbed {
		h.fail(NotBlinded, "%s is blind, though %d honest verdicts were sent promptly (%d ms)", line, t.honestPrompt, h.window.LatencyMS)
	}
	if 3*(h.perLine-t.verdicts) >= h.perLine {
		h.degraded++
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
