package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// document is a set, a labelled record or a late list. Each has only some of the members.
type document struct {
	Number     int64 `json:"window"`
	Start, End time.Time
	Status     string
	Complete   bool
	Epoch      uint64
	AlertCount int   `json:"alert_count"`
	Blind      int   `json:"blind_lines"`
	Undecided  int   `json:"undecided_lines"`
	Degraded   int   `json:"degraded_lines"`
	LatencyMS  int64 `json:"latency_ms"`
	Previous   string
	Digest     string
	Alerts     []alert
	// These are of its annex.
	Off           int    `json:"off_lines"`
	PlaceAlerts   int    `json:"place_alerts"`
	AnnexPrevious string `json:"annex_previous"`
	AnnexDigest   string `json:"annex_digest"`
}

type alert struct {
	Line string
	E    uint64
}

func (d *document) alerts(line string) bool {
	return d != nil && slices.ContainsFunc(d.Alerts, func(a alert) bool { return a.Line == line })
}

type lineList struct {
	All   bool
	Lines []string
}

// window is a labelled record as readers first saw it, with its other parts. One that nobody read is nil.
type window struct {
	document
	set, late             *document
	blind, undecided, off *lineList
	places                *placeList
	// amended is the late list along with its addendum, if that was read.
	amended *document
	// kept has the alerts of a late list that a restore cut short, and cutShort is when it was found gone, if nobody read it whole.
	kept     *document
	cutShort record.Time
	// committed is when its label says that its set was committed, and seen when the first reader had the set.
	committed, seen record.Time
	// final is when nothing more could be added to it, at the latest.
	final record.Time
}

// decided is when its set was fixed, at the latest.
func (w *window) decided() record.Time { return min(w.committed, w.seen) }

// lateAlerts returns the final late list with its addendum, or else what a restore kept of it, or nil.
func (w *window) lateAlerts() *document { return cmp.Or(w.amended, w.late, w.kept) }

// alertsLate reports whether a line is in the final late list, or in its addendum.
func (w *window) alertsLate(line string) bool { return cmp.Or(w.amended, w.late).alerts(line) }

// collectWindows parses the first answers.
func (c *checker) collectWindows(first map[resource]record.Read) {
	for key, read := range first {
		if key.ask != record.AskWindow {
			continue
		}
		w := &window{seen: min(read.Ended, cmp.Or(c.sighting(key.window, setStage).seen, record.Never))}
		for ask, into := range map[record.Ask]any{
			record.AskWindow: &w.document, record.AskBlind: &w.blind, record.AskSet: &w.set, record.AskUndecided: &w.undecided, record.AskLate: &w.late,
			record.AskOff: &w.off, record.AskPlaces: &w.places,
		} {
			if read, ok := first[resource{key.window, ask}]; ok {
				c.parse(read, into)
			}
		}
		w.committed = c.Close(key.window).Add(time.Duration(w.LatencyMS) * time.Millisecond)
		if w.final = w.committed; w.undecided != nil && len(w.undecided.Lines) > 0 {
			w.final = max(w.final, cmp.Or(c.sighting(key.window, lateStage).seen, c.Close(key.window).Add(deadline)))
		}
		c.windows[key.window] = w
	}
}

