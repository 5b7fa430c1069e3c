package state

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
