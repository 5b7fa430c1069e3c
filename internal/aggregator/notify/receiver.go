package notify

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/notify/routes"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	batchSize = 256
	retry     = time.Second
	// notifyTime is how long an alert fires before Alertmanager counts as having told its receiver. It is over the manual's group_interval.
	notifyTime = 15 * time.Second
	// settleTime is how long Alertmanager must run on after an end. It allows for a receiver that is slow.
	settleTime = time.Minute
	// Beyond maxRestarts with no failure between them, the starts are those of several Alertmanagers behind one address.
	maxRestarts = 4
	// After steadyAnswers in a row with the same start, it is one Alertmanager after all.
	steadyAnswers = 12
)

// bulletin is all that an Alertmanager should know, with the pages first.
type bulletin struct {
	entries []entry
	heard   map[labels]bool // the notices that a receiver may have open
	// raised is a watchdog's alert, and is nil in a leader's bulletin.
	raised *alert
}

// entry is a notice, with its alert.
type entry struct {
	alert
	state     state.NoticeState
	witnesses []string
}

// report is what a receiver knows of the present run of its Alertmanager.
type report struct {
	run      string
	taken    map[labels]bool      // just sent, and not yet ending then
	notified map[labels]bool      // fired for notifyTime
	outlived map[labels]time.Time // the ends that have settled, with the time in each
	dropped  map[labels]bool      // taken, and then not listed
	// reach has each alert that it has listed, as it last did.
	reach  map[labels]reach
	routes *routes.Tree
}

func (r *report) equal(other *report) bool {
	if r == nil || other == nil {
		return r == other
	}
	return r.run == other.run && r.routes == other.routes && maps.Equal(r.taken, other.taken) && maps.Equal(r.notified, other.notified) &&
		maps.EqualFunc(r.outlived, other.outlived, time.Time.Equal) && maps.Equal(r.dropped, other.dropped) && maps.Equal(r.reach, other.reach)
}

// receiver feeds one Alertmanager at its own pace, so that a dead one holds up no other.
type receiver struct {
	manager
	*dispatch
	wake     chan struct{}
	stop     func()
	troubles troubles
	report   atomic.Pointer[report] // nil while Alertmanager cannot be reached

	run string
	// unnamed stands for the run of an Alertmanager that does not state its start. Any failure may have been a restart, and changes it.
	unnamed string
	// restarts counts the runs in quick succession since the last failure.
	restarts  int
	restarted time.Time
	// started is the last start that it stated, and repeats how often it has done so since.
	started string
	repeats int
	// fired and ended have when this run was first told so of each alert. No alert is in both.
	fired    map[labels]time.Time
	ended    map[labels]sentEnd
	failures float64 // see settle.go
	reach    map[labels]reach
	config   string // as it last stated it
	offset   int    // of its start, from UTC
	routes   *routes.Tree
	migrated bool
	// looked is the last bulletin whose pages have been sent, or are being.
	looked *bulletin
}

const delivering = "delivering alerts"

// works reports whether the last bulletin, if any, was taken.
func (r *receiver) works() bool { return r.troubles.of(delivering) == "" }

// serve delivers the latest bulletin whenever there is a new one, and tries again until it succeeds.
func (r *receiver) serve(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		case <-again:
		}
		deliver := r.deliver
		if r.confirm == nil {
			deliver = r.raise
		}
		next, err := deliver(ctx, r.latest.Load())
		if r.note(ctx, delivering, err); err != nil {
			next = retry
		}
		if err != nil && !invalid(err) {
			r.unnamed, r.restarts = rand.Text(), 0
			r.publish(nil)
		}
		again = time.After(next)
	}
}

// note logs when a job starts to fail, and when it works again.
func (r *receiver) note(ctx context.Context, job string, err error) {
	switch {
	case !r.troubles.set(job, err) || ctx.Err() != nil:
	case err != nil:
		r.Logger.Error("trouble with Alertmanager; trying again", "job", job, "url", r.url, "error", err)
	default:
		r.Logger.Info("Alertmanager works again", "job", job, "url", r.url)
	}
}

