package suspects

import "math/bits"

// habit is what a seat's latest reports have in common.
type habit struct {
	floods int    // in a row
	blanks uint32 // since it last listed a line, a bit for each report in which a typical member listed several that were not faulty
	misses misses
}

func (h *habit) note(c conduct, usual norms, flooding bool) {
	if h.floods++; !flooding {
		h.floods = 0
	}
	if h.blanks = h.blanks<<1 | uint32(one(usual.outliers >= 2)); c.listed > 0 {
		h.blanks = 0
	}
}

// floodWeight weighs its last report by how long it has flooded, in a committee
// that polls every so many windows. One poll can catch a fault that all the others miss.
func (h *habit) floodWeight(every int) int {
	switch {
	case h.floods == 0 || every > 1 && h.floods < lasting*every:
		return 0
	case h.floods == 1:
		return slight
	case h.floods < 5:
		return grave
	}
	return damning
}

// mute reports whether it lists nothing at all, not even the outliers that chance gives its peers.
func (h *habit) mute() bool { return bits.OnesCount32(h.blanks) >= 20 }
