package window

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// retry is the pause after a commit that failed.
	retry = 20 * time.Millisecond
	// linesAtOnce is about the most lines that one commit takes from several windows of a backlog.
	linesAtOnce = 500_000
	// slow is the latency over which a window's times are logged as information.
	slow = time.Second
)

// Outcome tells how a window went on its leader. The times are from its close.
type Outcome struct {
	Window                      int64
	Label                       wire.Label
	Reports, Alerts, Undecided  int
	MostViews, Ranked, Readable time.Duration
	// Proposed is later than Ranked by the time that the rank and its encoding took.
	Proposed time.Duration
}

// lane is a sequence of commits.
type lane struct {
	// busy says that one is under way, since began.
	busy  bool
	began time.Time
	// took is how long the last one took, and ended when it did.
	took  time.Duration
	ended time.Time
}

// commit proposes commands, if there are any, and later calls done on the goroutine that owns the tallies.
func (all *tallies) commit(l *lane, commands []state.Command, done func(ok bool)) {
	if l.busy = len(commands) > 0; !l.busy {
		return
	}
	l.began = all.Clock.Now()
	ctx := all.leadership
	all.commits.Go(func() {
		began := time.Now()
		err := all.Commit(ctx, commands)
		took, ended := time.Since(began), all.Clock.Now()
		if err != nil && clock.Sleep(ctx, retry) == nil {
			all.Logger.Warn("cannot commit a window; trying again", "error", err)
		}
		all.committed <- func() {
			if l.busy = false; err == nil {
				l.took, l.ended = took, ended
			}
			done(err == nil)
		}
	})
}

// prospect says which label a window's record or late list can be given now. It is overdue once its deadline has passed.
// Before that it is unsure if a commit as slow as the lane's last would miss the deadline. Another commit then shows
// whether they still are. One from before the close does not count, since it may be from a term long past.
func (l *lane) prospect(closed, now time.Time) (overdue, unsure bool) {
	left := wire.Deadline - now.Sub(closed)
	return left < 0, left >= 0 && l.took > left && l.ended.After(closed)
}

// proposeSets labels the set that is committed, if any, defers the windows that are past their deadlines, and adds the next set if it is gathered.
// An earlier window that is still gathering is deferred too, up to overtaken.
func (all *liveTallies) proposeSets(head *state.Head, overtaken int64) {
	if all.sets.busy {
		return
	}
	now, next := all.Clock.Now(), head.Last+1
	var commands []state.Command
	var labels []*state.AppendRecord
	if head.Pending {
		if _, unsure := all.sets.prospect(head.Schedule.Close(next), now); unsure {
			all.commit(&all.sets, []state.Command{new(state.Noop)}, func(bool) {})
			return
		}
		record := &state.AppendRecord{Window: next, NowMS: now.UnixMilli(), Deferred: now.Sub(head.Schedule.Close(next)) > wire.Deadline}
		commands, labels, next = append(commands, record), append(labels, record), next+1
	}
	last := head.Schedule.LastClosed(now)
	gone := head.OldestAwaited(last) - 1
	if through := min(gone, next-1+state.MaxAbandoned); through >= next {
		all.Logger.Warn("deferring windows that are past the retention", "from", next, "through", through)
		commands, next = append(commands, &state.Abandon{Through: through, NowMS: now.UnixMilli()}), through+1
	}
	old := firstYoung(head, last) - 1
	if through := min(old, next-1+shelvedAtOnce(head)); through >= next && next > gone {
		all.Logger.Warn("deferring the first windows of a long outage", "from", next, "through", through)
		commands, next = append(commands, &state.Defer{Through: through, NowMS: now.UnixMilli(), Shelved: true}), through+1
	}
	if through := min(max(head.Schedule.LastOverdue(now), overtaken), next-1+min(head.Schedule.Horizon(), state.MaxAbandoned)); through >= next && next > old {
		commands = append(commands, &state.Defer{Through: through, NowMS: now.UnixMilli()})
		for ; next <= through; next++ {
			labels = append(labels, &state.AppendRecord{Window: next, Deferred: true})
			all.outcomes[next] = &Outcome{Window: next, Undecided: head.EpochFor(next).Inventory.Count(), Ranked: now.Sub(head.Schedule.Close(next))}
		}
	}
	if t := all.windows[keyOf(head, next)]; t != nil && t.phase == gathered && !head.Schedule.Overdue(next, now) {
		set, closed := t.rank(), head.Schedule.Close(next)
		commands = append(commands, state.NewPackedDecide(next, t.key.Epoch, set.Packed, set.Blind, set.Undecided, set.Degraded).With(set.Annex))
		all.outcomes[next] = &Outcome{
			Window: next, Reports: set.Reports, Alerts: set.Alerts, Undecided: len(set.Undecided),
			MostViews: max(0, t.mostAt.Sub(closed)), Ranked: now.Sub(closed), Proposed: all.Clock.Now().Sub(closed),
		}
	}
	all.commit(&all.sets, commands, func(ok bool) {
		if ok {
			all.report(head.Schedule, labels)
		} else {
			clear(all.outcomes)
		}
	})
}