func (r *receiver) publish(now *report) {
	if !r.report.Swap(now).equal(now) {
		signal(r.reported)
	}
}

// deliver sends a leader's bulletin, and returns how soon to do so again. It fails only if alerts were not taken.
func (r *receiver) deliver(ctx context.Context, b *bulletin) (next time.Duration, err error) {
	live := r.firing(b.in(state.NoticeFiring))
	if len(live) > batchSize {
		r.putNewPagesFirst(live)
	}
	r.looked = b
	if err = r.send(ctx, live); len(live) == 0 { // First, so that a page waits for nothing.
		err = r.probe(ctx)
	}
	if err != nil && !invalid(err) {
		return 0, err
	}
	run := r.identify(ctx)
	if run != r.run {
		r.run, r.fired, r.ended, r.migrated = run, map[labels]time.Time{}, map[labels]sentEnd{}, false
		r.reach = map[labels]reach{}
		r.publish(&report{run: run})
		return retry / 10, err // The alerts may have gone to the run before.
	}
	early := report{run: run}
	if last := r.report.Load(); last != nil {
		early = *last
	}
	early.taken = labelsOf(live)
	r.publish(&early) // At once, so that an acknowledgement that follows the page closely finds a witness.
	if !r.migrated {
		lifted, failure := r.liftFormerSilences(ctx)
		if r.note(ctx, "lifting an older release's silences", failure); lifted {
			clear(r.fired)
			clear(r.ended)
		}
		r.migrated = failure == nil
	}
	if len(live) > batchSize { // So long a list is slow to come.
		if err := r.letPagesOvertake(ctx); err != nil && !invalid(err) {
			return 0, err
		}
	}
	shown, listErr := r.shown(ctx)
	r.note(ctx, "listing alerts", listErr)
	r.latest.Load().recognise(shown)
	strays := r.strays(shown)
	b = r.latest.Load() // It may have newer ends.
	again, ends := r.endings(b, shown, listErr == nil)
	if failure := r.send(ctx, slices.Concat(again, ends, strays)); failure != nil && !invalid(failure) {
		return 0, failure
	} else if err == nil {
		err = failure
	}
	r.remember(b, slices.Concat(live, again), ends)
	r.noteReach(b, shown)
	r.watchFailures(ctx, b)

	now := &report{run: run, taken: early.taken, reach: maps.Clone(r.reach), routes: r.routes}
	var toNotify, toSettle time.Duration
	now.notified, toNotify = older(r.fired, notifyTime)
	now.outlived, toSettle = r.settled()
	if listErr == nil && err == nil && run != r.unnamed {
		now.dropped = r.dropped(ctx, live, shown)
	}
	r.noteDropped(ctx, len(now.dropped))
	r.publish(now)
	return min(toNotify, toSettle), err
}

// identify names the present run of Alertmanager. Its start is only compared with itself, so its clock may be wrong.
func (r *receiver) identify(ctx context.Context) string {
	var status struct {
		Uptime string
		Config struct{ Original string }
	}
	err := r.call(ctx, Request{Method: http.MethodGet, Path: "status"}, &status)
	if r.note(ctx, "reading its start", err); status.Uptime == "" {
		return r.unnamed
	}
	if config, offset := status.Config.Original, routes.UTCOffset(status.Uptime); config != r.config || offset != r.offset {
		r.config, r.offset = config, offset
		r.routes, err = routes.Parse(config, status.Uptime)
		r.note(ctx, "reading its routes", err)
	}
	if status.Uptime == r.started {
		r.repeats++
	} else {
		if time.Since(r.restarted) > settleTime && r.restarts <= maxRestarts {
			r.restarts = 0
		}
		r.started, r.repeats, r.restarts, r.restarted = status.Uptime, 0, r.restarts+1, time.Now()
	}
	if r.repeats >= steadyAnswers {
		r.restarts = 0
	}
	if r.restarts > maxRestarts {
		return r.unnamed
	}
	return status.Uptime
}

