package state

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// KeepExpected stores what committees expect of lines that are faulty or blind, for
// the collectors that will meet them later. It skips a line that has been well since
// the question. It replaces only an active fault's baselines, and only with complete ones.
type KeepExpected struct {
	// Revision and Asked are the head's Revision and Last when the collectors were
	// asked. A later revision may hold an acceptance, which the answers predate.
	Revision uint64                   `json:"revision"`
	Asked    int64                    `json:"asked"`
	Lines    map[uint32]wire.Expected `json:"lines"`
}

// Kind implements Command.
func (*KeepExpected) Kind() Kind { return 545 }

func (k *KeepExpected) apply(c *change) ([]byte, error) { return k.keep(c, false) }

// ReplaceExpected is a KeepExpected whose incomplete baselines replace others too.
type ReplaceExpected struct{ KeepExpected }

// Kind implements Command.
func (*ReplaceExpected) Kind() Kind { return 1088 }

func (r *ReplaceExpected) apply(c *change) ([]byte, error) { return r.keep(c, true) }

func (k *KeepExpected) keep(c *change, incomplete bool) ([]byte, error) {
	h := c.head
	age := h.Last - k.Asked
	if h.Faults == nil || h.Current == nil || k.Revision != h.Revision || age < 0 || age >= RecoveryWindows {
		return refuse("these baselines are out of date")
	}
	var kept []uint32
	for _, line := range slices.Sorted(maps.Keys(k.Lines)) {
		expected := k.Lines[line]
		owed, refreshed := int64(h.Faults.Owed(line)) > age, (expected.Complete || incomplete) && h.Faults.Kept(line) && h.Faults.Has(line)
		if !owed && !refreshed {
			continue
		}
		if err := c.save(numberedKey(prefixExpected, line), expected); err != nil {
			return nil, err
		}
		kept = append(kept, line)
	}
	c.markFaults(kept, (*word).keep)
	return nil, nil
}

// Expected returns what the log holds for some lines, by line. It leaves out
// those of a committee that is being evacuated, whose word is not trusted.
func (s *Store) Expected(head *Head, lines []uint32) (map[uint32]wire.Expected, error) {
	found := map[uint32]wire.Expected{}
	return found, s.read(func(r raftlog.Reader) error {
		for _, line := range lines {
			if !head.Faults.Kept(line) {
				continue
			}
			if committee, _, ok := head.Current.Position(line); ok && head.Evacuating(committee) {
				continue
			}
			var expected *wire.Expected // It stays nil if the line has recovered since head.
			if err := load(r, numberedKey(prefixExpected, line), &expected); err != nil {
				return err
			} else if expected != nil {
				found[line] = *expected
			}
		}
		return nil
	})
}

// Evacuating reports whether the staged epoch evacuates a committee of the current one.
func (h *Head) Evacuating(committee int) bool {
	return h.Next != nil && committee < len(h.Next.Committees) && h.Next.Committees[committee].Evacuated
}

// evacuating returns the lines of the committees that are being evacuated.
func (h *Head) evacuating() (lines []uint32) {
	for c, committee := range h.Current.Committees {
		if h.Evacuating(c) {
			lines = append(lines, committee.Lines...)
		}
	}
	return lines
}
