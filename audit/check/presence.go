package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// inForce is the number of windows that may close, after an edit is confirmed, until one must have its lines.
const inForce = 3

// presence is whether the edits so far have a line in a window's inventory.
type presence int

const (
	absent presence = iota
	present
	// uncertain is for an edit that need not be in force yet, or whose answer was lost.
	uncertain
)

func (c *checker) presence(line string, window int64) presence {
	state := presence(one(c.founded[line].Line != ""))
	for _, e := range c.edits[line] {
		switch made := presence(one(e.row(line).Line != "")); {
		case e.confirmed != record.Never && window >= c.inForceFrom(e):
			state = made
		case window >= cmp.Or(e.FirstWindow, c.LastClosed(e.Began.Add(-c.slack))+1) && state != made:
			state = uncertain
		}
	}
	return state
}

// inForceFrom returns the first window that must have a confirmed edit. A restore loses the window that is open, and perhaps the next,
// and no edit can change the one that is decided next. So an answer may name the second window after those, and is held to it.
func (c *checker) inForceFrom(e *edit) int64 {
	usual := c.LastClosed(e.confirmed.Add(c.slack)) + inForce
	if e.FirstWindow == usual+1 && c.lost(e.FirstWindow-2, recordStage) {
		return e.FirstWindow
	}
	return usual
}

// mayBeEdited reports whether a window may have other lines than the one before.
func (c *checker) mayBeEdited(window int64) bool {
	for line := range c.edits {
		if now := c.presence(line, window); now == uncertain || now != c.presence(line, window-1) {
			return true
		}
	}
	return false
}

func (c *checker) everRetired(line string) bool {
	return slices.ContainsFunc(c.edits[line], func(e *edit) bool { return slices.Contains(e.Retire, line) })
}

// checkInForce wants a window to name no line that is absent. Unless collectors were disturbed, they must have been told of each that is present.
func (c *checker) checkInForce(w *window, e *epoch, reports []record.Report) {
	if len(c.edits) == 0 || e == nil || w.blind == nil {
		return
	}
	named := slices.Concat(w.blind.Lines, w.offLines())
	for _, a := range slices.Concat(w.Alerts, cmp.Or(w.amended, w.late, new(document)).Alerts) {
		named = append(named, a.Line)
	}
	for _, line := range named {
		if c.presence(line, w.Number) == absent {
			c.failOnce(InForce, w.Number, "it names %s, which had been retired, or had yet to be added", line)
		}
	}
	// A line that no panel is known to have may be in a duty that came and went while collectors were away. It is then blind.
	tested, undisturbed := map[string]bool{}, c.undisturbed(w, c.Close(w.Number))
	if !undisturbed {
		tested = setOf(w.blind.Lines)
	}
	for _, p := range e.panels {
		for _, line := range p.lines {
			tested[line] = true
		}
		for _, r := range reports {
			if !undisturbed || !e.takes(w, r) || !p.seats(r.Collector) || c.mayBeAbsent(r.Collector, w) || slices.Equal(p.revisions[r.Epoch], p.lines) {
				continue
			}
			known := setOf(p.revisions[r.Epoch])
			// The third close can come after little more than two windows' time, and collectors have three.
			if at := slices.IndexFunc(p.lines, func(line string) bool {
				return !known[line] && c.presence(line, w.Number) == present && c.presence(line, w.Number-1) == present
			}); at >= 0 {
				c.failOnce(InForce, w.Number, "%s had not been told of %s", r.Collector, p.lines[at])
			}
		}
	}
	want := func(line string) {
		if !tested[line] && c.presence(line, w.Number) == present {
			c.failOnce(InForce, w.Number, "%s is in the inventory, and no collector tests it", line)
		}
	}
	for line := range c.founded {
		want(line)
	}
	for line := range c.edits {
		want(line)
	}
}

// placesAt returns the place of each line that began there, or has been there for long enough to have moved to its committee.
func (c *checker) placesAt(epochs map[uint64]*epoch, at record.Time) map[string]record.Place {
	places, connected := map[string]record.Place{}, c.timeline.healthy(at.Add(-taskLimit), at)
	for line, row := range c.founded {
		places[line] = row.Place
	}
	for line, edits := range c.edits {
		place, known := places[line]
		settled := true
		for _, e := range edits {
			switch row := e.row(line); {
			case row.Line == "" || e.Began > at:
			case !known || connected && e.confirmed < at.Add(-taskLimit) && (row.Place == place || !c.mayBePinned(epochs, line, e.confirmed, at)):
				place, known, settled = row.Place, true, true
			case row.Place != place:
				settled = false
			}
		}
		if places[line] = place; !known || !settled {
			delete(places, line)
		}
	}
	return places
}

// mayBePinned reports whether a line may still be one step behind an edit, because its fault was new when the latest step was planned or took effect.
// A step leaves such a line out until the cluster has stored what is wrong with it. An older fault is no excuse, since no move waits for a repair.
func (c *checker) mayBePinned(epochs map[uint64]*epoch, line string, edited, at record.Time) bool {
	const stepWindows = 45
	if at.Sub(edited) > taskLimit+stepWindows*time.Duration(c.WindowMS)*time.Millisecond {
		return false
	}
	// A step is prepared from when the one before it takes effect.
	prepared, latest := c.LastClosed(edited), c.LastClosed(edited)
	for number := latest; number <= c.LastClosed(at); number++ {
		if w := c.windows[number]; w != nil && epochs[w.Epoch] != nil && epochs[w.Epoch].moved > latest {
			prepared, latest = latest, epochs[w.Epoch].moved
		}
	}
	alerts := func(number int64) bool {
		w := c.windows[number]
		return w != nil && (w.alerts(line) || w.alertsLate(line))
	}
	announcing := max(inForce, cutoff.Milliseconds()/c.WindowMS+1)
	for number := prepared - newWindows; number < latest && prepared < latest; number++ {
		if !alerts(number) || alerts(number-1) || c.stillExplained(line, number) {
			continue
		}
		if number-prepared <= newWindows && !c.anchored(line, number, prepared) || latest-number <= newWindows && !c.anchored(line, number, latest-announcing) {
			return true
		}
	}
	return false
}

// The cluster has newWindows to store what is wrong with a line. It keeps that until the line has been well for recoveryWindows.
const newWindows, recoveryWindows = 10, 32

// anchored reports whether the cluster had a committee's word on a line's fault by some window: it had
// asked since the onset, the answers were due, and it did not ask again though nothing kept it from that.
func (c *checker) anchored(line string, onset, by int64) bool {
	const answerWindows = 3
	var last int64
	for _, poll := range c.Polled {
		if poll.Window > max(last, onset-1) && poll.Window <= by+newWindows && slices.Contains(poll.Lines, line) {
			last = poll.Window
		}
	}
	return last != 0 && last+answerWindows < by && by+newWindows <= c.Last && c.timeline.working(c.Close(last), c.Close(by+newWindows))
}

// stillExplained reports whether a line's alert in a window only continues a fault that had lasted long enough to be stored.
func (c *checker) stillExplained(line string, window int64) bool {
	run := 0
	for number := window - 1; run < newWindows && (run > 0 || number >= window-recoveryWindows); number-- {
		if run++; c.windows[number] == nil || !c.windows[number].alerts(line) {
			run = 0
		}
	}
	return run == newWindows
}