// digest hashes a heading, alerts and lines, as docs/api.md defines it.
func digest(heading string, alerts []alert, lines []string) string {
	text := []byte(heading)
	for _, a := range alerts {
		text = fmt.Appendf(text, "%d %s %d\n", len(a.Line), a.Line, a.E)
	}
	for _, line := range lines {
		text = fmt.Appendf(text, "%d %s\n", len(line), line)
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// checkChain recomputes a window's digest.
func (c *checker) checkChain(w *window) {
	if before := c.predecessor(w); before != nil && before.Digest != w.Previous {
		c.fail(Chain, w.Number, "its previous digest is not that of the window before")
	}
	if w.Start.UnixMilli() != w.Number*c.WindowMS || w.End.UnixMilli() != (w.Number+1)*c.WindowMS {
		c.fail(Chain, w.Number, "it says that it runs from %v to %v", w.Start, w.End)
	}
	if w.blind == nil {
		c.fail(BlindNamed, w.Number, "no replica ever listed its blind lines")
		return
	}
	if w.AlertCount != len(w.Alerts) || w.Blind != len(w.blind.Lines) {
		c.fail(Chain, w.Number, "it counts %d alerts and %d blind lines, and lists %d and %d", w.AlertCount, w.Blind, len(w.Alerts), len(w.blind.Lines))
	}
	heading := fmt.Sprintf("quorvet-window/1 %s %s\n%d %d %s %d %d %d %d\n",
		c.Cluster, w.Previous, w.Number, w.Epoch, w.Status, w.LatencyMS, w.AlertCount, w.Blind, w.Degraded)
	listed := w.blind.Lines
	if w.blind.All {
		listed = nil
	}
	if digest(heading, w.Alerts, listed) != w.Digest {
		c.fail(Chain, w.Number, "its digest is not that of its content")
	}
}

// checkSet wants a window's set to be what its record has, and its undecided lines to be among its blind ones.
func (c *checker) checkSet(w *window) {
	if w.set == nil || w.undecided == nil || w.blind == nil {
		if !c.lost(w.Number, recordStage) {
			c.fail(Decided, w.Number, "no replica ever showed its set, or its undecided lines")
		}
		return
	}
	if s := w.set; !slices.Equal(s.Alerts, w.Alerts) || s.Epoch != w.Epoch || s.AlertCount != w.AlertCount || s.Blind != w.Blind || s.Degraded != w.Degraded {
		c.fail(SameBytes, w.Number, "its set is not that of its record")
	}
	blind := setOf(w.blind.Lines)
	if w.set.Undecided != len(w.undecided.Lines) || slices.ContainsFunc(w.undecided.Lines, func(line string) bool { return !blind[line] }) {
		c.fail(BlindNamed, w.Number, "it counts %d undecided lines and lists %d, or one of them is not blind", w.set.Undecided, len(w.undecided.Lines))
	}
}

func setOf(lines []string) map[string]bool {
	set := make(map[string]bool, len(lines))
	for _, line := range lines {
		set[line] = true
	}
	return set
}

// checkTiming holds a window's label and latency against when it was read, and when a majority existed.
func (c *checker) checkTiming(w *window) {
	closed, labelled := c.Close(w.Number), c.sighting(w.Number, recordStage)
	due := closed.Add(deadline)
	healthy := c.timeline.healthy(closed.Add(-c.slack), due.Add(c.slack))
	c.result.Windows++
	if w.seen < closed.Add(-c.slack) {
		c.fail(NotEarly, w.Number, "it was read at %v", w.seen)
	}
	if labelled.seen < w.committed.Add(-c.slack) {
		c.fail(TrueLabel, w.Number, "it was read at %v, and says that it was committed at %v", labelled.seen, w.committed)
	}
	if !c.timeline.possible(closed.Add(-c.slack), w.seen.Add(c.slack)) {
		c.fail(Majority, w.Number, "it was read at %v, and no majority had been connected since its close", w.seen)
	}
	if healthy {
		c.result.Latencies = append(c.result.Latencies, w.seen.Sub(closed))
	}
	switch {
	case w.Status == "published":
		c.checkPublished(w)
	case w.Status != "deferred":
		c.fail(TrueLabel, w.Number, "it is %q", w.Status)
	case healthy:
		c.fail(NotDeferred, w.Number, "it was deferred (%d ms), though a majority of recovered voters was connected throughout", w.LatencyMS)
		fallthrough
	default:
		c.result.Deferred++
	}
}

// checkPublished wants the label to be true for a reader, of the set and of the record.
func (c *checker) checkPublished(w *window) {
	closed, set, labelled := c.Close(w.Number).Add(-c.slack), c.sighting(w.Number, setStage), c.sighting(w.Number, recordStage)
	switch due := c.Close(w.Number).Add(deadline + c.slack); {
	case w.LatencyMS > deadline.Milliseconds():
		c.fail(TrueLabel, w.Number, "it is published, with a latency of %d ms", w.LatencyMS)
	case !c.timeline.possible(closed, due):
		c.fail(TrueLabel, w.Number, "it is published, and no majority was connected in the 15 s after its close")
	case set.absent > due:
		c.fail(TrueLabel, w.Number, "it is published, and its set was still to come at %v", set.absent)
	case labelled.absent > due.Add(labelling) && c.timeline.healthy(closed, due.Add(labelling)):
		c.fail(TrueLabel, w.Number, "it is published, and its record was still to come at %v", labelled.absent)
	case w.seen > due && c.timeline.connected(closed, due):
		c.fail(Readable, w.Number, "it is published, and with a majority connected nobody had read its set before %v", w.seen)
	}
}

// heldUp reports whether a window was slow to be read, though nothing failed.
func (c *checker) heldUp(w *window) bool {
	const soon = 3 * time.Second
	closed := c.Close(w.Number)
	// Windows are published in order, so one may have had to wait for the one before, but not past that one's deadline.
	from := max(closed, min(c.sighting(w.Number-1, setStage).seen, c.Close(w.Number-1).Add(deadline)))
	// Collectors have a cutoff's time to come back from an outage or a split.
	return w.seen > from.Add(soon+c.slack) && c.timeline.calm(closed, w.seen) && c.timeline.working(closed.Add(-cutoff), closed)
}

// checkHeld wants a window to be read soon if nothing failed, whoever was late or silent.
func (c *checker) checkHeld(w *window, e *epoch, reports []record.Report) {
	if e == nil || !c.heldUp(w) {
		return
	}
	closed, reported := c.Close(w.Number), map[string]bool{}
	for _, r := range reports {
		if r.Sent <= closed.Add(prompt) && e.takes(w, r) && !c.mayBeAbsent(r.Collector, w) {
			reported[r.Collector] = true
		}
	}
	// Fewer than a fifth of the reports could be mostly liars'. To stop on them would let liars blind every line.
	if seats := len(e.panels) * e.perLine; 5*len(reported) >= seats {
		c.fail(NotHeld, w.Number, "nothing failed and %d of %d reports were prompt, and it took %v", len(reported), seats, w.seen.Sub(closed))
	}
}
