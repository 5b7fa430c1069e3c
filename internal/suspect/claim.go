package suspect

import (
	"math/bits"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/lineset"
)

// A collector that polls all its lines before its peers do reports a large fault
// just as a flooder would. Only later windows tell them apart, so such a departure
// is a claim: it has no weight until it is settled against the collector.

// hindsight remembers which lines a committee has lately found faulty, and who said so first.
type hindsight struct {
	// left is, by position, the windows for which a majority's report of the line still counts.
	left    []uint8
	vouched lineset.Bitmap // the lines for which it does
	passed  lineset.Bitmap // those that a majority passes now, and has not vouched for
	// led is, by seat, the vouched lines that it reported first, and those that it reports against a majority now.
	led []lineset.Bitmap
}

// recall takes a window's consensus. A line that a majority has lately reported
// does not count as passed, since the last to poll it has yet to see it recover.
func (h *hindsight) recall(p *panel, seats int) {
	if len(h.left) != p.lines || len(h.led) != seats {
		*h = hindsight{left: make([]uint8, p.lines), vouched: lineset.NewBitmap(p.lines), passed: lineset.NewBitmap(p.lines)}
		for range seats {
			h.led = append(h.led, lineset.NewBitmap(p.lines))
		}
	}
	clear(h.vouched)
	clear(h.passed)
	for line, t := range p.tallies {
		if int(t.listed) >= p.rule.Need() {
			h.left[line] = Span
		}
		if h.left[line] > 0 {
			h.left[line]--
			h.vouched.Add(uint32(line))
			p.verdicts[line].passed = false
		} else if p.verdicts[line].passed {
			h.passed.Add(uint32(line))
		}
	}
}

// lead returns the vouched lines that a seat was first to report. It will be
// first to see them recover too, which is not hiding.
func (h *hindsight) lead(seat int) lineset.Bitmap {
	for i, word := range h.vouched {
		h.led[seat][i] &= word
	}
	return h.led[seat]
}

// unbacked returns the lines that a report lists, and a majority passes.
func (h *hindsight) unbacked(report *evidence.Report, cut evidence.P, into lineset.Bitmap) lineset.Bitmap {
	for i, line := range report.Lines {
		if report.P[i] >= cut && h.passed.Has(line) {
			into.Add(line)
		}
	}
	return into
}

// settle decides a claim by what has been said since, if it can. The seat's
// report is nil if it sent none. It reports whether the claim was found false.
func (h *hindsight) settle(d *departure, age int64, report *evidence.Report, seat, need int) bool {
	for peer, led := range h.led { // A weak fault shows only in the window of each one's first poll.
		if !d.backers.Has(uint32(peer)) && 2*common(d.claim, led) > d.lines {
			d.backers.Add(uint32(peer))
		}
	}
	switch stillPassed := common(d.claim, h.passed); {
	case 4*common(d.claim, h.vouched) >= d.lines || len(d.backers.IDs()) >= need: // Its peers have caught up.
		*d = departure{}
	case 2*stillPassed <= d.lines: // Too few have a verdict to tell.
	case age >= Span-1: // Every peer has polled since.
		return true
	case report != nil: // It may have taken the claim back.
		return 2*(stillPassed-common(d.claim, h.led[seat])) > d.lines
	}
	return false
}

// common returns how many lines are in both sets.
func common(a, b lineset.Bitmap) (n int) {
	for i := range min(len(a), len(b)) {
		n += bits.OnesCount64(a[i] & b[i])
	}
	return n
}
