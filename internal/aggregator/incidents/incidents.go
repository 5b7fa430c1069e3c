// Package incidents is the leader's work on incidents. It follows the committed
// windows, off their latency path, and commits what each did to the incidents.
package incidents

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

const (
	// Retention is how long an incident and its evidence are kept after it ends.
	Retention = 90 * 24 * time.Hour
	// A new leader goes again through the windows since the last command. These
	// bound their number, and the work that they took.
	checkpoint = 30
	mostWork   = 200 * time.Millisecond
	// fewAlerts is the most late alerts that are tracked while a window is gathered.
	fewAlerts = 100_000
)

// Runner does the work, for one term of leadership at a time.
type Runner struct {
	Store *state.Store
	// Commit returns once the Store shows a command, or with its Refusal.
	Commit func(ctx context.Context, command state.Command) ([]byte, error)
	// CommitAll commits several in one round trip, and returns the last one's outcome.
	CommitAll func(ctx context.Context, commands []state.Command) ([]byte, error)
	// Evidence returns what a line's collectors said in a recent window, if that is known.
	Evidence func(ctx context.Context, window int64, line uint32) ([]wire.Testimony, error)
	// Why returns what a majority of them give as the reason, or none. said is their Evidence, or nil for a window just decided.
	Why func(ctx context.Context, window int64, line uint32, said []wire.Testimony) wire.Reason
	// Reasons, if set, returns all that a majority of them give for a window just decided.
	Reasons func(ctx context.Context, window int64, line uint32) []wire.Reason
	// Cause, if set, returns what a majority of them give as the cause and the reason of its alert in a window just decided.
	Cause func(ctx context.Context, window int64, line uint32) (wire.Cause, wire.Reason)
	// Poll, if set, returns the time between its polls if a majority of them watch it now, or else 0.
	Poll func(ctx context.Context, line uint32) time.Duration
	// WasOff, if set, reports whether a majority of them say that it had lost its power by an earlier window.
	WasOff func(ctx context.Context, window int64, line uint32) bool
	// WhyPlace, if set, returns what a majority of them give as the reason why its port or node alerted as a whole.
	WhyPlace func(ctx context.Context, window int64, line uint32, level topology.Level) wire.Reason
	// Repaired, if set, reports whether a majority of them vouch that its port or node is well again, after a ticket of some window.
	Repaired func(ctx context.Context, onset int64, line uint32, level topology.Level) bool
	// WhyBlind, if set, returns what they give as the reason why a line has no verdict now. It gives up within a second.
	WhyBlind func(ctx context.Context, line uint32) wire.Reason
	// Holds is told which pages should wait for their reasons.
	Holds *Holds
	// Now is the cluster's time, by which silences begin.
	Now func() time.Time
	// Yield, if set, returns once no window needs the processor, or with ctx's error.
	Yield  func(ctx context.Context) error
	Policy incident.Policy
	Logger *slog.Logger
}

// Run returns when ctx ends or anything fails. Each call starts from what is
// committed, so a change is neither lost nor made twice.
func (r *Runner) Run(ctx context.Context) error {
	var fetches sync.WaitGroup
	defer unwind.Wait(&fetches)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := pass{Runner: r, fetches: &fetches, waits: map[string]wait{}, repairs: repairs{answers: map[incident.Repair]repairAnswer{}}}
	p.errands = &errands{yield: r.yield, running: &fetches}
	defer p.errands.close()
	return p.follow(ctx)
}

// Overdue returns by how many windows a Runner that kept up would be further than a store shows, at the least.
func Overdue(store *state.Store) int64 {
	head := store.Head()
	tracked, err := store.Tracked()
	if err != nil || head.Current == nil {
		return 0
	}
	return max(0, head.Latest-max(tracked, head.First)-checkpoint)
}

func (r *Runner) yield(ctx context.Context) error {
	if r.Yield == nil {
		return ctx.Err()
	}
	return r.Yield(ctx)
}

// pass is a Tracker, and how much of its work is committed.
type pass struct {
	*Runner
	fetches *sync.WaitGroup // of evidence and reasons
	errands *errands

	tracker   *incident.Tracker
	schedule  wire.Schedule
	epoch     *placement.Epoch // the last one used
	committed int64
	lateSeq   uint64           // the last late news whose changes are committed
	mutes     uint64           // as in state.Progress
	late      []state.LateNews // the news since, as far as it was read
	work      time.Duration    // on the windows since
	abandoned int              // the last windows taken that were missed
	heldSince int64            // the window in which late alerts began to wait for a live one, or 0
	outage    int64            // as in incident.Window
	survey    chan answered    // nil unless one is under way
	waits     map[string]wait  // by region
	policy    string           // the text of the Tracker's rules
	heard     heard
	waited    time.Duration // for answers, and not yet made up for (causes.go)
	silences  silences
	repairs   repairs
	damaged   bool // it has waited in vain for a sound voter to take over
}

