package state

// retiredCommands are the kinds that nothing proposes any more. A stored log can
// still hold them, so each keeps its meaning.
var retiredCommands = []func() Command{
	func() Command { return new(pack) },
	func() Command { return new(stageWider) },
	func() Command { return new(trackKeepingAcks) },
	func() Command { return new(trackWithoutLate) },
}

// pack switched to the denser records, which are now the only ones written.
type pack struct{}

func (*pack) Kind() Kind                    { return 257 }
func (*pack) apply(*change) ([]byte, error) { return nil, nil }

// stageWider is Stage under another number.
type stageWider struct{ Stage }

func (*stageWider) Kind() Kind { return 320 }

// trackWithoutLate is a Track from before there were late alerts.
type trackWithoutLate struct{ Track }

func (*trackWithoutLate) Kind() Kind { return 288 }

// trackKeepingAcks is a Track that withdraws no acknowledgement.
type trackKeepingAcks struct{ Track }

func (*trackKeepingAcks) Kind() Kind { return 32 }

func (t *trackKeepingAcks) apply(c *change) ([]byte, error) {
	t.keepsAcks = true
	return t.Track.apply(c)
}
