package scenario

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
)

const (
	// prompt is how soon after the close a prompt report is sent.
	prompt = 50 * time.Millisecond
	// inTime is how late a report may be sent, and be sure to arrive by the cutoff.
	inTime = wire.Cutoff - 250*time.Millisecond
)

// Truth returns what a window is scored against. The stage must have its lines.
//
// What the collector's test makes of a fault cannot be known from here, so with
// metrics every fault that was planted as obvious is clear, whatever the test said.
func (s *Stage) Truth(number int64) score.Truth {
	window := s.World.Window(number, s.Rule.Cut())
	witnesses, grades := make([][]uint32, len(s.Epoch.Committees)), make([]score.Grade, len(s.Epoch.Committees))
	for i, members := range s.Members() {
		grades[i] = s.gradeOfClear(number, members)
		witnesses[i] = slices.DeleteFunc(s.Lying.Honest(members), func(id uint32) bool { return s.Ailment(id) == BadUplink })
	}
	truth := score.Truth{Faults: window.AllFaults(), Storm: s.World.Stormy(number), Loss: s.InLoss(number), Sure: s.Source == PValues && s.Captured() == 0}
	truth.Grade = func(fault world.Fault) score.Grade {
		committee, _, _ := s.Epoch.Position(fault.Line)
		if fault.Obvious() || s.Source == PValues && window.Clear(fault, witnesses[committee]) {
			return grades[committee]
		}
		return score.Weak
	}
	truth.ClearAt = func(line uint32) time.Duration { return s.clearAt(window, line) }
	if s.Source == PValues && !truth.Storm {
		truth.AtCutoff = s.decideAtCutoff(window)
	}
	return truth
}

// clearAt returns how long after the close a majority of a line's committee had sent
// strong reports on it. If they never did, it returns 0. With metrics it goes by the world's p-values.
func (s *Stage) clearAt(window *world.Window, line uint32) time.Duration {
	home, _, known := s.Epoch.Position(line)
	if !known {
		return 0
	}
	members, committee := s.Epoch.Committees[home].Members, window.Committee([]uint32{line})
	var delays []time.Duration
	for _, id := range members {
		if move := s.Move(committee, id); move.Report != nil && len(move.Report.P) > 0 && move.Report.P[0] >= fdr.Strong {
			delays = append(delays, move.Delay)
		}
	}
	if slices.Sort(delays); 2*len(delays) <= len(members) {
		return 0
	}
	return delays[len(members)/2]
}

// gradeOfClear returns the grade of a committee's clear faults, by when its honest reports were sent.
func (s *Stage) gradeOfClear(window int64, members []uint32) score.Grade {
	honest := s.Lying.Honest(members)
	enough := func(limit time.Duration) bool {
		sent := len(slices.DeleteFunc(slices.Clone(honest), func(id uint32) bool { return !s.sentWithin(window, id, limit) }))
		return 2*sent > len(members) || sent == len(honest)
	}
	switch {
	case enough(prompt):
		return score.Prompt
	case enough(inTime):
		return score.Clear
	}
	return score.Unheard
}

// decideAtCutoff returns the alerts of a cluster that waits until the cutoff. It
// merges only the hot lines, since no other can alert. The result is never nil.
func (s *Stage) decideAtCutoff(window *world.Window) []uint32 {
	hot := make([][]uint32, len(s.Epoch.Committees))
	for _, line := range window.Hot() {
		committee, _, _ := s.Epoch.Position(line)
		hot[committee] = append(hot[committee], line)
	}
	var candidates []fdr.Candidate
	for i, members := range s.Members() {
		committee, reports := window.Committee(hot[i]), make([]*fdr.Report, len(members))
		for seat, id := range members {
			if move := s.Move(committee, id); move.Delay <= wire.Cutoff {
				reports[seat] = move.Report
			}
		}
		for _, candidate := range s.Rule.Merge(len(hot[i]), reports).Candidates {
			candidates = append(candidates, fdr.Candidate{Line: hot[i][candidate.Line], E: candidate.E})
		}
	}
	alerts := []uint32{}
	for _, alert := range s.Rule.Rank(candidates) {
		alerts = append(alerts, alert.Line)
	}
	return alerts
}
