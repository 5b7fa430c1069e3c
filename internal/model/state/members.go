package state

import (
	"maps"
	"strconv"
)

// BeginMemberChange gives an operator's change of the members its turn. The log's own entry
// then makes the change, on any leader, for as long as no later one has begun.
// The result is the turn, in decimal.
type BeginMemberChange struct {
	// Remove is the id of the aggregator that is to leave, or 0.
	Remove uint64 `json:"remove,omitempty"`
	Mark
}

// Kind implements Command.
func (*BeginMemberChange) Kind() Kind { return 771 }

func (b *BeginMemberChange) apply(c *change) ([]byte, error) {
	h := c.head
	if h.MemberTurn++; b.Remove != 0 {
		marks := map[uint64]Mark{}
		maps.Copy(marks, h.Removals)
		marks[b.Remove] = b.Mark
		h.Removals = marks
	}
	if _, err := c.saveSetup(); err != nil {
		return nil, err
	}
	return strconv.AppendUint(nil, h.MemberTurn, 10), nil
}
