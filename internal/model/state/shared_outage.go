package state

// EndSharedOutage ends the active faults of blind lines whose shared address answers again.
// No window can, since an answer there may be another line's.
type EndSharedOutage struct {
	Lines []uint32 `json:"lines"`
}

// Kind implements Command.
func (*EndSharedOutage) Kind() Kind { return 2900 }

func (e *EndSharedOutage) apply(c *change) ([]byte, error) {
	if c.head.Current == nil {
		return refuse("the cluster has no lines yet")
	}
	c.markFaults(e.Lines, func(w *word, lines uint64) { w.accept(lines & w.blind &^ w.alerting) }) // One may have failed again since.
	return nil, nil
}
