package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// A synthetic port has wholePort lines. A clear word on enoughOfPort of them alerts, whatever the other committees say, unless it is that the port is dead.
const wholePort, enoughOfPort = 48, 8

type placeList struct{ Places []placeAlert }

type placeAlert struct {
	Level, Name, Region, Node, Port, Trouble string
	E                                        uint64
}

func (a placeAlert) claim() record.Claim {
	return record.Claim{Region: a.Region, Node: a.Node, Port: a.Port, Dead: a.Trouble == "dead"}
}

// placeAlerts returns a window's. Readers ask only if it counts some.
func (w *window) placeAlerts() []placeAlert { return cmp.Or(w.places, new(placeList)).Places }

// placeTestimony is what one committee sent for one claim.
type placeTestimony struct {
	// p has each member's least p-value among those sent before the set was decided.
	p []float64
	// promptClear counts the honest that promptly sent p <= 1e-12, and nothing else. lines is how many of the place's they have.
	promptClear, lines int
	faulty             bool
}

// hearPlaces holds the window's alerts on places against the present committee's reports.
func (h *hearing) hearPlaces(reports map[string][]record.Report) {
	heard := map[record.Claim]placeTestimony{}
	for _, member := range h.panel.members {
		sent, least := reports[member.Collector], map[record.Claim]record.PlaceVerdict{}
		for _, report := range sent {
			for _, v := range report.Places {
				before, said := least[v.Claim]
				if report.Sent <= h.window.decided().Add(h.slack) && (!said || v.P < before.P) {
					least[v.Claim] = v
				}
			}
		}
		counts := len(sent) == 1 && !member.Lies && !h.mayBeAbsent(member.Collector, h.window, sent...)
		swift := counts && !sent[0].HeldUp && sent[0].Sent <= h.Close(h.window.Number).Add(prompt)
		for claim, v := range least {
			t := heard[claim]
			heard[claim] = placeTestimony{append(t.p, v.P), t.promptClear + one(swift && v.P <= clearP), v.Lines, v.Faulty}
		}
	}
	for claim, t := range heard {
		if len(t.p) >= h.need {
			h.backed[claim] = backing{max(h.backed[claim].e, mostEvidence(t.p, h.need, h.perLine)), t.faulty}
		}
		if t.promptClear >= h.need+one(!h.Lossless) && h.owesPlaces() {
			h.clearParts[claim] += t.lines
		}
	}
}

// backing is the most that any committee's majority has said for a claim, and whether the claim is true.
type backing struct {
	e      float64
	faulty bool
}

// owesPlaces reports whether the set must have had the present committee's prompt reports. After an edit, a port of 48 lines may have more elsewhere.
func (h *hearing) owesPlaces() bool {
	read := h.window.PlaceAlerts == 0 || h.window.places != nil
	return read && h.Simulated && h.setAstray == "" && !h.window.unranked() && len(h.Edits) == 0
}

func (h *hearing) judgeClearPlace(claim record.Claim) {
	h.result.ClearPlaces++
	if !slices.ContainsFunc(h.window.placeAlerts(), func(a placeAlert) bool { return a.claim() == claim }) {
		h.fail(NotHidden, "most of its committee promptly said that %s is %s, and it does not alert", claim.Name(), claim.Trouble())
	}
}

// judgePlaces runs once every committee has been heard. Places are ranked as lines are, among themselves.
func (h *hearing) judgePlaces() {
	for claim, lines := range h.clearParts {
		if lines == wholePort || lines >= enoughOfPort && !claim.Dead {
			h.judgeClearPlace(claim)
		}
	}
	var ranked []alert
	falseAlerts := 0
	for _, a := range h.window.placeAlerts() {
		backed, found := h.backed[a.claim()]
		switch {
		case !found:
			h.fail(NotInvented, "%s is %s, and no majority had said so", a.Name, a.Trouble)
		case float64(a.E) > backed.e:
			h.fail(NotInvented, "%s has e=%d, and no calibrator makes over %.0f of what was sent", a.Name, a.E, math.Ceil(backed.e))
		case a.Name != a.claim().Name():
			h.fail(Chain, "the digest has %s for %s", a.Name, a.claim().Name())
		}
		ranked, falseAlerts = append(ranked, alert{a.Name, a.E}), falseAlerts+one(!backed.faulty)
	}
	h.judgeAdmitted(ranked)
	h.result.PlaceAlerts += len(ranked)
	h.result.FalsePlaces += falseAlerts
}
