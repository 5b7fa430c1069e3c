package former

import "slices"

// habits holds the windows in which each line began to alert, for LongMemory.
// With polls minutes apart, Memory holds only one or two of them: too few to
// tell a line that is always a little broken from a new fault.
type habits struct {
	began  map[uint32][]int64 // by line, oldest first
	onsets []onset            // the same, by window
	last   onset              // all the alerts of the last window that was noted
}

type onset struct {
	window int64
	lines  []uint32
}

// Ordinary reports whether a window with so many alerts, in an inventory of so
// many lines, says anything about single lines. A storm does not.
func Ordinary(alerts, lines int) bool { return alerts <= max(1000, lines/20) }

// note takes an ordinary window's ascending alerts, and keeps the slice.
func (h *habits) note(window int64, alerts []uint32, lines int) {
	before := h.last
	if h.last = (onset{window, alerts}); before.window != window-1 {
		return
	}
	fresh := without(alerts, before.lines)
	if len(fresh) == 0 || len(fresh) > max(100, lines/500) { // So many at once have a common cause.
		return
	}
	h.onsets = append(h.onsets, onset{window, fresh})
	for _, line := range fresh {
		h.began[line] = append(h.began[line], window)
	}
}

// expire forgets what lies LongMemory before a window.
func (h *habits) expire(window int64) {
	for ; len(h.onsets) > 0 && h.onsets[0].window <= window-LongMemory; h.onsets = h.onsets[1:] {
		for _, line := range h.onsets[0].lines {
			if h.began[line] = h.began[line][1:]; len(h.began[line]) == 0 {
				delete(h.began, line)
			}
		}
	}
}

// times returns how often a line began to alert from one window up to, but not in, another.
func (h *habits) times(line uint32, from, to int64) int {
	first, _ := slices.BinarySearch(h.began[line], from)
	end, _ := slices.BinarySearch(h.began[line], to)
	return end - first
}
