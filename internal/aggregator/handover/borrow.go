package handover

import (
	"context"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A learner's aggregator may not get the reports that it asks about: its lines come from another committee, or a
// member is linked elsewhere. So the aggregator borrows those that it lacked, and has them for the next question.

// An aggregator borrows the reports of so many committees in a window, and uses them for so many windows.
const mostBorrowed, borrowedFor = 64, 12

// LastReportsCall asks an aggregator for the last reports of some committees of an epoch.
const LastReportsCall peer.Method[Wanted, map[int]LastReports] = "last reports"

// Wanted is the request of a LastReportsCall.
type Wanted struct {
	Epoch      uint64
	Committees []int
}

// LastReports has each member's last report, from a window on.
type LastReports struct {
	reports.Batch
	Epoch uint64
	// Since is past its cutoff, so a report that was only slow is among them. Last is the last decided window.
	Since, Last int64
}

// fill takes the reports of the seats that it lacks, and reports whether there were any.
func (r *LastReports) fill(from reports.Batch) (filled bool) {
	for seat, findings := range from.Findings[:min(len(from.Findings), len(r.Findings))] {
		if (from.Seats&^r.Seats)>>seat&1 == 1 {
			r.Findings[seat], r.Seats, filled = findings, r.Seats|1<<seat, true
		}
	}
	return filled
}

// held returns a committee's last reports that are here, and the seats that count and have none.
func (x *Exchange) held(head *state.Head, committee int) (last LastReports, lacking uint64) {
	current, seats := head.Current, len(head.Current.Committees[committee].Members)
	last = LastReports{Epoch: current.Number, Since: min(head.Final, head.Last-int64(wire.Cutoff/head.Schedule.Window)-1), Last: head.Last}
	last.Committee, last.Findings = committee, make([]wire.Findings, seats)
	lacking = (1<<seats - 1) &^ head.Excluded(current, committee)
	for window := head.Last; window >= max(last.Since, current.First) && lacking != 0; window-- {
		last.fill(x.Reports.Fetch(reports.Key{Epoch: current.Number, Window: window}, reports.Pick{Committee: committee, Seats: lacking}))
		lacking &^= last.Seats
	}
	return last, lacking
}

// lastReports is held with what was borrowed.
func (x *Exchange) lastReports(head *state.Head, committee int) LastReports {
	last, lacking := x.held(head, committee)
	if lacking == 0 {
		return last
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wanted[committee] = true
	borrowed := x.borrowed[committee]
	if borrowed.Seats &= lacking; borrowed.Epoch == last.Epoch && last.Last-borrowed.Last <= borrowedFor && last.fill(borrowed.Batch) {
		last.Since = min(last.Since, borrowed.Since)
	}
	return last
}

// Lend implements LastReportsCall.
func (x *Exchange) Lend(_ context.Context, wanted Wanted) (map[int]LastReports, error) {
	head, found := x.Store.Head(), map[int]LastReports{}
	for _, c := range wanted.Committees {
		if head.Current != nil && head.Current.Number == wanted.Epoch && c < len(head.Current.Committees) {
			found[c], _ = x.held(head, c)
		}
	}
	return found, nil
}

// Borrow fetches, after each window, the reports that learners' questions have lacked, until ctx ends.
func (x *Exchange) Borrow(ctx context.Context, mesh *peer.Mesh) {
	for last := int64(0); ; {
		head, err := x.Store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && h.Last != last })
		if err != nil || x.Yield(ctx) != nil {
			return
		}
		last = head.Last
		committees := x.takeWanted(head)
		if len(committees) == 0 {
			continue
		}
		others := slices.DeleteFunc(head.Owners(0), func(id uint64) bool { return id == x.ID })
		limited, cancel := context.WithTimeout(ctx, wire.StatusDelay)
		answers := LastReportsCall.CallAll(limited, mesh, others, Wanted{head.Current.Number, committees})
		cancel()
		fresh := map[int]LastReports{}
		for _, answer := range answers {
			for c, lent := range answer.Reply {
				if have, ok := fresh[c]; ok && have.fill(lent.Batch) {
					have.Since = min(have.Since, lent.Since)
					fresh[c] = have
				} else if !ok && lent.Seats != 0 && last-lent.Last <= borrowedFor {
					fresh[c] = lent
				}
			}
		}
		x.mu.Lock()
		maps.Copy(x.borrowed, fresh)
		x.mu.Unlock()
	}
}

// takeWanted returns the committees to borrow from now, and drops what has expired.
func (x *Exchange) takeWanted(head *state.Head) (committees []int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.borrowed, func(_ int, r LastReports) bool { return head.Last-r.Last > borrowedFor })
	for c := range x.wanted {
		if len(committees) < mostBorrowed {
			committees = append(committees, c)
			delete(x.wanted, c)
		}
	}
	return committees
}
