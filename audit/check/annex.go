package check

import (
	"cmp"
	"fmt"
)

// offLines returns the lines that a window lists as off. Readers ask only if it counts some.
func (w *window) offLines() []string { return cmp.Or(w.off, new(lineList)).Lines }

// checkAnnex wants a window's off lines and places to be as its set and its record count them, and as its annex's digest has them.
func (c *checker) checkAnnex(w *window) {
	if w.set != nil && (w.set.Off != w.Off || w.set.PlaceAlerts != w.PlaceAlerts) {
		c.fail(SameBytes, w.Number, "its set counts %d off lines and %d places, and its record %d and %d", w.set.Off, w.set.PlaceAlerts, w.Off, w.PlaceAlerts)
	}
	unread := w.Off > 0 && w.off == nil || w.PlaceAlerts > 0 && w.places == nil
	if w.Off+w.PlaceAlerts == 0 || unread && c.lost(w.Number, recordStage) {
		return
	}
	if len(w.offLines()) != w.Off || len(w.placeAlerts()) != w.PlaceAlerts {
		c.fail(Chain, w.Number, "it counts %d off lines and %d places, and lists %d and %d", w.Off, w.PlaceAlerts, len(w.offLines()), len(w.placeAlerts()))
	}
	heading := fmt.Sprintf("quorvet-annex/1 %s %s\n%d %d %d\n", c.Cluster, w.AnnexPrevious, w.Number, w.Off, w.PlaceAlerts)
	for _, a := range w.placeAlerts() {
		heading += fmt.Sprintf("%s %d %s %d %s\n", a.Level, len(a.Name), a.Name, a.E, a.Trouble)
	}
	if digest(heading, nil, w.offLines()) != w.AnnexDigest {
		c.fail(Chain, w.Number, "its annex's digest is not that of its off lines and places")
	}
	before := c.predecessor(w)
	for before != nil && before.AnnexDigest == "" {
		before = c.predecessor(before)
	}
	if before != nil && before.AnnexDigest != w.AnnexPrevious {
		c.fail(Chain, w.Number, "its annex does not follow that of window %d", before.Number)
	}
}

// judgeOff takes a line that is listed as off.
func (h *hearing) judgeOff(line string, t testimony) {
	h.result.OffLines++
	if t.off < h.need {
		h.fail(NotInvented, "%s is off, and only %d collectors had said so", line, t.off)
	}
	if h.window.alerts(line) || h.window.alertsLate(line) || h.blind[line] {
		h.fail(BlindNamed, "%s is off, and also alerts or is blind", line)
	}
}
