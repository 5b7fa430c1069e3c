package state

// Expire deletes the windows that are past the retention. Each new record does that too, in steps. This is for a cluster
// whose disks are too full for another.
type Expire struct{}

// Kind implements Command.
func (*Expire) Kind() Kind { return 2800 }

// HasExpired reports whether any window that is past the retention may still be stored.
func (h *Head) HasExpired() bool {
	return h.Retention > 0 && (h.Oldest <= h.Latest-h.Retention || h.Trimmed < h.Oldest)
}

func (*Expire) apply(c *change) ([]byte, error) {
	h := c.head
	if !h.HasExpired() {
		return refuse("no window is past the retention")
	}
	if err := c.expireTracked(h.Grace.allow(h.Latest - h.Retention)); err != nil {
		return nil, err
	}
	if err := c.trimExpired(); err != nil {
		return nil, err
	}
	return nil, c.saveChain()
}

// Forgo is an Expire that first ends the addenda of the windows that are past the retention, and any Grace.
// Beside a dead committee every window has an open addendum, so nothing else could make room on full disks.
type Forgo struct{}

// Kind implements Command.
func (*Forgo) Kind() Kind { return 3100 }

func (*Forgo) apply(c *change) ([]byte, error) {
	h := c.head
	if !h.HasExpired() {
		return nil, nil
	}
	h.endAddenda(h.Latest - h.Retention)
	h.Grace = Grace{}
	return new(Expire).apply(c)
}
