package memory

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A cause that is sent once does not come again for a line's next collectors. So while a line is off on such a word,
// that is passed on as an anchor of no series.

// These are Stopped, so a release that does not know them waits for no samples of them.
var (
	unpoweredAnchor = anchor.Anchor{Key: anchor.Key{Metric: "(no power)"}, Marks: anchor.Stopped}
	hungUpAnchor    = anchor.Anchor{Key: anchor.Key{Metric: "(hung up)"}, Marks: anchor.Stopped}
)

// withOffAnchor adds to a line's offer.
func (m *Memory) withOffAnchor(anchors []anchor.Anchor, position int) []anchor.Anchor {
	switch m.detector.SaidOnce(position) {
	case wire.PowerLost:
		return append(anchors, unpoweredAnchor)
	case wire.HungUp:
		return append(anchors, hungUpAnchor)
	}
	return anchors
}

// takeOff returns an answer's anchors without those. They may be minutes old, so they count for no line that has an active fault.
func (m *Memory) takeOff(name string, answer anchor.Line) []anchor.Anchor {
	var said wire.Cause
	anchors := slices.DeleteFunc(slices.Clone(answer.Anchors), func(a anchor.Anchor) bool {
		cause := map[anchor.Key]wire.Cause{unpoweredAnchor.Key: wire.PowerLost, hungUpAnchor.Key: wire.HungUp}[a.Key]
		if cause != "" && !a.Has(anchor.Distrusted) && answer.Past&anchor.Faulty == 0 {
			said = cause
		}
		return cause != ""
	})
	if said != "" {
		m.detector.InheritOff(slices.Index(m.detector.Lines(), name), said)
	}
	return anchors
}
