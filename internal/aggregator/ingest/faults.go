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

// faulty names the caller's lines in an epoch that have an active fault. It gives a program that reports in JSON what a Status gives the others.
func (c caller) faulty(active *state.ActiveEpoch) (names []string) {
	committee := c.committee(active)
	if committee < 0 {
		return nil
	}
	lines := active.Committees[committee].Lines
	positions, _, _ := notice(c.head, c.id).Of(&wire.Duty{Epoch: active.Revision(committee), Lines: make([]string, len(lines))})
	for _, position := range positions {
		names = append(names, active.Inventory.Name(lines[position]))
	}
	return names
}
