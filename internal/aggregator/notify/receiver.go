package notify

import (
	"context"
	"crypto/rand"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/notify/routes"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	retry = time.Second
	// notifyTime is how long an alert fires before Alertmanager counts as having told its receiver. It is over the manual's group_interval.
	notifyTime = 15 * time.Second
	// settleTime is how long Alertmanager must run on after an end. It allows for a receiver that is slow.
	settleTime = time.Minute
	// Beyond maxRestarts with no failure between them, the starts are those of several Alertmanagers behind one address.
	maxRestarts = 4
	// After steadyAnswers in a row with the same start, it is one Alertmanager after all.
	steadyAnswers = 12
)

// report is what a receiver knows of the present run of its Alertmanager.
type report struct {
	run      string
	taken    map[labels]bool      // sent, and not yet ending then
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

// losesEnd reports whether an alert was last listed in a state in which its end would not be passed on.
func (r *report) losesEnd(l labels) bool {
	reach, listed := r.reach[l]
	return listed && !reach.ends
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
	told     map[labels]told
	dropped  map[labels]bool // as in its report

	round uint32 // counts the calls of deliver
	lists uint32 // counts those that it has asked for
	turns turns
	// behind says that the last round has left alerts to fire, so none is repeated.
	behind bool
	// slow says that the last large wave took over slowBatch for each batch.
	slow bool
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

// deliver is one round of sending a leader's bulletin, and returns how soon the next is due. It fails only if alerts were not taken.
func (r *receiver) deliver(ctx context.Context, b *bulletin) (next time.Duration, err error) {
	r.round++
	var chosen lots
	if !r.behind {
		chosen = r.turns.repeat(new(r.census(b)), r.mostRepeated())
	}
	if r.behind, err = r.fire(ctx, &chosen); err != nil && !invalid(err) { // First, so that a page waits for nothing.
		r.behind = false
		return 0, err
	}
	run := r.identify(ctx)
	if run != r.run {
		r.begin(run)
		r.publish(&report{run: run})
		return retry / 10, err // The alerts may have gone to the run before.
	}
	early := report{run: run}
	if last := r.report.Load(); last != nil {
		early = *last
	}
	early.taken = r.taken(r.looked)
	r.publish(&early) // At once, so that an acknowledgement that follows the page closely finds a witness.
	if !r.migrated {
		r.migrate(ctx)
	}

	if r.behind { // A storm may have begun since they were chosen.
		chosen = lots{}
	}
	c := r.census(r.latest.Load())
	left := r.turns.check(&c, &chosen, &c.ends) || r.behind || r.turns.check(&c, &chosen, &c.news)
	if !left {
		r.turns.check(&c, &chosen, r.turns.overdue(&c.unheard))
	}
	if !chosen.none() {
		if failure := r.check(ctx, &chosen); failure != nil && !invalid(failure) {
			return 0, failure
		} else if err == nil {
			err = failure
		}
	}
	b = r.latest.Load()
	r.forget(b)
	r.watchFailures(ctx, b)
	r.watchSilences(ctx, b)
	r.noteDropped(ctx, len(r.dropped))

	now := &report{run: run, taken: early.taken, reach: maps.Clone(r.reach), routes: r.routes, dropped: maps.Clone(r.dropped)}
	var toNotify, toSettle time.Duration
	now.notified, toNotify = older(r.fired, notifyTime)
	now.outlived, toSettle = r.settled()
	r.publish(now)
	if left {
		return 0, err
	}
	return max(min(toNotify, toSettle, r.turns.untilOverdue(&c.unheard)), restAfter(len(b.entries))), err
}

// begin forgets what earlier runs were told.
func (r *receiver) begin(run string) {
	r.run, r.migrated = run, false
	r.told, r.fired, r.ended = map[labels]told{}, map[labels]time.Time{}, map[labels]sentEnd{}
	r.reach, r.dropped = map[labels]reach{}, map[labels]bool{}
}

func (r *receiver) migrate(ctx context.Context) {
	lifted, err := r.liftFormerSilences(ctx)
	if r.note(ctx, "lifting an older release's silences", err); lifted {
		clear(r.fired)
		clear(r.ended)
	}
	r.migrated = err == nil
}

// check lists the alerts of some lots, and then sends their ends.
func (r *receiver) check(ctx context.Context, chosen *lots) error {
	var shown []shownAlert
	var listErr error
	r.lists++
	r.turns.noteListed(chosen)
	if err := r.aside(ctx, func() { shown, listErr = r.shownIn(ctx, chosen) }); err != nil && !invalid(err) {
		return err
	}
	r.note(ctx, "listing alerts", listErr)
	b := r.latest.Load() // It may have newer ends. And another path may have delivered it already.
	entries := b.in(chosen)
	recognise(shown, entries)
	r.findDropped(ctx, entries, shown, listErr == nil)
	strays, running := r.strays(b, shown), r.running()
	if listErr == nil {
		r.adoptEnds(entries, shown)
	}
	again, ends := r.endings(entries, shown, running, listErr == nil)
	err := r.send(ctx, slices.Concat(again, ends, strays))
	if err != nil && !invalid(err) {
		return err
	}
	for _, a := range again {
		r.noteFired(a.Labels)
	}
	for _, a := range ends {
		delete(r.fired, a.Labels)
		r.ended[a.Labels] = r.newEnd(a)
	}
	for _, a := range shown {
		r.reach[a.Labels] = r.reachOf(a)
	}
	for _, e := range entries {
		if t := r.told[e.labels]; t.canCheck(e) && t.dueInList == 0 { // A page may have overtaken the list.
			t.stage = stageOf(e, running)
			r.told[e.labels] = t
		}
	}
	return err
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

// running returns the runs that can be reached.
func (r *receiver) running() []report { return append(r.reports(), report{run: r.run}) }

// taken returns the alerts that this run has had while they were firing.
func (r *receiver) taken(b *bulletin) map[labels]bool {
	taken := make(map[labels]bool, len(r.fired))
	for _, e := range b.entries {
		if r.told[e.labels].annotations != nil {
			taken[e.labels] = true
		}
	}
	return taken
}

// endings returns the alerts that are over. Those that have no witness fire again, and the rest end.
// An end is sent once to each run, since it keeps its group alive, and the group's next page would wait for its turn.
// A new leader knows which runs have outlived an end. Those get it again only if they may have the alert firing.
func (r *receiver) endings(entries []*entry, shown []shownAlert, running []report, listed bool) (_, ends []alert) {
	firing := labelsOf(shown)
	var again []*entry
	for _, e := range entries {
		witnesses, until := e.notice.Witnesses, e.notice.Until
		switch sent := r.ended[e.labels].endsAt.Equal(until); {
		case e.state == state.NoticeFiring, e.state == state.NoticeUnconfirmed:
		case e.state == state.NoticeEnding && len(witnesses) == 0:
			again = append(again, e)
		case e.state == state.NoticeEnding && !witnessed(witnesses, running): // The leader is about to strike them out.
		case e.state == state.NoticeEnded && slices.Contains(witnesses, r.run) && listed && !firing[e.labels]:
		case !sent && !until.IsZero():
			ends = append(ends, r.alert(e))
		}
	}
	return r.firing(again), ends
}

func (r *receiver) noteFired(l labels) {
	delete(r.ended, l)
	if r.fired[l].IsZero() {
		r.fired[l] = time.Now()
	}
}

// forget lets go of the alerts that are no notices. The time for which one has fired starts afresh while its end would be lost.
func (r *receiver) forget(b *bulletin) {
	keepNotices(r.told, b)
	keepNotices(r.ended, b)
	keepNotices(r.reach, b)
	maps.DeleteFunc(r.dropped, func(l labels, _ bool) bool {
		e := b.find(l)
		return e == nil || e.notice.State != state.NoticeFiring
	})
	maps.DeleteFunc(r.fired, func(l labels, _ time.Time) bool {
		e := b.find(l)
		reach, listed := r.reach[l]
		return e == nil || listed && !reach.ends && e.notice.Heard
	})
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

// signal wakes whoever waits on a channel with room for one value. It never blocks.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
