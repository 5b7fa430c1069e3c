package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A link that has never worked may be a port that nobody uses, so it is no fault. But equipment reports a loss of signal
// only for a modem that it has had. That shows as much as a poll that was up, unless an operator has since accepted the line as it is.
// Only a line's first collectors can rule that out: later ones have its anchors.

// NoteFounded says that nobody has judged a line before this detector. It does nothing for one that has been seen alive.
func (d *Detector) NoteFounded(line int) {
	if o := d.downtimeOf(line); o != nil && o.UpAt == 0 && d.acceptedAt[d.lines[line]].IsZero() {
		d.editDowntime(line).Founded = true
	}
}

// provesUse reports whether the line's loss of signal shows that a series has worked.
func (o *downtime) provesUse(d *Detector, m *metric, s *series) bool {
	if o == nil || !o.Founded || o.Cause != wire.SignalLost || m.role != linkState || s.Reach != unreached {
		return false
	}
	ownState := slices.ContainsFunc(o.Words, func(w word) bool { return m.isOwnState(d.causeMetric(&w)) })
	return ownState || m.config.CauseOf(s.Reader.LastValue, m.worded) == wire.SignalLost
}
