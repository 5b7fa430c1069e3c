package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// window is a window as readers first saw it.
type window struct {
	Number     int64 `json:"window"`
	Start, End time.Time
	Status     string
	Epoch      uint64
	AlertCount int   `json:"alert_count"`
	Blind      int   `json:"blind_lines"`
	Degraded   int   `json:"degraded_lines"`
	LatencyMS  int64 `json:"latency_ms"`
	Previous   string
	Digest     string
	Alerts     []alert

	blind *blindList
	// committed is when it says its set was committed, and seen when the first reader had it.
	committed, seen record.Time
	// undecided is the start of the last read that was told it is not decided.
	undecided record.Time
}

type alert struct {
	Line string
	E    uint64
}

func (w *window) alerts(line string) bool {
	return slices.ContainsFunc(w.Alerts, func(a alert) bool { return a.Line == line })
}

type blindList struct {
	Window int64
	All    bool
	Lines  []string
}

// collectWindows parses the answers, and checks that all those for one window are the same.
func (c *checker) collectWindows() {
	slices.SortFunc(c.Reads, func(a, b record.Read) int { return cmp.Compare(a.Ended, b.Ended) })
	type key struct {
		window int64
		blind  bool
	}
	first, numbers, reported := map[key]record.Read{}, map[string]int64{}, map[string]bool{}
	for i := range c.Reads {
		read := &c.Reads[i]
		if read.Code != http.StatusOK {
			continue
		}
		if _, known := numbers[read.Sum]; !known {
			var named struct{ Window int64 }
			c.parse(*read, &named)
			numbers[read.Sum] = named.Window
		}
		if read.Ask == record.AskLatest {
			read.Window = numbers[read.Sum]
		} else if numbers[read.Sum] != read.Window {
			c.fail(SameBytes, read.Window, "aggregator %d answered with window %d", read.Replica, numbers[read.Sum])
		}
		k := key{read.Window, read.Ask == record.AskBlind}
		if before, ok := first[k]; !ok {
			first[k] = *read
		} else if before.Sum != read.Sum && !reported[read.Sum] {
			reported[read.Sum] = true
			c.fail(SameBytes, read.Window, "aggregator %d showed %s at %v, and aggregator %d showed %s at %v",
				before.Replica, before.Sum, before.Ended, read.Replica, read.Sum, read.Ended)
		}
	}
	for k, read := range first {
		if k.blind {
			continue
		}
		w := &window{seen: read.Ended}
		c.parse(read, w)
		w.committed = c.Close(k.window).Add(time.Duration(w.LatencyMS) * time.Millisecond)
		if read, ok := first[key{k.window, true}]; ok {
			c.parse(read, &w.blind)
		}
		c.windows[k.window] = w
	}
}

func (c *checker) parse(read record.Read, into any) {
	if err := json.Unmarshal(c.Bodies[read.Sum], into); err != nil {
		c.fail(SameBytes, read.Window, "aggregator %d sent a body that does not parse: %v", read.Replica, err)
	}
}

// checkOrder holds each read against all that had ended before it began. The
// reads are in order of their ends, and all are timed by one clock.
func (c *checker) checkOrder() {
	highest := make([]int64, len(c.Reads)+1) // of the windows that the first i reads showed
	for i, read := range c.Reads {
		if highest[i+1] = highest[i]; read.Code == http.StatusOK {
			highest[i+1] = max(highest[i], read.Window)
		}
	}
	for _, read := range c.Reads {
		earlier, _ := slices.BinarySearchFunc(c.Reads, read.Began, func(r record.Read, t record.Time) int { return cmp.Compare(r.Ended, t) })
		switch shown := highest[earlier]; {
		case read.Code == http.StatusServiceUnavailable, read.Code == http.StatusGone && c.mayLose(read):
		case read.Code != http.StatusOK && read.Code != http.StatusNotFound:
			c.fail(Kept, read.Window, "aggregator %d answered %d at %v", read.Replica, read.Code, read.Ended)
		case read.Ask == record.AskLatest && read.Window < shown:
			c.fail(Latest, shown, "it had been read, and then aggregator %d said at %v that the latest is %d", read.Replica, read.Ended, read.Window)
		case read.Ask != record.AskLatest && read.Code == http.StatusNotFound && read.Window <= shown:
			c.fail(InOrder, read.Window, "aggregator %d said at %v that it is undecided, after window %d was read", read.Replica, read.Ended, shown)
		}
		if w := c.windows[read.Window]; w != nil && read.Code == http.StatusNotFound {
			w.undecided = max(w.undecided, read.Began)
		}
	}
}

