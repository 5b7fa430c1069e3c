package admin

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
)

// review is how ready the collectors are for the staged epoch.
type review struct {
	// cold lines would be degraded in the committees that they are coming to.
	cold   []uint32
	coming int
	// awaited collectors cannot yet take the seats that they are given.
	awaited []uint32
	// endangered lines would lose collectors whose baselines are not in the log.
	endangered []uint32
}

type reviewer struct {
	review
	current, next *placement.Epoch
	faults        *state.ActiveFaults
	heard         map[uint32]Readiness
}

func reviewStaged(head *state.Head, situation placement.Situation, answers []Readiness) review {
	r := reviewer{current: head.Current.Epoch, next: head.Next.Epoch, faults: head.Faults, heard: latestWord(answers)}
	maps.DeleteFunc(r.heard, func(id uint32, _ Readiness) bool { return situation.Excluded[id] })
	for c, committee := range r.next.Committees {
		if len(committee.Lines) > 0 {
			r.committee(c, committee)
		}
	}
	r.endangered = placement.Endangered(r.current, r.next, situation)
	return r.review
}

func (r *reviewer) committee(c int, committee placement.Committee) {
	kept, keptSighted := make([]bool, len(committee.Lines)), 0
	for position, line := range committee.Lines {
		was, _, had := r.current.Position(line)
		if kept[position] = had && was == c; kept[position] && !r.faults.Blind(line) {
			keptSighted++
		}
	}
	missing, unready := make([]int, len(committee.Lines)), []int(nil) // by position; seats
	absent := 0
	for seat, id := range committee.Members {
		if _, running := r.heard[id]; !running {
			absent++
		}
		lacks := 0
		for _, position := range r.lacking(id, len(committee.Lines)) {
			if missing[position]++; kept[position] && !r.faults.Blind(committee.Lines[position]) {
				lacks++
			}
		}
		if 10*lacks > keptSighted && committee.Newcomers>>seat&1 == 1 {
			unready = append(unready, seat)
		}
	}
	degraded := (len(committee.Members) + 2) / 3
	for position, line := range committee.Lines {
		if was, _, had := r.current.Position(line); kept[position] || (had && r.next.Committees[was].Evacuated) {
			continue
		}
		if r.faults.Blind(line) { // It has no samples to warm up on, so it only needs its collectors running.
			missing[position] = absent
		}
		if r.coming++; missing[position] >= degraded {
			r.cold = append(r.cold, line)
		}
	}
	r.await(c, unready, degraded)
}

// lacking returns the positions for which a collector would give no verdict.
func (r *reviewer) lacking(id uint32, lines int) []uint32 {
	heard, running := r.heard[id]
	var report evidence.Report
	if running && (!heard.Rehearses || heard.Findings.Decode(&report, lines) == nil) {
		return report.NoData
	}
	all := make([]uint32, lines)
	for position := range all {
		all[position] = uint32(position)
	}
	return all
}

// await notes the unready newcomers that would make a committee worse: one from
// outside the table that displaces a working member, or any who would leave it degraded.
func (r *reviewer) await(c int, unready []int, degraded int) {
	if len(unready) == 0 {
		return
	}
	before, after := r.current.Committees[c].Members, r.next.Committees[c].Members
	silent := func(id uint32) bool { _, running := r.heard[id]; return !running }
	lost := len(unready)
	for _, id := range after {
		if slices.Contains(before, id) && silent(id) {
			lost++
		}
	}
	for _, seat := range unready {
		displaces := seat >= len(before) || !silent(before[seat]) // A seat that is added raises what an alert needs.
		if _, _, seated := r.current.Seat(after[seat]); displaces && (!seated || lost >= degraded) {
			r.awaited = append(r.awaited, after[seat])
		}
	}
}

// mustWait reports whether the staged epoch would do better later. Lines that
// stay cold are given up on in the end, but a seat is never handed to a
// collector that is not ready, nor taken from one that a fault needs, unless
// a committee is being evacuated.
func (r review) mustWait(head *state.Head) bool {
	change, evacuating := head.Next.Change, false
	for c, committee := range head.Current.Committees {
		evacuating = evacuating || (head.Next.Committees[c].Evacuated && len(committee.Lines) > 0)
	}
	patient := head.Last < change.Ready+(Patience-1)*change.WarmUp
	return (patient || !evacuating) && len(r.awaited)+len(r.endangered) > 0 || patient && 50*len(r.cold) > r.coming
}
