package notify

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Alertmanager takes seconds for the alerts of a storm. They go in waves, and each wave has what is most urgent by then.

const (
	batchSize = 256
	// postsAtOnce keeps Alertmanager busy while posts and their answers are on their way.
	postsAtOnce = 4
	// mostWaves is how many a round sends before it sees to the ends. They have room for mostListed, though the first is small.
	mostWaves = 9
	// slowBatch is the time for one, beyond which a page would wait too long behind several, or they would time out.
	slowBatch = time.Second
	// After mostRefusals in a row an alert waits for its lot's turn, so that invalid ones cannot fill every round.
	mostRefusals = 10
)

// waveSize is one batch while Alertmanager is slow, and after a failure, which may have had that cause.
func (r *receiver) waveSize() int {
	if r.slow || !r.works() {
		return batchSize
	}
	return postsAtOnce * batchSize
}

// told is what the present run of Alertmanager has had of a notice.
type told struct {
	annotations annotations // as they last fired, or nil
	round       uint32      // in which that was
	dueInList   uint32      // the first list that must have it, since it has been taken, or 0 once one has come
	stage       stage       // when its lot was last looked at
	refusals    uint8       // of its last posts, in a row
}

// isToRetry reports whether its last post was called invalid, so that Alertmanager may not have it.
func (t told) isToRetry() bool { return t.refusals > 0 && t.refusals < mostRefusals }

// canCheck is false for a notice that is held back, or has yet to fire.
func (t told) canCheck(e *entry) bool {
	return e.state != state.NoticeUnconfirmed && (e.state != state.NoticeFiring || t.annotations != nil)
}

// toFire returns the firing alerts that this run lacks: pages before tickets, and the newest first. Those that were refused
// follow, then those with new annotations, and those of some lots that are to be repeated.
func (r *receiver) toFire(b *bulletin, repeat *lots) (due []*entry) {
	var pages, tickets, refused []*entry
	for at := range b.entries {
		e := &b.entries[at]
		switch t := r.told[e.labels]; {
		case e.state != state.NoticeFiring:
		case t.annotations == nil && e.isPage():
			pages = append(pages, e)
		case t.annotations == nil:
			tickets = append(tickets, e)
		case t.round != r.round && t.isToRetry():
			refused = append(refused, e)
		case !bytes.Equal(t.annotations, e.of.annotations), t.round != r.round && repeat.has(e.labels):
			due = append(due, e)
		}
	}
	if len(pages)+len(tickets)+len(due) > batchSize {
		slices.Reverse(pages)
		slices.Reverse(tickets)
	}
	return slices.Concat(pages, tickets, refused, due)
}

// fire sends what toFire gives, and reports whether some is left for the next round. If there is nothing, it tests the path.
func (r *receiver) fire(ctx context.Context, repeat *lots) (left bool, failure error) {
	r.looked = r.latest.Load()
	due := r.toFire(r.looked, repeat)
	if len(due) == 0 {
		return false, r.probe(ctx)
	}
	for waves := 0; len(due) > 0 && waves < mostWaves; waves++ {
		wave := r.nextWave(due, waves == 0)
		if err := r.fireWave(ctx, wave); invalid(err) {
			failure = err
		} else if err != nil {
			return true, err
		}
		due = due[len(wave):]
		if latest := r.latest.Load(); latest != r.looked {
			r.looked, due = latest, r.toFire(latest, repeat)
		}
	}
	return len(due) > 0, failure
}

// nextWave returns the first of some alerts that are due.
func (r *receiver) nextWave(due []*entry, first bool) []*entry {
	wave := due[:min(len(due), r.waveSize())]
	switch repeats := slices.IndexFunc(wave, func(e *entry) bool { return r.told[e.labels].annotations != nil }); {
	case repeats == 0 && first: // Nothing is urgent, so one batch finds out whether the path has slowed.
		return wave[:min(len(wave), batchSize)]
	case repeats > 0 && r.slow: // New alerts would arrive only with the rest of their batch.
		return wave[:repeats]
	}
	return wave
}

