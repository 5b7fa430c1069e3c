package state

var restoreCommands = []func() Command{
	func() Command { return new(Restore) },
	func() Command { return new(Resume) },
	func() Command { return new(Renumber) },
}

// Restore marks a state that came from a backup. Nothing is decided or served
// until Resume, since the cluster that was backed up may have gone on.
type Restore struct {
	// Lineage is the restored log's. It follows the time, and no other restore has it.
	Lineage uint64 `json:"lineage,omitempty"`
}

// Kind implements Command.
func (*Restore) Kind() Kind { return 64 }

func (r *Restore) apply(c *change) ([]byte, error) {
	if err := c.loseUnfinished(); err != nil {
		return nil, err
	}
	h := c.head
	h.Restored, h.Lineage = true, r.Lineage
	// This gains 2,048 a millisecond, so it passes every revision since the backup, those of other
	// restores too. It stays below 2^53, where readers of JSON lose digits.
	h.Revision = max(h.Revision+1, r.Lineage>>11)
	var o order
	if err := load(c.tx, keyOrder, &o); err != nil {
		return nil, err
	}
	first := max(o.Count+1, h.Revision) // No request from before the restore may pass.
	if err := c.save(keyOrder, order{Count: first, Floor: first}); err != nil {
		return nil, err
	}
	return c.saveSetup()
}

// Resume ends a Restore. The windows up to Through, by the cluster's own clock, are lost.
type Resume struct {
	Through int64 `json:"through"`
}

// Kind implements Command.
func (*Resume) Kind() Kind { return 65 }

func (r *Resume) apply(c *change) ([]byte, error) {
	if !c.head.Restored {
		return refuse("the cluster was not restored")
	}
	c.head.Restored = false
	if c.head.Current == nil || r.Through <= c.head.Last {
		return c.saveSetup()
	}
	return (&Lose{Through: r.Through}).apply(c)
}

// numbersPerWindow is far more incidents, events or silences than a cluster
// issues in an average window.
const numbersPerWindow = 100

// Renumber skips every number that the cluster may have given to an incident,
// an event or a silence between a backup and its restore. Followers of events
// and Alertmanager remember those, and would take a second use for a repeat.
// It is applied to the restored state, and never enters the log.
type Renumber struct {
	// Through is a window by which the cluster that was backed up had stopped.
	Through int64 `json:"through"`
}

// Kind implements Command.
func (*Renumber) Kind() Kind { return 352 }

func (r *Renumber) apply(c *change) ([]byte, error) {
	if c.head.Current == nil {
		return nil, nil
	}
	const spareWindows = 10 // for a burst just after the backup
	skipped := numbersPerWindow * uint64(spareWindows+max(0, r.Through-c.head.Last))
	for _, key := range [][]byte{keyIncidentCount, keyEventCount, keySilenceCount} {
		var issued uint64
		if err := load(c.tx, key, &issued); err != nil {
			return nil, err
		}
		if err := c.save(key, issued+skipped); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
