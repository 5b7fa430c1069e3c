package state

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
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
	if h.MemberTurn = h.NumberAfter(h.MemberTurn); b.Remove != 0 {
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

// RemovedIndexes lists the aggregators that have left, in order. It has one whose revocation is still to come.
func (h *Head) RemovedIndexes() (indexes []int) {
	for id := range h.Removals {
		if h.Address(id) == "" {
			indexes = append(indexes, int(id)-1)
		}
	}
	prefix := RevocationKey(principal.Identity{Role: principal.Aggregator})
	for key := range h.Revoked {
		if name, found := strings.CutPrefix(key, prefix); found {
			index, _ := strconv.Atoi(name) // The cluster names them itself.
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// SamePlace says that collectors need not be told of the difference.
func (a Aggregator) SamePlace(b Aggregator) bool {
	return a.ID == b.ID && a.Address == b.Address && a.NonVoter == b.NonVoter
}

// OldestLevel returns the KnownCommandLevel of the oldest release that the cluster is known to have run. Each list of replicas passes it on.
func (h *Head) OldestLevel() int {
	oldest := KnownCommandLevel
	for _, a := range h.Aggregators {
		oldest = min(oldest, a.Level)
	}
	return oldest
}