func (r *receiver) fireWave(ctx context.Context, wave []*entry) error {
	err := r.sendWave(ctx, r.firing(wave))
	if err != nil && !invalid(err) {
		return err
	}
	for _, e := range wave {
		t := r.told[e.labels]
		t.annotations, t.round, t.dueInList = e.of.annotations, r.round, 0
		if err == nil {
			t.dueInList, t.refusals = r.lists+1, 0
		} else {
			t.refusals = min(t.refusals+1, mostRefusals)
		}
		r.told[e.labels] = t
		r.noteFired(e.labels)
	}
	return err
}

// letPagesOvertake sends a wave of the pages that have begun since the receiver last looked.
func (r *receiver) letPagesOvertake(ctx context.Context) error {
	latest := r.latest.Load()
	if latest == r.looked {
		return nil
	}
	r.looked = latest
	pages := slices.DeleteFunc(r.toFire(latest, new(lots)), func(e *entry) bool { return !e.isPage() || r.told[e.labels].annotations != nil })
	if len(pages) == 0 {
		return nil
	}
	return r.fireWave(ctx, pages[:min(len(pages), r.waveSize())])
}

// aside runs a slow request, and lets new pages overtake it. A storm's list takes seconds.
func (r *receiver) aside(ctx context.Context, request func()) (failure error) {
	done, woken := make(chan struct{}), false
	go func() {
		defer close(done)
		request()
	}()
	for {
		select {
		case <-done:
			if woken { // The next round sees to the rest of that bulletin.
				signal(r.wake)
			}
			return failure
		case <-r.wake:
			woken = true
			if failure == nil {
				failure = r.letPagesOvertake(ctx)
			}
		}
	}
}

// firing returns the alerts of some notices, with no end.
func (r *receiver) firing(entries []*entry) []alert {
	alerts, never := make([]alert, len(entries)), r.Now().Add(forever)
	for at, e := range entries {
		alerts[at] = r.alert(e)
		alerts[at].EndsAt = never
	}
	return alerts
}

// send goes on after a batch that was invalid, so that one bad alert holds up no other.
func (r *receiver) send(ctx context.Context, alerts []alert) (failure error) {
	for wave := range slices.Chunk(alerts, r.waveSize()) {
		err := r.sendWave(ctx, wave)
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

// sendWave posts its batches side by side. Its error is invalid only if no batch has failed in a worse way.
func (r *receiver) sendWave(ctx context.Context, wave []alert) (failure error) {
	began, err := r.confirmLead(ctx)
	if err != nil {
		return err
	}
	fresh, cancel := context.WithDeadline(ctx, began.Add(requestTimeout))
	defer cancel()
	batches := slices.Collect(slices.Chunk(wave, batchSize))
	failures := make([]error, len(batches))
	turnedAway := r.askAlongside(ctx, wave)
	var posting sync.WaitGroup
	for at, batch := range batches {
		posting.Go(func() {
			failures[at] = r.post(fresh, "alerts", batch)
			r.noteAttempt(batch, turnedAway(failures[at]))
		})
	}
	posting.Wait()
	if len(wave) >= batchSize { // The time of fewer is mostly the round trip.
		r.slow = time.Since(began)*batchSize > slowBatch*time.Duration(len(wave))
	}
	for _, err := range failures {
		if err != nil && (failure == nil || invalid(failure)) {
			failure = err
		}
	}
	return failure
}

// confirmLead returns a time at which a leader knew that it still led. An answer that was long in coming may have lain unread
// while this process was frozen, and another leader ended the alerts. So it then asks once more.
func (r *receiver) confirmLead(ctx context.Context) (time.Time, error) {
	asked := time.Now()
	if r.confirm == nil {
		return asked, nil
	}
	err := r.confirm(ctx)
	if answered := time.Now(); err != nil || answered.Sub(asked) < requestTimeout {
		return answered, err
	}
	err = r.confirm(ctx)
	return time.Now(), err
}

// invalid reports whether Alertmanager may have refused only some alerts of a batch, and taken the rest.
func invalid(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == http.StatusBadRequest
}
