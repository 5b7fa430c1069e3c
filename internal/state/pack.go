package state

import "time"

// Pack has later records stored in their denser format. What readers see is the same.
type Pack struct{}

// Kind implements Command.
func (*Pack) Kind() Kind { return 257 }

func (*Pack) apply(c *change) ([]byte, error) {
	c.head.Packed = true
	return c.saveSetup()
}

// wayBack is how long an upgraded cluster stores nothing that its last build cannot read.
const wayBack = 7 * 24 * time.Hour

// PackIsDue says that a leader should commit Pack: every aggregator knows it,
// and either the cluster was founded so or the way back has been open for long enough.
func (h *Head) PackIsDue(now time.Time) bool {
	kind := new(Pack).Kind()
	if h.Packed || len(h.Aggregators) == 0 || !h.Allows(kind) {
		return false
	}
	for _, a := range h.Aggregators {
		if h.FoundingLevel < kind.Level() && (a.LevelSinceMS == 0 || now.Sub(time.UnixMilli(a.LevelSinceMS)) < wayBack) {
			return false
		}
	}
	return true
}
