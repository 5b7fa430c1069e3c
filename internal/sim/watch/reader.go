package watch

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const (
	defaultPatience = 3 * wire.Deadline

	longPoll = 20 * time.Second
	retry    = 50 * time.Millisecond
	// lastChance is what a reader gives a window that is overdue when it gets to it.
	lastChance = time.Second
)

// A Form is the way in which readers fetch a window's alerts.
type Form string

// The forms.
const (
	// Compact is the set as the Go client gets it.
	Compact Form = "compact"
	// JSON is the set as JSON.
	JSON Form = "json"
	// Record is the labelled JSON record. It is all that a cluster without sets and late alerts has.
	Record Form = "record"
)

// firstWindow returns the window from which to score a fleet that has just become
// ready. It first lets one window pass unscored, so that the cluster has begun
// and is done with those that the fleet missed.
func (w *Watcher) firstWindow(ctx context.Context) (int64, error) {
	schedule := w.config.Schedule
	for number := schedule.LastClosed(w.clock.now()) + 1; ; number++ {
		r := w.await(ctx, number, func(ctx context.Context, r *read) error { return fetchRecord(ctx, w.clerk, r) })
		if err := cmp.Or(r.err, context.Cause(ctx)); err != nil {
			return 0, err
		}
		if r.label != nil || r.latency >= w.config.Patience {
			const readersConnect = 300 * time.Millisecond
			return schedule.LastClosed(w.clock.now().Add(readersConnect)) + 1, nil
		}
	}
}

// A part is one of the things that are fetched for each window.
type part int

const (
	setPart part = iota
	labelPart
	latePart
	statusPart
	parts
)

// A read is what one reader got for one window. With nothing in it, the window was missing.
type read struct {
	number  int64
	part    part
	latency time.Duration
	err     error

	alerts *alerts
	set    *client.SetSummary
	label  *client.Summary
	late   *client.Late
	// lateAlerts are those of late, or those so far if the list had not ended.
	lateAlerts []client.Alert
	// lateAt has, by line, how long after the close each late alert was first read.
	lateAt map[string]time.Duration
	status *client.Status
}

// alerts is a list of them, in whatever form it came.
type alerts struct {
	count int
	at    func(i int) client.Alert
}

func listed(list []client.Alert) *alerts {
	return &alerts{len(list), func(i int) client.Alert { return list[i] }}
}

func (a *alerts) equal(b *alerts) bool {
	same := a.count == b.count
	for i := 0; same && i < a.count; i++ {
		same = a.at(i) == b.at(i)
	}
	return same
}

// A fetcher asks once for part of the window r.number, and puts it in r.
type fetcher func(ctx context.Context, reader *client.Client, r *read) error

func fetchSet(ctx context.Context, reader *client.Client, r *read) error {
	set, err := reader.Set(ctx, r.number, longPoll)
	if err == nil {
		r.set, r.alerts = new(set.SetSummary), &alerts{set.AlertCount, set.Alert}
	}
	return err
}

func fetchRecord(ctx context.Context, reader *client.Client, r *read) error {
	window, err := reader.Await(ctx, r.number, longPoll)
	if err == nil {
		r.label, r.alerts = new(window.Summary), listed(window.Alerts)
	}
	return err
}

func fetchLabel(ctx context.Context, reader *client.Client, r *read) error {
	label, err := reader.Summary(ctx, r.number, longPoll)
	if err == nil {
		r.label = &label
	}
	return err
}

// fetchLate notes when each late alert comes, until the list is final.
func (w *Watcher) fetchLate(ctx context.Context, reader *client.Client, r *read) error {
	if r.lateAt == nil {
		r.lateAt = map[string]time.Duration{}
	}
	for final := false; !final; {
		var soFar []client.Alert
		var err error
		if soFar, final, err = reader.LateSoFar(ctx, r.number, len(r.lateAt), longPoll); err != nil {
			return err
		}
		at := w.clock.since(w.config.Schedule.Close(r.number))
		r.lateAlerts = soFar
		for _, alert := range soFar {
			r.lateAt[alert.Line] = cmp.Or(r.lateAt[alert.Line], at)
		}
	}
	late, err := reader.Late(ctx, r.number, longPoll)
	if err == nil {
		r.late, r.lateAlerts = late, late.Alerts
	}
	return err
}

// read is one reader: it asks for part of each window in turn, as soon as it has the one before.
// A missed window's late list can stay open for minutes, so the next does not wait for it.
func (w *Watcher) read(ctx context.Context, reader *client.Client, part part, fetch fetcher) {
	defer reader.Close()
	var reading sync.WaitGroup
	defer reading.Wait()
	for number := w.config.From; w.wants(number) && ctx.Err() == nil; number++ {
		done := make(chan struct{})
		reading.Go(func() {
			defer close(done)
			r := w.await(ctx, number, func(ctx context.Context, r *read) error { return fetch(ctx, reader, r) })
			r.part = part
			w.deliver(ctx, r)
		})
		var nextIsDue <-chan time.Time
		if part == latePart {
			nextIsDue = time.After(w.config.Schedule.Window)
		}
		select {
		case <-done:
		case <-nextIsDue:
		}
	}
}

func (w *Watcher) deliver(ctx context.Context, r read) {
	if ctx.Err() == nil {
		select {
		case w.reads <- r:
		case <-ctx.Done():
		}
	}
}

// await fetches until there is an answer, or the patience runs out.
func (w *Watcher) await(ctx context.Context, number int64, fetch func(context.Context, *read) error) read {
	closed := w.config.Schedule.Close(number)
	ctx, cancel := context.WithTimeout(ctx, max(w.config.Patience-w.clock.since(closed), lastChance))
	defer cancel()
	for r := (read{number: number}); ; {
		err := fetch(ctx, &r)
		r.latency = w.clock.since(closed)
		switch {
		case err == nil || errors.Is(err, client.ErrGone):
			return r
		case ctx.Err() == nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnavailable):
			r.err = err
			return r
		case !pace.Sleep(ctx, retry):
			return r
		}
	}
}
