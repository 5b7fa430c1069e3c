package state

var policyCommands = []func() Command{
	func() Command { return new(SetPolicy) },
	func() Command { return new(AddPlannedSilence) },
}

var keyPolicy = []byte("policy")

// Policy is the carrier's rules for pages and tickets, as an operator has set them. The state does not read its text.
type Policy struct {
	Text string `json:"text"`
	Mark
}

// SetPolicy replaces it. An empty text removes it.
type SetPolicy Policy

// Kind implements Command.
func (*SetPolicy) Kind() Kind { return 2940 }

func (s *SetPolicy) apply(c *change) ([]byte, error) {
	c.head.Policy = Policy(*s)
	return nil, c.save(keyPolicy, c.head.Policy)
}

// AddPlannedSilence is AddSilence for one that has a Plan.
type AddPlannedSilence struct{ AddSilence }

// Kind implements Command.
func (*AddPlannedSilence) Kind() Kind { return 2941 }