// report notes that the proposed sets are readable, and tells of those that are now labelled.
func (all *liveTallies) report(schedule wire.Schedule, labels []*state.AppendRecord) {
	for window, o := range all.outcomes {
		o.Readable = cmp.Or(o.Readable, all.Clock.Now().Sub(schedule.Close(window)))
	}
	for _, record := range labels {
		label, o := record.Label(schedule), all.outcomes[record.Window]
		if label == wire.Deferred {
			all.Logger.Warn("window deferred", "window", record.Window)
		}
		if delete(all.outcomes, record.Window); o == nil { // An earlier leader's set.
			continue
		}
		level := slog.LevelDebug
		if o.Label = label; o.Readable > slow {
			level = slog.LevelInfo
		}
		all.Published(*o)
		all.Logger.Log(context.Background(), level, "window readable", "window", o.Window, "reports", o.Reports, "alerts", o.Alerts, "undecided", o.Undecided,
			"most_views_ms", o.MostViews.Milliseconds(), "ranked_ms", o.Ranked.Milliseconds(), "proposed_ms", o.Proposed.Milliseconds(), "readable_ms", o.Readable.Milliseconds())
	}
}

// proposeLateLists commits the late alerts that are new, and makes the finished lists of live windows final, in order.
//
// A proposal can commit long after it was made. So, like a set, a list that can still be on time is committed first and labelled after.
func (all *liveTallies) proposeLateLists(head *state.Head) {
	if all.lateLists.busy {
		return
	}
	now, inOrder := all.Clock.Now(), true
	var commands []state.Command
	var proposed, finishing []*tally
	for window := range head.LiveLists {
		t := all.windows[keyOf(head, window)]
		if t.phase == missing || t.shed {
			commands = append(commands, &state.Miss{Window: window})
			continue
		}
		done := t.phase == finished && t.settled
		overdue, unsure := all.lateLists.prospect(head.Schedule.Close(window), now)
		shown := t.confirmed && t.found() == 0 && !unsure
		inOrder = inOrder && done && (shown || overdue && len(t.admitted) == 0)
		if !t.settled || !inOrder && t.found() == 0 && (!done || shown || overdue) {
			continue
		}
		command := t.proposal(now, inOrder, overdue)
		if commands, proposed = append(commands, command), append(proposed, t); done {
			finishing = append(finishing, t)
		}
	}
	all.commitLists(&all.lateLists, commands, proposed, func() {
		for _, t := range finishing {
			t.confirmed = true
		}
	})
}

// commitLists commits some tallies' proposals. Each must then learn from the log what became of its own.
func (all *tallies) commitLists(l *lane, commands []state.Command, proposed []*tally, onSuccess func()) {
	for _, t := range proposed {
		t.settled, t.proposing = false, true
	}
	all.commit(l, commands, func(ok bool) {
		for _, t := range proposed {
			t.proposing = false
		}
		if ok {
			onSuccess()
		}
	})
}
