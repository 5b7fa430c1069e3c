package state

// StageWider is Stage for an epoch of a cluster whose committees are being
// widened. A build that cannot read such an epoch would refuse a Stage that the
// others took; this kind makes it stop instead.
type StageWider struct{ Stage }

// Kind implements Command.
func (*StageWider) Kind() Kind { return 320 }
