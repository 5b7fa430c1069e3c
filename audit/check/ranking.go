package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A window is ranked for its set, and again for its late alerts. The checker does not know the
// calibrator, so it holds each ranking between two bounds from internal/model/fdr/doc.go. Every alert must have been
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
	// No other band reaches p-values over onlyEvenFrom times the cut.
	onlyEvenFrom = 0.02
)

// judgeAdmitted repeats the ranking's test on the e-values that readers got.
func (h *hearing) judgeAdmitted(ranked []alert) {
	alerts := slices.SortedFunc(slices.Values(ranked), func(a, b alert) int { return cmp.Compare(a.E, b.E) })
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
func (h *hearing) leastEvidence(p []float64, cut float64) (e float64) {
	slices.Sort(p)
	for _, value := range p[min(len(p), h.perLine-h.need):] {
		e += min(evenShare/(1+math.Log(cut/clearP))/value, evenPeak*float64(h.need*h.lines)/alpha)
	}
	return e / float64(h.need)
}

// couldHaveAlerted reports whether a line's merged e-value may have reached 1/α, had the members with no data called it clearly faulty.
func (h *hearing) couldHaveAlerted(t testimony) bool {
	if len(t.p)+t.noData < h.need {
		return false
	}
	p, cut, sum := slices.Sorted(slices.Values(slices.Concat(t.p, slices.Repeat([]float64{clearP}, t.noData)))), h.panel.members[0].Cut, 0.0
	for _, value := range p[min(len(p), h.perLine-h.need):] {
		sum += h.mostEvidence(value, cut)
	}
	return sum/float64(h.need) >= 1/alpha
}

// mostEvidence bounds the e-value of one p-value from above. Near the cut there is only the even band, which spreads its integral down to a floor.
func (h *hearing) mostEvidence(p, cut float64) float64 {
	if p <= onlyEvenFrom*cut {
		return 1 / p
	}
	highestFloor := min(alpha/float64(2*h.need*h.lines), cut)
	return 1 / (p * (1 + math.Log(cut/highestFloor)))
}

// noteEvidence keeps what a line is owed in each ranking, unless its committee's reports can have missed that.
func (h *hearing) noteEvidence(line string, t testimony, cut float64) {
	p := t.promptP
	if slices.Sort(p); !h.Lossless { // Owners do not wait for a report that a lost packet holds up.
		p = p[min(len(p), max(1, t.heldUp)):]
	}
	// The record does not show which reports a busy machine kept from a set.
	if e := h.leastEvidence(p, cut); e > 0 && h.setAstray == "" && h.Simulated && !h.window.unranked() {
		h.owed[line] = e
	}
	// Late reports are fetched from the collectors that can be reached.
	astray := slices.Contains([]Excuse{Horizon, Marooned}, h.lateAstray) || h.addendumCut(h.window)
	if e := h.leastEvidence(t.timelyP, cut); e > 0 && h.undecided[line] && !astray {
		h.owedLate[line] = e
	}
}

// judgeFound wants a ranking to have every line of the largest group in which each has an e-value of m/(α(1-s)R),
// where R counts the group and the alerts before it. Any such group is admitted.
func (h *hearing) judgeFound(owed map[string]float64, before int, ranking *document) (weak int) {
	lines := slices.SortedFunc(maps.Keys(owed), func(a, b string) int { return cmp.Compare(owed[b], owed[a]) })
	for len(lines) > 0 && owed[lines[len(lines)-1]] < float64(h.lines)/(alpha*(1-mostSlack)*float64(before+len(lines))) {
		lines = lines[:len(lines)-1]
	}
	for _, line := range lines {
		if h.clear[line] {
			continue // NotHidden asks for those.
		}
		if weak++; !ranking.alerts(line) {
			h.fail(WeakFound, "%s has e=%.0f or more from honest reports alone, which is enough among %d alerts, and is no alert (%s)",
				line, owed[line], before+len(lines), h.window.Status)
		}
	}
	h.result.WeakFaults += weak
	return weak
}
