package state

var adminCommands = []func() Command{
	func() Command { return new(Restore) },
	func() Command { return new(Resume) },
	func() Command { return new(Renumber) },
	func() Command { return new(StageWider) },
}

// Restore marks a state that came from a backup. Nothing is decided or served
// until Resume, since the cluster that was backed up may have gone on.
type Restore struct{}

// Kind implements Command.
func (*Restore) Kind() Kind { return 64 }

func (*Restore) apply(c *change) ([]byte, error) {
	c.head.Restored = true
	c.head.Revision += 1 << 32 // Past any revision that a collector saw after the backup.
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
