package intake

import (
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// notice returns a collector's wire.Trouble, or nil if this aggregator cannot tell. It has two more to hear it from.
func (in *Intake) notice(head *state.Head, id uint32) (notice wire.Trouble) {
	if in.Trouble == nil || head.Current == nil {
		return nil
	}
	trouble, err := in.Trouble()
	if err != nil {
		return nil
	}
	for _, term := range []*state.Term{head.Current, head.Next} {
		if committee := (caller{id: id}).committee(term); committee >= 0 {
			notice = append(notice, trouble.Notice(term, committee)...)
		}
	}
	return notice
}

// nameFaulty gives a program that reports in JSON what a Status gives the others.
func (in *Intake) nameFaulty(c caller, a *wire.Assignment) {
	notice := in.notice(c.head, c.id)
	for _, duty := range a.Duties() {
		faulty, _, _ := notice.Of(duty)
		for _, position := range faulty {
			duty.Faulty = append(duty.Faulty, duty.Lines[position])
		}
	}
}
