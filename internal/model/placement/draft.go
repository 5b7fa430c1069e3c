package placement

import (
	"fmt"
	"slices"
)

// Draft is the next epoch in the making. Its methods record what an operator
// wants, and Step then moves as many seats and lines as is safe at once. What
// is left is written in the epoch, so that a draft of that epoch carries on.
type Draft struct {
	current *Epoch
	next    *Epoch
	homes   []uint32 // each line's committee in next
	moved   bool
	// wasRegional says that regions bound the epoch that it started from.
	wasRegional bool
	regroup     bool
}

// NewDraft starts from the staged epoch, or from the current one if staged is nil.
func NewDraft(current, staged *Epoch) *Draft {
	if staged == nil {
		staged = current
	}
	d := &Draft{current: current, next: staged.successor(), homes: staged.homes(), wasRegional: staged.Regional()}
	d.next.Change.Routine, d.next.Quotas = false, nil
	// Force lasts only as long as the work that it was given for.
	d.next.Change.Forced = staged.Change.Forced && (staged != current || current.Change.Unfinished && !current.Change.ForceEnds)
	d.next.Change.ForceEnds = false
	if d.next.Change.PerLine <= current.Rule.PerLine {
		d.next.Change.PerLine = 0
	}
	return d
}

// CarryOn drafts the next step of the current epoch's unfinished work. It takes
// the place of staged, which must be nil or [Change.Routine].
func CarryOn(current, staged *Epoch) *Draft {
	d := NewDraft(current, nil)
	if d.next.Change.Routine, d.next.Quotas = true, current.Quotas; staged != nil {
		d.next.Number = staged.Number + 1
	}
	return d
}

// derive returns a move with the next number, which shares all that e has.
func (e *Epoch) derive() *Epoch {
	return &Epoch{
		Number: e.Number + 1, Inventory: e.Inventory, Rule: e.Rule, key: e.key, Collectors: e.Collectors, Committees: e.Committees,
		Compromised: e.Compromised, Whole: e.Whole, Quotas: e.Quotas, Departed: e.Departed, Change: e.Change,
	}
}

// successor returns a copy that may be changed, but for its lists of lines.
func (e *Epoch) successor() *Epoch {
	next := e.derive()
	next.Collectors, next.Committees = slices.Clone(e.Collectors), cloneCommittees(e.Committees)
	forgetEdits(next.Committees)
	return next
}

func cloneCommittees(committees []Committee) []Committee {
	committees = slices.Clone(committees)
	for c := range committees {
		committees[c].Members = slices.Clone(committees[c].Members)
	}
	return committees
}

// Evacuate moves all of a committee's lines, whatever it says about them, and
// retires its members.
func (d *Draft) Evacuate(c int) error {
	if c < 0 || c >= len(d.current.Committees) || len(d.current.Committees[c].Lines) == 0 {
		return fmt.Errorf("there is no committee %d with lines", c)
	}
	committee := &d.next.Committees[c]
	committee.Closed, committee.Evacuated, committee.Stale = true, true, 0
	for id, collector := range d.next.Collectors {
		if !collector.Retired && slices.Contains(d.current.Committees[c].Members, uint32(id)) {
			d.next.Collectors[id].Leaving = true
		}
	}
	return nil
}

// Trust declares that no enrolled collector is a liar who left and came back.
func (d *Draft) Trust() {
	for id := range d.next.Collectors {
		d.next.Collectors[id].Doubtful = false
	}
}

// Regroup houses every line afresh, with ports and nodes kept together from then on.
func (d *Draft) Regroup() { d.regroup = true }

// Force lets the unfinished work go on although lines are pinned.
func (d *Draft) Force() { d.next.Change.Forced = true }

// Cancel returns an epoch that, staged in place of the given one (which may be
// nil), leaves everything where it is and drops all unfinished work.
func Cancel(current, staged *Epoch) *Epoch {
	next := current.successor()
	if staged != nil {
		next.Number = staged.Number + 1
	}
	next.Change, next.Quotas = Change{}, nil
	for id, collector := range next.Collectors {
		// A successor without a seat to wait for would be a spare that was never meant.
		next.Collectors[id].Retired = collector.Retired || collector.Succeeds != ""
		next.Collectors[id].Leaving, next.Collectors[id].Succeeds = false, ""
	}
	for c := range next.Committees {
		committee := &next.Committees[c]
		committee.Stale, committee.Closed = 0, committee.Closed && len(committee.Lines) == 0
	}
	return next
}

// open returns the committees that take lines.
func (e *Epoch) open() (open []int) {
	for c, committee := range e.Committees {
		if !committee.Closed {
			open = append(open, c)
		}
	}
	return open
}