func (p *pass) follow(ctx context.Context) error {
	head, err := p.Store.Await(ctx, func(head *state.Head) bool { return head.Current != nil })
	if err != nil {
		return err
	}
	if err := p.resume(ctx, head); err != nil {
		return err
	}
	for window := max(p.committed+1, head.Oldest); ; window++ {
		if err := p.followLate(ctx, window); err != nil {
			return err
		}
		if err := p.yield(ctx); err != nil {
			return err
		}
		if window, err = p.skipAbandoned(p.skipLost(window)); p.withoutDamaged(ctx, err) != nil {
			return err
		}
		if err := p.step(ctx, window); err != nil {
			return err
		}
		p.startSurvey(ctx)
	}
}

// skipLost returns a window, or the last of those that a restore lost with it. An old backup leaves very many.
func (p *pass) skipLost(window int64) int64 {
	for _, lost := range p.Store.Head().Lost {
		if lost.From <= window && window < lost.Through {
			return lost.Through
		}
	}
	return window
}

// skipAbandoned returns the next window to take, from one on. Once the Tracker remembers
// nothing but missed windows, more change nothing, and a long outage leaves very many.
func (p *pass) skipAbandoned(window int64) (int64, error) {
	if p.abandoned < incident.Memory {
		return window, nil
	}
	err := p.Store.Summaries(window, math.MaxInt64, false, func(summary wire.Summary) bool {
		if incident.Missed(summary) {
			window = summary.Window
		}
		return incident.Missed(summary)
	})
	return window, err
}

// resume rebuilds the Tracker that made the committed changes.
func (p *pass) resume(ctx context.Context, head *state.Head) error {
	if err := p.yield(ctx); err != nil {
		return err
	}
	if err := p.applyParts(ctx); err != nil { // The last leader may have fallen in a storm.
		return err
	}
	tracking, err := p.Store.Tracking()
	if err != nil {
		return err
	}
	p.schedule, p.committed, p.lateSeq = head.Schedule, tracking.Through, tracking.LateSeq
	p.mutes = tracking.Mutes
	p.tracker = incident.NewTracker(p.Policy, head.Schedule)
	p.tracker.RecallSightings(tracking.Sightings)
	p.tracker.RecallMeasured(tracking.Measured)

	var recent []*opening // The last leader may not have kept their evidence, or their reasons. The collectors still have those.
	for n := range tracking.Saved {
		if i := &tracking.Saved[n].Incident; head.Last-i.Sampled() < incident.Reopen {
			recent = append(recent, openingOf(i, i.Reason.Valid()))
		}
	}
	p.followUp(ctx, recent)

	windows, err := p.memory()
	if err = p.withoutDamaged(ctx, err); err != nil {
		return err
	}
	for _, window := range slices.Backward(windows) {
		if err := cmp.Or(p.withoutDamaged(ctx, p.recall(window)), p.yield(ctx)); err != nil {
			return err
		}
	}
	if p.outage, err = p.lastLongOutage(); p.withoutDamaged(ctx, err) != nil {
		return err
	}
	if head.LateSeq > p.lateSeq { // They have waited under another leader. If each began afresh, they could wait for good.
		p.heldSince = head.Last - liveWait
	}
	p.tracker.Restore(tracking.Next, tracking.Saved, tracking.Usual, head.Current.Inventory)
	return nil
}

func (p *pass) recall(window int64) error {
	w, err := p.read(window)
	if w.Record == nil || err != nil {
		return err
	}
	if p.count(w); p.abandoned > 0 {
		return p.tracker.Recall(w, nil, p.epoch)
	}
	late, err := p.Store.LateAlerts(window)
	if gone(err) {
		return p.tracker.Recall(w, nil, p.epoch)
	} else if err != nil {
		return err
	}
	return p.tracker.Recall(w, late.Alerts, p.epoch)
}

// memory lists the windows that the Tracker must recall, newest first.
func (p *pass) memory() (windows []int64, err error) {
	published := 0
	err = p.Store.Summaries(0, p.committed+1, true, func(summary wire.Summary) bool {
		if summary.Status == wire.Published {
			published++
		} else if len(windows) >= incident.Memory {
			return true
		}
		windows = append(windows, summary.Window)
		return published < incident.Memory
	})
	return windows, err
}

func gone(err error) bool { return errors.Is(err, state.ErrLost) || errors.Is(err, state.ErrExpired) }

// read returns a window and sets p.epoch to its epoch. A window that was lost or has expired has no Record.
func (p *pass) read(window int64) (w incident.Window, err error) {
	if w.Record, err = p.Store.Record(window); err == nil {
		w.Undecided, err = p.Store.OnlyUndecided(window)
	}
	if err == nil {
		w.Labels = p.Store.Head().Facts
		w.Silences, err = p.silencesOf(window)
	}
	for _, lost := range p.Store.Head().Lost {
		if lost.Through < window {
			w.Lost = lost.Through
		}
	}
	switch {
	case gone(err):
		return incident.Window{}, nil
	case err == nil && (p.epoch == nil || p.epoch.Number != w.Epoch):
		p.epoch, err = p.Store.Epoch(w.Epoch)
	}
	return w, err
}

