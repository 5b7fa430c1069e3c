package suspects

import (
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// hindsight tells a collector that is ahead or behind from one that lies.
//
// Collectors that poll seldom, each at its own time, learn of a fault one by
// one, and of its recovery too. The first looks like a flooder and the last like
// a hider. So a contradiction starts as a dispute, which has no weight until
// later windows settle it against the collector.
type hindsight struct {
	need int
	// left is, by position, the windows for which a majority's report of the line still counts.
	left    []uint8
	vouched lineset.Bitmap // the lines for which it does
	// The lines that a majority lists now, and listed in the window before.
	backed, backedBefore lineset.Bitmap
	// The lines that a majority finds faulty now, passes now, and passes without having vouched for them.
	faulty, passed, sound lineset.Bitmap
	over                  lineset.Bitmap // the passed lines that only known flooders list
	// By seat: the lines that it lists now, and those that it has listed while they were vouched for.
	lists, listed []lineset.Bitmap
}

// dispute is a contradiction that polling at another time could explain.
type dispute struct {
	lines   lineset.Bitmap
	backers []int // the seats that have since listed most of them
}

// outcome is what has become of a dispute.
type outcome int

const (
	undecided outcome = iota
	explained
	proven
)

// recall takes a window's panel. A line that a majority has lately
// reported no longer counts as passed, since the last to poll it has yet to see it recover.
func (h *hindsight) recall(p *panel) {
	if len(h.left) != p.lines || len(h.lists) != len(p.ballots) {
		h.reset(p.lines, len(p.ballots))
	}
	h.need = p.rule.Need()
	h.backed, h.backedBefore = h.backedBefore, h.backed
	copy(h.backed, p.backed)
	copy(h.faulty, p.faulty)
	for i := range h.vouched {
		lately := h.vouched[i] | h.backed[i]
		for h.vouched[i] = 0; lately != 0; lately &= lately - 1 {
			line := uint32(64*i + bits.TrailingZeros64(lately))
			if h.backed.Has(line) {
				h.vouch(line)
			}
			if h.left[line] > 0 {
				h.left[line]--
				h.vouched.Add(line)
			}
		}
		h.passed[i], h.sound[i] = p.passed[i]&^p.faulty[i], p.passed[i]&^h.vouched[i]
	}
	copy(p.passed, h.sound)
	for seat, ballot := range p.ballots {
		lists, listed := h.lists[seat], h.listed[seat]
		for i := range lists {
			listed[i], lists[i] = (listed[i]|lists[i])&h.vouched[i], ballot[i].listed
		}
	}
}

// vouch notes that a majority lists a line. One that flaps is remembered for
// longer, since a few may catch it several times before a majority does again.
func (h *hindsight) vouch(line uint32) {
	if h.left[line] > 0 && !h.backedBefore.Has(line) {
		h.left[line] = 4 * Span
	}
	h.left[line] = max(h.left[line], Span)
}

func (h *hindsight) reset(lines, seats int) {
	*h = hindsight{left: make([]uint8, lines), lists: make([]lineset.Bitmap, seats), listed: make([]lineset.Bitmap, seats)}
	empty(lines, &h.vouched, &h.backed, &h.backedBefore, &h.faulty, &h.passed, &h.sound, &h.over)
	for seat := range seats {
		empty(lines, &h.lists[seat], &h.listed[seat])
	}
}

// start vouches for those of a committee's lines that have alerted of late.
func (h *hindsight) start(lines []uint32, seats int, alerted lineset.Bitmap) {
	h.reset(len(lines), seats)
	for position, line := range lines {
		if alerted.Has(line) {
			h.left[position] = Span
			h.vouched.Add(uint32(position))
		}
	}
}

// relocated returns what recall carries between windows, for another ascending list of lines.
func (h *hindsight) relocated(from, to []uint32) (next hindsight) {
	next.reset(len(to), len(h.lists))
	before, after := slices.Concat(h.lists, h.listed, []lineset.Bitmap{h.backed, h.vouched}), slices.Concat(next.lists, next.listed, []lineset.Bitmap{next.backed, next.vouched})
	for was, left := range h.left {
		position, stays := slices.BinarySearch(to, from[was])
		if !stays {
			continue
		}
		next.left[position] = left
		for i, set := range before {
			if set.Has(uint32(was)) {
				after[i].Add(uint32(position))
			}
		}
	}
	return next
}

// flood opens a dispute on the sound lines that a seat lists.
func (h *hindsight) flood(seat int) *dispute {
	lines := slices.Clone(h.sound)
	for i := range lines {
		lines[i] &= h.lists[seat][i]
	}
	return &dispute{lines: lines}
}

// hide opens a dispute on the faulty lines that a seat passes.
func (h *hindsight) hide(seat int, noData []uint32) *dispute {
	lines := make(lineset.Bitmap, len(h.faulty))
	lines.Add(noData...)
	for i := range lines {
		lines[i] = h.faulty[i] &^ h.lists[seat][i] &^ lines[i]
	}
	return &dispute{lines: lines}
}

// findOver finds the faults that have ended. A majority that passes a line does not
// show that: liars may have backed the first to poll it, and then changed sides.
func (h *hindsight) findOver(seats [][behaviours]departure) {
	copy(h.over, h.passed)
	for seat, lists := range h.lists {
		if d := seats[seat][floods]; d.weight == 0 || d.dispute != nil {
			for i, word := range lists {
				h.over[i] &^= word
			}
		}
	}
}

// hearing is one look at a seat's dispute.
type hearing struct {
	seat    int
	present bool // the seat has reported in this window
	overdue bool // every collector has polled since the dispute opened
}

func (h *hindsight) settleFlood(d *dispute, at hearing) outcome {
	size := common(d.lines, d.lines)
	for seat, lists := range h.lists { // A weak fault shows only in the window of each one's first poll.
		if !slices.Contains(d.backers, seat) && 2*common(d.lines, lists) > size {
			d.backers = append(d.backers, seat)
		}
	}
	sound := common(d.lines, h.sound)
	takenBack := at.present && 2*(sound-common(d.lines, h.lists[at.seat])) > size
	switch {
	case len(d.backers) >= h.need || 4*common(d.lines, h.vouched) >= size:
		return explained
	case takenBack || at.overdue && 2*sound > size:
		return proven
	}
	return undecided
}

func (h *hindsight) settleHide(d *dispute, at hearing) outcome {
	for i := range min(len(d.lines), len(h.passed)) { // It has caught up, or was the first to see a recovery.
		d.lines[i] &^= h.lists[at.seat][i] | h.passed[i]&h.listed[at.seat][i]
	}
	switch {
	case common(d.lines, d.lines) == 0:
		return explained
	case common(d.lines, h.over) > 0 || at.overdue && at.present && common(d.lines, h.faulty)+common(d.lines, h.passed) > 0:
		return proven
	}
	return undecided
}

// common returns how many lines are in both sets.
func common(a, b lineset.Bitmap) (n int) {
	for i := range min(len(a), len(b)) {
		n += bits.OnesCount64(a[i] & b[i])
	}
	return n
}
