package relay

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// A series that finds no room may be the one that shows a fault. So its line is crowded, and members are told not to call it healthy.
// That lasts until the line has room again, since a state that is sent on change does not come a second time.

// searchEvery is how often a crowded line is searched for room. Each poll may bring thousands of series that have none.
const searchEvery = 10 * time.Second

// admits is makeRoom for a series that has just come.
func (h *shelf) admits(l *line, now second) bool {
	if l != nil && l.refusedAt != 0 && now.since(l.refusedAt).Abs() < searchEvery && !h.hasRoom(l) {
		return false
	}
	if h.makeRoom(l, now) {
		return true
	}
	if l != nil {
		h.setRefused(l, now)
	}
	return false
}

// setRefused takes the time of a line's last search in vain, or 0 once it is not crowded.
func (h *shelf) setRefused(l *line, at second) {
	if (at == 0) != (l.refusedAt == 0) {
		h.outdated = append(h.outdated, l.streams...)
	}
	l.refusedAt = at
}

// reviewCrowding finds a full line after a restart too, which has forgotten what it refused.
func (h *shelf) reviewCrowding(l *line, now second) {
	if l.refusedAt == 0 && len(l.series) >= mostOfLine {
		h.admits(l, now)
	} else if l.refusedAt != 0 && now.since(l.refusedAt) > 2*searchEvery && h.hasRoom(l) {
		h.setRefused(l, 0)
	}
}

// tellOfCrowdingLocked ends the connections whose openings no longer say which lines are crowded.
func (h *shelf) tellOfCrowdingLocked() {
	for _, s := range h.outdated {
		s.opening = nil
		for _, m := range s.readers {
			m.socket.Close()
		}
	}
	h.outdated = nil
}

// crowdedFrames returns a stream's KindCrowded, if it needs any.
func (s *stream) crowdedFrames() []byte {
	var names []string
	for i, l := range s.lines {
		if l.refusedAt != 0 {
			names = append(names, s.names[i])
		}
	}
	if names == nil {
		return nil
	}
	return relayed.NamesFrames(relayed.KindCrowded, names)
}
