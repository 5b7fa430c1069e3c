package ingest

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// notice returns a collector's wire.ActiveFaults, or nil if they are not known.
func notice(head *state.Head, id uint32) (notice wire.ActiveFaults) {
	if head.Current == nil {
		return nil
	}
	for _, active := range []*state.ActiveEpoch{head.Current, head.Next} {
		if committee := (caller{id: id}).committee(active); committee >= 0 {
			part := head.Notice(active, committee)
			if part == nil {
				return nil
			}
			if notice == nil && len(part) > 0 {
				notice = slices.Clip(part) // It is shared, and seldom added to.
			} else {
				notice = append(notice, part...)
			}
		}
	}
	return notice
}

func (in *Server) faulty(c caller) ([2][]string, error) {
	if in.Voter != nil {
		return in.Voter.Faulty(c.query(nil))
	}
	return [2][]string{c.faulty(c.head.Current), c.faulty(c.head.Next)}, nil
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
