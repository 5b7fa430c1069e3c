package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A window is ranked once: for its set, or for its late list if it has no set. The checker does not know the
// calibrator, so it holds that ranking between two bounds from internal/model/fdr/doc.go. Every alert must have been
// admissible, and every line that the weakest allowed calibrator would admit must alert.

const (
	// mostSlack is the largest s of the ranking's test.
	mostSlack = 1.0 / 8
	// shownShare is the least part of an e-value that is left after it has been rounded for readers.
	shownShare = 7.0 / 8
	// evenShare is the least share of the calibrator's integral that its even band has.
	evenShare = 0.4
	// evenPeak times n·m/α is the least e-value at which that band stops growing.
	evenPeak = 0.85
)

// ranked returns the alerts of the window's one ranking.
func (h *hearing) ranked() []alert {
	switch w := h.window; {
	case !w.unranked():
		return w.Alerts
	case w.late != nil:
		return w.late.Alerts
	}
	return nil
}

// judgeAdmitted repeats the ranking's test on the e-values that readers got. The union of two rankings need not pass it.
func (h *hearing) judgeAdmitted() {
	alerts := slices.SortedFunc(slices.Values(h.ranked()), func(a, b alert) int { return cmp.Compare(a.E, b.E) })
	m, size, sum := float64(h.lines), float64(len(alerts)), 0.0
	slack := min(mostSlack, float64(h.lines/5000)/32)
	for i, a := range alerts {
		j, e := float64(i+1), float64(a.E)/shownShare
		if sum += e; e < max(1, m/(2*size))/alpha || j/size > alpha*(slack+(1-slack)*sum/(m-size+j)) {
			h.fail(Admitted, "%s is one of %d alerts with e=%d, which no ranking of %d lines admits", a.Line, len(alerts), a.E, h.lines)
			return
		}
	}
}

// leastEvidence bounds a line's merged e-value from below. The seats whose reports may be missing, or may be lies, give 0.
func (h *hearing) leastEvidence(t testimony, cut float64) (e float64) {
	p := t.timelyP
	if !h.window.unranked() {
		p = t.promptP
		if slices.Sort(p); !h.Lossless { // Owners do not wait for a report that a lost packet holds up.
			p = p[min(len(p), max(1, t.heldUp)):]
		}
	}
	slices.Sort(p)
	for _, value := range p[min(len(p), h.perLine-h.need):] {
		e += min(evenShare/(1+math.Log(cut/clearP))/value, evenPeak*float64(h.need*h.lines)/alpha)
	}
	return e / float64(h.need)
}

// noteEvidence keeps what a line is owed in the ranking, unless its committee's reports can have missed that.
func (h *hearing) noteEvidence(line string, t testimony, cut float64) {
	astray := h.setAstray != "" || !h.Simulated // The record does not show which reports a busy machine kept from a set.
	if h.window.unranked() {
		// Its reports are fetched after the outage, from the collectors that can then be reached.
		astray = slices.Contains([]Excuse{Horizon, Marooned, KeptAway}, h.lateAstray)
	}
	if e := h.leastEvidence(t, cut); e > 0 && !astray {
		h.owed[line] = e
	}
}

// judgeFound wants the ranking to have every line of the largest group in which each has an e-value of m/(α(1-s)R).
// Any such group passes the test, so the largest set that passes has them all.
func (h *hearing) judgeFound() {
	if h.window.unranked() && h.window.late == nil {
		return // A restore took the list.
	}
	lines := slices.SortedFunc(maps.Keys(h.owed), func(a, b string) int { return cmp.Compare(h.owed[b], h.owed[a]) })
	for len(lines) > 0 && h.owed[lines[len(lines)-1]] < float64(h.lines)/(alpha*(1-mostSlack)*float64(len(lines))) {
		lines = lines[:len(lines)-1]
	}
	for _, line := range lines {
		if h.clear[line] {
			continue // NotHidden asks for those.
		}
		h.result.WeakFaults++
		h.result.MissedWeakFaults += one(h.window.unranked())
		if !slices.ContainsFunc(h.ranked(), func(a alert) bool { return a.Line == line }) {
			h.fail(WeakFound, "%s has e=%.0f or more from honest reports alone, which is enough among %d such lines, and is no alert (%s)",
				line, h.owed[line], len(lines), h.window.Status)
		}
	}
}
