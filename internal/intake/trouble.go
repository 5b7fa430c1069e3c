package intake

import (
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// notice returns a collector's wire.Trouble, or nil before faults are tracked.
func notice(head *state.Head, id uint32) (notice wire.Trouble) {
	if head.Faults == nil || head.Current == nil {
		return nil
	}
	for _, term := range []*state.Term{head.Current, head.Next} {
		if committee := (caller{id: id}).committee(term); committee >= 0 {
			notice = append(notice, head.Faults.Notice(term, committee)...)
		}
	}
	return notice
}

// nameFaulty gives a program that reports in JSON what a Status gives the others.
func (in *Intake) nameFaulty(c caller, a *wire.Assignment) {
	notice := notice(c.head, c.id)
	for _, duty := range a.Duties() {
		faulty, _, _ := notice.Of(duty)
		for _, position := range faulty {
			duty.Faulty = append(duty.Faulty, duty.Lines[position])
		}
	}
}
