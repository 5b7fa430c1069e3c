package state

import (
	"math"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// A collector's assignment has a revision, which grows whenever the assignment may have changed. It is the greater of
// Setup.Revision, for changes that concern everybody, and its committees' own. All come from one counter.

// tableRevisions has Revisions, by committee.
const tableRevisions table = "revision/"

// Revisions are those at which a committee was last concerned by a change.
type Revisions struct {
	// Duty is for anything but the facts of its lines.
	Duty  uint64 `json:"duty,omitempty"`
	Facts uint64 `json:"facts,omitempty"`
}

// Latest returns the revision of the assignment.
func (r Revisions) Latest() uint64 { return max(r.Duty, r.Facts) }

func (r Revisions) join(other Revisions) Revisions {
	return Revisions{max(r.Duty, other.Duty), max(r.Facts, other.Facts)}
}

// CommitteeRevisions returns a committee's revisions.
func (h *Head) CommitteeRevisions(committee int) Revisions {
	return h.revised.At(uint32(committee)).join(Revisions{Duty: h.Revision})
}

// RevisionsOf returns the revisions of a collector's assignment.
func (h *Head) RevisionsOf(collector uint32) Revisions {
	r := Revisions{Duty: h.Revision}
	for _, active := range [...]*ActiveEpoch{h.Current, h.Next} {
		if active == nil {
			continue
		}
		if committee, _, seated := active.Seat(collector); seated {
			r = r.join(h.CommitteeRevisions(committee))
		}
	}
	return r
}

// NextRevision exceeds every revision so far.
func (h *Head) NextRevision() uint64 {
	return max(h.Revision, h.lastRevised, h.Facts.Header().Revision, h.reservedRevision()) + 1
}

// reviseAll has every collector fetch its assignment. The caller saves the setup.
func (h *Head) reviseAll() { h.Revision = h.NextRevision() }

// revise raises the revisions of some committees.
func (c *change) revise(committees []int, to Revisions) error {
	h := c.head
	draft := h.revised.Fork()
	for _, committee := range committees {
		r := draft.At(uint32(committee)).join(to)
		draft.Set(uint32(committee), r)
		if err := c.save(tableRevisions.key(uint64(committee)), r); err != nil {
			return err
		}
		h.lastRevised = max(h.lastRevised, r.Latest())
	}
	h.revised = draft
	return nil
}

func (h *Head) loadRevisions(r raftlog.Reader) error {
	draft := h.revised.Fork()
	err := tableRevisions.scan(r, 0, math.MaxUint64, false, func(committee uint64, value []byte) (bool, error) {
		var stored Revisions
		err := decodeRow(value, &stored)
		draft.Set(uint32(committee), stored)
		h.lastRevised = max(h.lastRevised, stored.Latest())
		return true, err
	})
	h.revised = draft
	return err
}