// checkSweep wants every replica that is up to hold every window at the end.
func (c *checker) checkSweep() {
	reached := make([]int64, c.Aggregators)
	for _, read := range c.Reads {
		if read.Final && (read.Code == http.StatusOK || read.Code == http.StatusGone && c.mayLose(read)) {
			reached[read.Replica] = max(reached[read.Replica], read.Window)
		}
	}
	for replica, last := range reached {
		if last < c.Last && !c.timeline.down(replica, c.Close(c.Last)) {
			c.fail(Kept, max(last+1, c.First), "aggregator %d did not serve it at the end", replica)
		}
	}
}

// checkChain recomputes a window's digest as docs/api.md defines it.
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
	text := fmt.Appendf(nil, "quorvet-window/1 %s %s\n%d %d %s %d %d %d %d\n",
		c.Cluster, w.Previous, w.Number, w.Epoch, w.Status, w.LatencyMS, w.AlertCount, w.Blind, w.Degraded)
	for _, alert := range w.Alerts {
		text = fmt.Appendf(text, "%d %s %d\n", len(alert.Line), alert.Line, alert.E)
	}
	for _, line := range w.blind.Lines {
		if !w.blind.All {
			text = fmt.Appendf(text, "%d %s\n", len(line), line)
		}
	}
	if fmt.Sprintf("%x", sha256.Sum256(text)) != w.Digest {
		c.fail(Chain, w.Number, "its digest is not that of its content")
	}
}

// checkTiming holds a window's label and latency against when it was read, and when a majority existed.
func (c *checker) checkTiming(w *window) {
	// labelling is the time allowed between the commit of a set and that of its label.
	const labelling = time.Second
	closed := c.Close(w.Number)
	due := closed.Add(deadline)
	healthy := c.timeline.healthy(closed.Add(-c.slack), due.Add(c.slack))
	c.result.Windows++
	if w.seen < closed.Add(-c.slack) {
		c.fail(NotEarly, w.Number, "it was read at %v", w.seen)
	}
	if w.seen < w.committed.Add(-c.slack) {
		c.fail(TrueLabel, w.Number, "it was read at %v, and says that it was committed at %v", w.seen, w.committed)
	}
	if !c.timeline.possible(closed.Add(-c.slack), w.seen.Add(c.slack)) {
		c.fail(Majority, w.Number, "it was read at %v, and no majority had been connected since its close", w.seen)
	}
	if healthy {
		c.result.Latencies = append(c.result.Latencies, w.seen.Sub(closed))
	}
	if w.Status != "published" {
		c.result.Deferred++
		if w.Status != "deferred" || w.committed <= due {
			c.fail(TrueLabel, w.Number, "it is %q, with a latency of %d ms", w.Status, w.LatencyMS)
		} else if healthy {
			c.fail(NotDeferred, w.Number, "it was deferred (%d ms), though a majority of recovered voters was connected throughout", w.LatencyMS)
		}
		return
	}
	switch late := due.Add(labelling + c.slack); {
	case w.committed > due:
		c.fail(TrueLabel, w.Number, "it is published, with a latency of %d ms", w.LatencyMS)
	case !c.timeline.possible(closed.Add(-c.slack), due.Add(c.slack)):
		c.fail(TrueLabel, w.Number, "it is published, and no majority was connected in the 15 s after its close")
	case w.undecided > late:
		c.fail(TrueLabel, w.Number, "it is published, and was still undecided at %v", w.undecided)
	case w.seen > late && c.timeline.healthy(closed.Add(-c.slack), late):
		c.fail(Readable, w.Number, "it is published, and with a majority connected nobody had read it before %v", w.seen)
	}
}

// checkHeld wants a window to be read soon if nothing failed and no honest report was late, whatever liars and dead collectors did.
func (c *checker) checkHeld(w *window, e *epoch, reports []record.Report) {
	// quiet is how long before the close nothing may have failed.
	const soon, quiet = 3 * time.Second, 30 * time.Second
	closed := c.Close(w.Number)
	// Windows are published in order, so one may have had to wait for the one before.
	from := closed
	if before := c.windows[w.Number-1]; before != nil {
		from = max(from, before.seen)
	}
	if e == nil || w.seen <= from.Add(soon+c.slack) || !c.timeline.calm(closed.Add(-quiet), w.seen) {
		return
	}
	if !slices.ContainsFunc(reports, func(r record.Report) bool { return !e.lies(r.Collector) && r.Sent > closed.Add(prompt) }) {
		c.fail(NotHeld, w.Number, "nothing failed and no honest report was late, and it took %v", w.seen.Sub(closed))
	}
}
