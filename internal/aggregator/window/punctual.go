package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
)

// In a large fleet, a few seats in a hundred are always dead, slow or withheld, so a rush never ends with all reports in.
// To see that it has grown quiet takes a third as long again. A holder need not wait for that if it has the seats that were in time
// in the last window. It counts seats and not reports, so no liar's report stands in for an honest one. A liar that was punctual
// and now is not only leaves the holder to wait for quiet.

// A roll has the seats that were punctual in some window, by committee.
type roll struct {
	move  uint64
	seats []uint64
}

// of returns the seats to expect of a committee. A roll that lacks over a fifth of them is from a time of trouble, and says nothing.
func (r roll) of(active *state.ActiveEpoch, committee int, counted uint64) uint64 {
	if r.seats == nil || r.move != active.Move() || committee >= len(r.seats) || 5*count(r.seats[committee]&counted) < 4*count(counted) {
		return allSeats(active)
	}
	return r.seats[committee]
}

// A rollCall is a roll that is yet to be taken.
type rollCall struct {
	key    reports.Key
	active *state.ActiveEpoch
	at     time.Time
}

// newRollCall is for a holder that has just stopped waiting.
func newRollCall(key reports.Key, active *state.ActiveEpoch, m moment) *rollCall {
	return &rollCall{key, active, m.start.Add(RollCallAfter(m.now.Sub(m.start)))}
}

// RollCallAfter says how long after the close a seat is still punctual, if its holder waited so long.
// That leaves more than quiet takes to show. Otherwise each window would drop the slowest of the seats that the last had kept.
func RollCallAfter(waited time.Duration) time.Duration { return max(earliest, waited) * 3 / 2 }

// PunctualAreIn reports whether a holder of so many seats may go on without those of the punctual that it still awaits.
func PunctualAreIn(awaited, seats int, waited time.Duration) bool {
	return waited >= earliest && 200*awaited <= seats
}

// callRoll takes a roll that is due, and returns how long that holds.
func (all *holders) callRoll(now time.Time) time.Duration {
	call := all.rollCall
	switch {
	case call == nil:
	case now.Before(call.at):
		return call.at.Sub(now)
	default:
		all.roll, all.rollCall = roll{call.active.Move(), all.Reports.Held(call.key, call.active)}, nil
	}
	return time.Hour
}

// FewEnoughToSkip reports whether a holder need not wait for the seats that were not punctual. They may be liars that now
// come just after the rest, and with a tenth of the votes would go over 1% of the weak faults.
func FewEnoughToSkip(unpunctual, seats int) bool { return 14*unpunctual <= seats }

// skipUnpunctual goes by the committees that are expected here.
func (h *holder) skipUnpunctual() {
	unpunctual, seats := 0, 0
	for _, i := range h.concerned {
		c := &h.committees[i]
		unpunctual, seats = unpunctual+count(c.counted&^c.punctual), seats+count(c.counted)
	}
	if seats == 0 || !FewEnoughToSkip(unpunctual, seats) {
		return
	}
	for i := range h.committees {
		h.committees[i].skipped = ^h.committees[i].punctual
	}
}

// awaited returns the seats of a committee that are still worth a wait. Any collector has until earliest.
func (c *holding) awaited(seats uint64, m moment) uint64 {
	if m.now.Sub(m.start) < earliest {
		return c.counted &^ seats
	}
	return c.counted &^ c.skipped &^ seats
}

// punctualAreIn reports whether at most one in two hundred of the seats that report here is still awaited.
func (h *holder) punctualAreIn(held []uint64, m moment) bool {
	awaited := 0
	for _, i := range h.concerned {
		if c := &h.committees[i]; c.reportsHere() {
			awaited += count(c.awaited(held[i], m))
		}
	}
	return PunctualAreIn(awaited, h.seats, m.now.Sub(m.start))
}
