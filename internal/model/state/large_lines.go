package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A large edit may also add, retire and rewire lines. The facts of new lines are written to the shadow under the ids that they
// are going to get, and the last command is a ChangeEpoch that swaps as well.
//
// So such an edit holds the lines: until it ends, no other may add, retire or rewire any, or change the facts of those that it retires.
// All other changes of facts go on, and win. Moves go on too.

// keyRetiring has the packed set of the lines that the large edit retires.
var keyRetiring = []byte("edit-retiring")

// HoldsLines reports whether a large edit does.
func (h *Head) HoldsLines() bool { return h.LargeEdit != nil && h.LargeEdit.HoldsLines }

// HoldsFacts reports whether a large edit is about to retire a line.
func (h *Head) HoldsFacts(line uint32) bool {
	return h.LargeEdit != nil && h.LargeEdit.retiring.Has(line)
}

func (e *LargeEdit) hold(retiring []byte) error {
	lines, _, err := lineset.DecodePackedSet(retiring, e.Lines)
	e.HoldsLines, e.retiring = true, lines.Bitmap()
	return err
}

// IssueLines gives a large edit the ids up to some number, before its first step. A repeat only shows that its sender is still there.
type IssueLines struct {
	ID    uint64 `json:"id"`
	Lines int    `json:"lines"`
	// Returning is that of ChangeEpoch, for these ids.
	Returning [][2]uint32 `json:"returning,omitempty"`
}

// stepReturning is the most lines that should return in one command. Each costs a read of the disk.
const stepReturning = 1 << 12

// ManyReturn reports whether a later inventory brings back too many lines for one command.
func ManyReturn(before, after *topology.Inventory) bool {
	count := 0
	for range returning(before, after) {
		if count++; count > stepReturning {
			return true
		}
	}
	return false
}

// IssueSteps yields the commands that give the large edit with some id the ids that a later inventory adds.
func IssueSteps(id uint64, before, after *topology.Inventory) iter.Seq[Command] {
	return func(yield func(Command) bool) {
		for from := before.Len(); from < after.Len(); {
			step := &IssueLines{ID: id, Lines: min(from+StepRows, after.Len())}
			for pair := range returningFrom(before, after, from, step.Lines) {
				if len(step.Returning) == stepReturning {
					step.Lines = int(pair[0])
					break
				}
				step.Returning = append(step.Returning, pair)
			}
			if from = step.Lines; !yield(step) {
				return
			}
		}
	}
}

// Kind implements Command.
func (*IssueLines) Kind() Kind { return 3041 }

func (s *IssueLines) apply(c *change) ([]byte, error) {
	h := c.head
	e, ours := h.building(s.ID)
	switch {
	case !ours:
		return nil, ErrOvertaken
	case s.Lines <= e.Lines:
		return nil, c.saveLargeEdit(e)
	case !e.HoldsLines || e.Steps > 0 || s.Lines > topology.MaxLines:
		return refuse("it is too late for that edit to add lines")
	}
	if err := c.carryAnchors(e.Lines, s.Lines, s.Returning); err != nil {
		return nil, err
	}
	if e.Lines = s.Lines; len(s.Returning) == 0 {
		return nil, c.saveLargeEdit(e)
	}
	h.StrayAnchorsBelow = max(h.StrayAnchorsBelow, s.Lines)
	_, err := c.saveSetup()
	return nil, cmp.Or(err, c.saveLargeEdit(e))
}

// carryAnchors gives the new ids in [from, to) the anchors with which their lines were retired, and no others.
// A large edit that was given up may have left some there.
func (c *change) carryAnchors(from, to int, returning [][2]uint32) (err error) {
	var stray [][]byte
	if to = min(to, c.head.StrayAnchorsBelow); from < to {
		err = c.tx.Scan(numberedKey(prefixAnchors, uint32(from)), numberedKey(prefixAnchors, uint32(to)), false, func(key, _ []byte) bool {
			stray = append(stray, slices.Clone(key))
			return true
		})
	}
	for _, key := range stray {
		c.tx.Delete(key)
	}
	for i := 0; i < len(returning) && err == nil && c.head.Faults != nil; i++ {
		err = c.copyValue(numberedKey(prefixAnchors, returning[i][1]), numberedKey(prefixAnchors, returning[i][0]))
	}
	return err
}

// fits reports whether an edit of the lines, or the lack of one, is what the large edit has been built for.
func (e *LargeEdit) fits(before *topology.Inventory, edited *ActiveEpoch) bool {
	if edited == nil {
		return !e.HoldsLines
	}
	after := edited.Inventory
	for at, active := range before.ActiveLines() {
		if active&^after.ActiveLines().Word(at)&^e.retiring.Word(at) != 0 {
			return false
		}
	}
	return e.HoldsLines && after.Len() == e.Lines
}