func (b *bulletin) in(s state.NoticeState) (alerts []alert) {
	for _, e := range b.entries {
		if e.state == s {
			alerts = append(alerts, e.alert)
		}
	}
	return alerts
}

func (r *receiver) firing(alerts []alert) []alert {
	for at := range alerts {
		alerts[at].EndsAt = r.Now().Add(forever)
	}
	return alerts
}

// endings returns the alerts that are over. Those that have no witness fire again, and the rest end.
// An end is sent once to each run, since it keeps its group alive, and the group's next page would wait for its turn.
// A new leader knows which runs have outlived an end. Those get it again only if they may have the alert firing.
func (r *receiver) endings(b *bulletin, shown []shownAlert, listed bool) (again, ends []alert) {
	firing := make(map[labels]bool, len(shown))
	for _, a := range shown {
		firing[a.Labels] = true
	}
	running := append(r.reports(), report{run: r.run})
	for _, e := range b.entries {
		switch sent := r.ended[e.Labels].endsAt.Equal(e.EndsAt); {
		case e.state == state.NoticeEnding && len(e.witnesses) == 0:
			again = append(again, e.alert)
		case e.state == state.NoticeEnding && !witnessed(e.witnesses, running): // The leader is about to strike them out.
		case e.state == state.NoticeEnded && slices.Contains(e.witnesses, r.run) && listed && !firing[e.Labels]:
		case !sent && !e.EndsAt.IsZero():
			ends = append(ends, e.alert)
		}
	}
	return r.firing(again), ends
}

func (r *receiver) remember(b *bulletin, fired, ended []alert) {
	for _, a := range fired {
		delete(r.ended, a.Labels)
		if r.fired[a.Labels].IsZero() {
			r.fired[a.Labels] = time.Now()
		}
	}
	for _, a := range ended {
		delete(r.fired, a.Labels)
		r.ended[a.Labels] = r.newEnd(a)
	}
	known := b.states()
	maps.DeleteFunc(r.fired, func(l labels, _ time.Time) bool { return known[l] == "" })
	maps.DeleteFunc(r.ended, func(l labels, _ sentEnd) bool { return known[l] == "" })
}

func (b *bulletin) states() map[labels]state.NoticeState {
	states := make(map[labels]state.NoticeState, len(b.entries))
	for _, e := range b.entries {
		states[e.Labels] = e.state
	}
	return states
}

func labelsOf(alerts []alert) map[labels]bool {
	set := make(map[labels]bool, len(alerts))
	for _, a := range alerts {
		set[a.Labels] = true
	}
	return set
}

// older returns the alerts whose times are of some age, and how soon the next will be.
func older(times map[labels]time.Time, age time.Duration) (old map[labels]bool, next time.Duration) {
	old, next = map[labels]bool{}, lifetime
	for l, at := range times {
		if left := age - time.Since(at); left <= 0 {
			old[l] = true
		} else {
			next = min(next, left)
		}
	}
	return old, next
}

// invalid reports whether Alertmanager may have refused only some alerts of a batch, and taken the rest.
func invalid(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == http.StatusBadRequest
}

// send goes on after a batch that was invalid, so that one bad alert holds up no other.
func (r *receiver) send(ctx context.Context, alerts []alert) (failure error) {
	for batch := range slices.Chunk(alerts, batchSize) {
		err := r.sendBatch(ctx, batch)
		if err == nil && len(alerts) > batchSize {
			err = r.letPagesOvertake(ctx)
		}
		if invalid(err) {
			failure = err
		} else if err != nil {
			return err
		}
	}
	return failure
}

func (r *receiver) sendBatch(ctx context.Context, batch []alert) error {
	if r.confirm != nil {
		if err := r.confirm(ctx); err != nil {
			return err
		}
	}
	err := r.post(ctx, "alerts", batch)
	r.noteAttempt(batch, err)
	return err
}

// signal wakes whoever waits on a channel with room for one value. It never blocks.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
