package former

import (
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// history is the recent past of all lines. Apart from the owners, it is a
// function of the last records alone, so a new leader rebuilds it by reading them.
type history struct {
	traces    []trace // ascending by line
	blind     planes  // counts published windows only
	undecided planes  // likewise; empty until a line is undecided
	deferred  past
	windows   [Memory]int64 // the window of each bit of a past; a restore leaves a gap
	issued    int           // the line ids that existed at the last published window

	dark, wanted lineset.Bitmap
}

// add shifts one window in, for an inventory of so many line ids.
func (h *history) add(w Window, ids int) {
	issued := h.issued
	published := h.see(w, ids)
	h.want(w.Alerts)
	if published {
		h.blind.addStreaks(h.wanted, shortestDark, longestDark+1)
	}
	h.age(published, issued)
	h.admitWanted()
	h.mark(w.Alerts, 0)
}

// mark notes alerts of so many windows ago, whose lines have traces. It reports whether any is in no incident.
func (h *history) mark(alerts []wire.Alert, age int64) (unplaced bool) {
	at := 0
	for _, alert := range alerts {
		for h.traces[at].line < alert.Line {
			at++
		}
		h.traces[at].alerts |= 1 << age
		h.traces[at].setStrength(alert.E)
		unplaced = unplaced || h.traces[at].owner() == 0
	}
	return unplaced
}

// cover makes room for so many line ids.
func (h *history) cover(ids int) {
	if ids > 64*len(h.wanted) {
		wanted := lineset.NewBitmap(ids)
		copy(wanted, h.wanted)
		h.dark, h.wanted = lineset.NewBitmap(ids), wanted
	}
}

// see notes whether a window was published, and if so its blind lines. A deferred
// window says nothing about those, since it is the cluster that could not see.
func (h *history) see(w Window, ids int) (published bool) {
	h.cover(ids)
	copy(h.windows[1:], h.windows[:])
	h.windows[0] = w.Window
	if h.deferred <<= 1; w.Status != wire.Published {
		h.deferred |= 1
		return false
	}
	clear(h.dark)
	if h.dark.Add(w.Undecided...); len(w.Undecided) > 0 {
		h.undecided.push(h.dark)
	} else {
		h.undecided.push(nil)
	}
	h.dark.Add(w.Blind...)
	for first := 0; w.AllBlind && first < ids; first += 64 {
		h.dark[first/64] = ^uint64(0) >> max(0, first+64-ids)
	}
	for _, line := range w.Undecided {
		h.dark[line/64] &^= 1 << (line % 64)
	}
	h.blind.push(h.dark)
	h.blind.backfill(h.dark, h.issued) // Those have never been seen.
	h.issued = ids
	return true
}

// want starts the set of lines that need a trace.
func (h *history) want(lists ...[]wire.Alert) {
	clear(h.wanted)
	for _, alerts := range lists {
		for _, alert := range alerts {
			h.wanted.Add(alert.Line)
		}
	}
}

// age makes room for a window in every trace, and drops those left empty. The
// lines that keep one are no longer wanted. Those from the id issued on are new.
func (h *history) age(published bool, issued int) {
	kept := 0
	for _, t := range h.traces {
		word, bit := t.line/64, t.line%64
		t.alerts <<= 1
		t.setStrength(0)
		if t.alerts == 0 && t.owner() == 0 && h.wanted[word]>>bit&1 == 0 {
			continue
		}
		if int(t.line) >= issued {
			t.blind = h.blind.past(t.line)
		} else if published {
			t.blind = t.blind<<1 | past(h.dark[word]>>bit&1)
		}
		h.wanted[word] &^= 1 << bit
		h.traces[kept] = t
		kept++
	}
	if h.traces = h.traces[:kept]; cap(h.traces) > 1024+4*kept {
		h.traces = slices.Clone(h.traces) // Give a storm's memory back.
	}
}

// admitWanted makes a trace for each wanted line. It merges from the back, in
// place, since a storm's traces are large.
func (h *history) admitWanted() {
	old, missing := len(h.traces), 0
	for _, word := range h.wanted {
		missing += bits.OnesCount64(word)
	}
	if room := old + missing; room > cap(h.traces) {
		h.traces = append(make([]trace, 0, min(room+room/8, 64*len(h.wanted))), h.traces...)
	}
	h.traces = h.traces[:old+missing]
	to := len(h.traces)
	for i, word := range slices.Backward(h.wanted) {
		for word != 0 {
			bit := bits.Len64(word) - 1
			line := uint32(64*i + bit)
			word &^= 1 << bit
			for ; old > 0 && h.traces[old-1].line > line; old, to = old-1, to-1 {
				h.traces[to-1] = h.traces[old-1]
			}
			to--
			h.traces[to] = trace{line: line, blind: h.blind.past(line)}
		}
	}
}

// well reports whether the line has been seen, and quiet, for long enough.
// A window in which it was blind or undecided, or the cluster late, is not recovery.
func (h *history) well(t *trace) bool {
	if (t.alerts|t.blind|h.deferred).last(recent) != 0 || h.undecided.past(t.line).last(recent) != 0 {
		return false
	}
	return !t.alerts.fitful() || t.alerts.last(restless) == 0
}