func (p *pass) step(ctx context.Context, window int64) error {
	began := time.Now()
	w, err := p.read(window)
	if w.Record == nil || err != nil {
		return p.withoutDamaged(ctx, err)
	}
	read := time.Since(began)
	w.Outage = p.outage
	p.putQuestions(ctx, &w)
	if err := p.endSharedOutages(ctx, w.Record); err != nil {
		return err
	}
	w.Faulty, w.Repaired = p.Store.Head().Faults.Has, p.askRepaired(ctx, window)
	w.Accepted = p.acceptedBy(window)
	w.Warming = func(lines lineset.Set) lineset.Set { return p.warming(ctx, lines) }
	w.Paused = func(lines lineset.Set) lineset.Set {
		return p.blindBecause(ctx, lines, func(_ uint32, why wire.Reason) bool { return why.Metric == wire.Paused })
	}
	w.Unpolled = func(lines lineset.Set) lineset.Set {
		return p.blindBecause(ctx, lines, func(_ uint32, why wire.Reason) bool { return why.Metric == wire.Unpolled })
	}
	w.Mending = func(lines lineset.Set) lineset.Set { return p.blindBecause(ctx, lines, isMending) }
	w.AroundOutage = func(last int64, visit func(incident.Hindsight)) {
		if err := p.aroundOutage(last, visit); err != nil && !gone(err) {
			p.Logger.Warn("cannot tell whether lines were repaired in an outage", "window", last, "error", err)
		}
	}
	if err := p.heed(); err != nil {
		return err
	}
	p.finishSurvey()
	p.followPolicy()
	changes, err := p.tracker.Step(w, p.epoch)
	tracked := time.Since(began)
	p.work += tracked
	p.count(w)
	unchanged := len(changes) == 0 && !p.tracker.HasNews()
	if err = cmp.Or(err, ctx.Err()); err != nil || unchanged && !p.checkpointDue(window) {
		return err
	}
	if err := p.commit(ctx, p.lateSeq, changes); err != nil {
		return err
	}
	p.Logger.Debug("incidents changed", "window", window, "alerts", len(w.Alerts), "read", read, "tracked", tracked, "committed", time.Since(began))
	return nil
}

// count notes whether the Tracker's newest window was missed.
func (p *pass) count(w incident.Window) {
	if p.abandoned++; !incident.Missed(w.Summary) {
		p.abandoned, p.heldSince = 0, 0
	}
	if p.abandoned >= incident.LongOutage {
		p.outage = w.Window
	}
}

// lastLongOutage returns the last window of such an outage, if one has ended within the Tracker's memory, or else 0.
func (p *pass) lastLongOutage() (last int64, err error) {
	missed := 0
	err = p.Store.Summaries(max(0, p.committed-incident.Memory-incident.LongOutage), p.committed+1, false, func(summary wire.Summary) bool {
		missed++
		if !incident.Missed(summary) {
			missed = 0
		} else if missed >= incident.LongOutage {
			last = summary.Window
		}
		return true
	})
	return last, err
}

// checkpointDue reports whether to commit though nothing has changed. No window expires until then.
func (p *pass) checkpointDue(window int64) bool {
	every := int64(checkpoint)
	if retention := p.Store.Head().Retention; retention > 0 {
		every = min(every, retention)
	}
	return window-p.committed >= every || p.work >= mostWork
}

// commit saves the changes since the last commit, which reach through the Tracker's last window and some late news.
func (p *pass) commit(ctx context.Context, lateSeq uint64, changes []incident.Change) error {
	window := max(p.committed, p.tracker.Last())
	p.heard.explain(changes)
	command, marks := state.NewTrack(p.committed, window, nil), p.tracker.NewMutes()
	storm := len(changes)+len(marks) > state.PartChanges
	if !storm {
		command = state.NewTrack(p.committed, window, changes)
	}
	command.AfterLate, command.Late, command.Usual = p.lateSeq, lateSeq, new(p.tracker.Usual())
	command.AfterMutes = p.mutes
	if len(marks) > 0 {
		command.Mute = &state.Mute{At: p.Now().UTC(), Marks: marks}
		p.mutes++
	}
	command.AddSightings(p.tracker.NewSightings())
	command.AddMeasured(p.tracker.NewlyMeasured())
	command.AddMoves(p.tracker.NewMoves())
	if window/incident.Reopen != p.committed/incident.Reopen {
		command.Expire = p.schedule.End(window).Add(-max(Retention, incident.Reopen*p.schedule.Window))
	}
	opened, committed := openings(changes), make(chan struct{})
	p.hold(ctx, opened, committed)
	var err error
	if storm {
		err = p.commitInParts(ctx, command, changes)
	} else {
		err = p.commitInPieces(ctx, command, len(command.Moves) > 0)
	}
	if err != nil {
		return err
	}
	close(committed)
	p.heard = heard{}
	p.committed, p.lateSeq, p.work = window, lateSeq, 0
	p.followUp(ctx, opened)
	return nil
}
