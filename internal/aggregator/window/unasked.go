package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
)

// A report on a missed window can come between its turns, as those in JSON do. Its holder tells the leader, which gives that
// window an extra turn if the reports at hand make a new view. If the note is lost, the window's usual turn finds them.

// unaskedEvery is the least time between a holder's notes of that kind, since a backlog brings thousands of reports.
const unaskedEvery = 100 * time.Millisecond

// tellUnasked returns how long its work holds if nothing happens. It must precede the pullers' steps, which tell of the rest.
func (all *pullers) tellUnasked(head *state.Head) time.Duration {
	if wait := unaskedEvery - time.Since(all.toldUnasked); wait > 0 {
		return wait
	}
	var news []reports.Holding
	for _, held := range all.Reports.NewlyMissed() {
		if p := all.windows[held.Key]; p == nil || p.answered {
			news = append(news, held)
		}
	}
	if leader, _ := all.Leader(); len(news) > 0 && leader != 0 {
		all.send(head, leader, note{Delivery: &delivery{Unasked: news}})
		all.toldUnasked = time.Now()
	}
	return time.Hour
}

// unasked is what holders have told of one missed window since its last turn began.
type unasked struct {
	// seats is by committee.
	seats map[int]uint64
	// usefulAt is when some committee's seats were first enough for a new view, which liars alone cannot bring about.
	// grewAt is when the last came.
	usefulAt, grewAt time.Time
}

// ripe reports whether the window should have its turn. The rest of a committee is mostly just behind its majority, and
// a turn for each report would cost as many merges. So it waits for a pause, and for a second at most.
func (u unasked) ripe(now time.Time) bool {
	return !u.usefulAt.IsZero() && (now.Sub(u.grewAt) >= patience || now.Sub(u.usefulAt) >= repeat)
}

func (all *missedTallies) takeUnasked(head *state.Head, held reports.Holding) {
	entry, missed := head.FindMissed(held.Window)
	if !missed || !unfinished(head, held.Key) || !entry.Awaits(held.Committee) {
		return
	}
	told := all.unasked[held.Window]
	if told.seats == nil {
		told.seats = map[int]uint64{}
	}
	told.seats[held.Committee] |= held.Seats
	seats, seen := told.seats[held.Committee], uint64(0)
	if t := all.windows[held.Key]; t != nil {
		seen = t.committees[held.Committee].known | t.committees[held.Committee].merged
	}
	enough := count(seats|seen) >= head.SeatsFor(held.Window).Merger.Need()
	told.grewAt = all.Clock.Now()
	if told.usefulAt.IsZero() && enough && seats&^seen != 0 {
		told.usefulAt = told.grewAt
	}
	all.unasked[held.Window] = told
}
