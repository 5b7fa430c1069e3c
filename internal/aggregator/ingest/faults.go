package ingest

import (
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// notice returns a collector's wire.ActiveFaults, or nil before faults are tracked.
func notice(head *state.Head, id uint32) (notice wire.ActiveFaults) {
	if head.Faults == nil || head.Current == nil {
		return nil
	}
	for _, active := range []*state.ActiveEpoch{head.Current, head.Next} {
		if committee := (caller{id: id}).committee(active); committee >= 0 {
			notice = append(notice, head.Notice(active, committee)...)
		}
	}
	return notice
}

// nameFaulty gives a program that reports in JSON what a Status gives the others.
func (in *Server) nameFaulty(c caller, a *wire.Assignment) {
	notice := notice(c.head, c.id)
	for _, duty := range a.Duties() {
		faulty, _, _ := notice.Of(duty)
		for _, position := range faulty {
			duty.Faulty = append(duty.Faulty, duty.Lines[position])
		}
	}
}
