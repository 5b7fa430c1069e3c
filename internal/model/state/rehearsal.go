package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// To work out an epoch in which millions of lines change takes seconds. So such a ChangeEpoch is uploaded in pieces, rehearsed
// in short steps, and only then applied. A rehearsal changes no state. It leaves its result in memory, and a replica that
// has restarted meanwhile does the missing steps in the ChangeEpoch itself.

// rehearsedLines is the work of one step.
const rehearsedLines = 1 << 17

// A rehearsal works out the epochs of a ChangeEpoch.
type rehearsal struct {
	upload uint64
	// stepped is the window of its last step.
	stepped int64
	// latest and next are the epochs on which it began.
	latest, next *placement.Epoch

	differences [2][]byte
	facts       []byte
	// formers has 4 bytes for each new id: the one with which its line was retired, plus one. It is empty if none returns.
	formers []byte
	replay  *placement.Replay
	// epochs has the edited and the staged one, as far as done says.
	epochs [2]*placement.Epoch
	done   int
}

func newRehearsal(h *Head, e *ChangeEpoch, parts []byte) (*rehearsal, error) {
	if !slices.IsSorted([]int{0, e.Ends[0], e.Ends[1], e.Ends[1] + e.Formers, len(parts)}) {
		return nil, Refusal("the change is malformed")
	}
	r := &rehearsal{upload: e.Upload, latest: h.Newest().Epoch, next: h.Staged(), differences: [2][]byte{parts[:e.Ends[0]], parts[e.Ends[0]:e.Ends[1]]}}
	r.formers, r.facts = parts[e.Ends[1]:][:e.Formers], parts[e.Ends[1]+e.Formers:]
	return r, nil
}

// advance does about so many lines' work, and reports whether all is done.
func (r *rehearsal) advance(lines int) (bool, error) {
	for ; r.done < len(r.differences); r.done++ {
		data, base := r.differences[r.done], cmp.Or(r.epochs[0], r.latest)
		if len(data) == 0 {
			continue
		}
		if r.done == 1 && r.next != nil && placement.BaseOf(data) == r.next.Number {
			base = r.next
		}
		if r.replay == nil {
			r.replay = base.Replay(data)
		}
		epoch, err := r.replay.Advance(lines)
		if err != nil {
			return false, Refusal(err.Error())
		}
		if epoch == nil {
			return false, nil
		}
		r.epochs[r.done], r.replay = epoch, nil
	}
	return true, nil
}

// returning yields the new id and the old of each line that returns.
func (r *rehearsal) returning(yield func([2]uint32) bool) {
	for at := 0; at+4 <= len(r.formers); at += 4 {
		if former := binary.LittleEndian.Uint32(r.formers[at:]); former != 0 && !yield([2]uint32{uint32(r.latest.Inventory.Len() + at/4), former - 1}) {
			return
		}
	}
}

// rehearsalOf returns that of a command, however far it has come.
func (c *change) rehearsalOf(e *ChangeEpoch) (_ *rehearsal, err error) {
	h, parts := c.head, e.parts
	if e.Upload == 0 {
		return newRehearsal(h, e, parts)
	}
	if r := h.rehearsal; r != nil && r.upload == e.Upload && r.latest == h.Newest().Epoch && r.next == h.Staged() {
		return r, nil
	}
	if parts, err = c.readUpload(e.Upload, e.Size); err != nil {
		return nil, err
	}
	return newRehearsal(h, e, parts)
}

// rehearse does about so many more lines' work for a command.
func (c *change) rehearse(e *ChangeEpoch, lines int) (r *rehearsal, done bool, err error) {
	if r, err = c.rehearsalOf(e); err == nil {
		done, err = r.advance(lines)
	}
	if err != nil && c.head.rehearsal == r {
		c.head.rehearsal = nil
	}
	return r, done, err
}

// Rehearse does a step of a ChangeEpoch that has been uploaded. Its result is empty until no more are needed.
type Rehearse struct{ ChangeEpoch }

// Kind implements Command.
func (*Rehearse) Kind() Kind { return 3042 }

func (s *Rehearse) apply(c *change) ([]byte, error) {
	if !s.plannedOn(c.head) {
		return nil, ErrReplan
	}
	r, done, err := c.rehearse(&s.ChangeEpoch, rehearsedLines)
	if err != nil {
		return nil, err
	}
	c.head.rehearsal, r.stepped = r, c.head.Last
	if !done {
		return nil, nil
	}
	return []byte{1}, nil
}
