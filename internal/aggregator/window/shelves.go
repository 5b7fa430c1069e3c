package window

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
)

// A missed window is old once it has outlived wire.Schedule.ReportLife. Of the old windows that wait for the same committees, only the
// first few take turns, and the rest lie on shelves. Those few show when the reports can be had: as they end, the next are taken down.

const (
	// A shelf's next windows are taken down, unshelvedAtOnce of them, once fewer than leastAhead before it wait for its committees.
	// One is put up only behind mostAhead, which is more than those together, so that none goes back and forth.
	leastAhead, unshelvedAtOnce, mostAhead = 32, 128, 256
)

// shelvedAtOnce returns how many of a long outage's windows one command defers. Each stores its undecided lines, which are all.
func shelvedAtOnce(head *state.Head) int64 {
	const fewest, lines = 1024, 1 << 31
	return min(state.MaxAbandoned, max(fewest, lines/int64(head.Current.Inventory.Len()+1)))
}

// firstYoung returns the first window that is not old, when some window is the last to have closed.
func firstYoung(head *state.Head, last int64) int64 { return last - head.Schedule.ReportLife() }

// awaitsOld reports whether an old window goes on waiting for a committee. It does while that is silent, or just coming back.
// Any other absent collector has had a day, and must not keep its committee from dropping their reports.
func (b *backlog) awaitsOld(index int, c *committee) bool {
	return c.merged == 0 || index < len(b.away) && b.away[index].seats&^c.merged != 0
}

// giveUpOnStragglers ends an old window's doubts in the committees that it no longer waits for.
func (t *tally) giveUpOnStragglers(b *backlog) {
	for i := range t.committees {
		if t.needs(i) && !b.awaitsOld(i, &t.committees[i]) {
			t.giveUp(i)
			t.partial = true
		}
	}
}

// giveUp ends the doubts of a committee's lines.
func (t *tally) giveUp(committee int) {
	c := &t.committees[committee]
	c.endWeakDoubts(func(e evidence) bool { return e.highest != alreadyAlerts })
	c.doubts, t.ranked = nil, false
}

// shelving returns the commands that take windows off shelves, or put old ones there.
func (all *missedTallies) shelving(head *state.Head) (commands []state.Command) {
	if head.Shelved(head.Last) { // More are being deferred, for which live sets wait. Each entry would slow that.
		return nil
	}
	for _, shelf := range head.Shelves {
		if waitingAhead(head, shelf) < leastAhead {
			commands = append(commands, &state.Unshelve{Span: state.Span{From: shelf.From, Through: min(shelf.Through, shelf.From+unshelvedAtOnce-1)}})
		}
	}
	if len(commands) > 0 {
		return commands
	}
	young, alike := firstYoung(head, head.Schedule.LastClosed(all.Clock.Now())), map[string]int{}
	var windows []int64
	for _, missed := range head.Missed {
		if missed.Window >= young {
			break
		}
		alike[string(missed.Committees)]++
		turns, parked := all.parked[missed.Window]
		settled := parked && missed.Addendum && missed.Window < firstYoung(head, head.Schedule.LastClosed(turns.turnAt))
		if settled && alike[string(missed.Committees)] > mostAhead {
			windows = append(windows, missed.Window)
		}
	}
	if len(windows) == 0 {
		return nil
	}
	return []state.Command{&state.Shelve{Windows: windows}}
}

// waitingAhead counts, up to leastAhead, the missed windows before a shelf that wait for all that it does.
func waitingAhead(head *state.Head, shelf state.Shelf) (count int) {
	committees, _, _ := lineset.DecodePacked(nil, shelf.Like.Committees, len(head.SeatsFor(shelf.From).Committees))
	for _, missed := range head.Missed {
		if missed.Window > shelf.From || count == leastAhead {
			break
		}
		awaitsAll := shelf.Like.Committees != nil && !slices.ContainsFunc(committees, func(c uint32) bool { return !missed.Awaits(int(c)) })
		if missed.Committees == nil || awaitsAll {
			count++
		}
	}
	return count
}
