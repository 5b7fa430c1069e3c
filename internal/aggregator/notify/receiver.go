package notify

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	batchSize = 256
	retry     = time.Second
)

// bulletin is all that an Alertmanager should know at one time.
type bulletin struct {
	now time.Time
	// firing alerts are sent every time.
	firing []alert
	// ended alerts are sent once. An end that came again would keep its group alive, and the alert's return would wait for the group's turn.
	ended []alert
	// taken are the firing alerts that someone has acknowledged.
	taken []alert
	// unconfirmed are the firing alerts that a restore brought back, and that are not to be raised anew.
	unconfirmed map[labels]bool
}

// receiver feeds one Alertmanager at its own pace, so that a dead one holds up no other.
type receiver struct {
	manager
	logger *slog.Logger
	// confirm is set for a leader. It fails, or ends its context, once the bulletins are out of date.
	confirm func(context.Context) error
	latest  chan bulletin // holds at most the newest offer

	stop func()

	status     status             // as last heard
	receivers  map[labels][]named // of the alerts that it has listed, until it is told of their end
	told       map[labels]bool    // the ends that it has taken since it started
	caughtUp   bool               // it has taken every bulletin since it was last told of old ends
	silencing  chan struct{}      // is closed once the last making of silences is over
	silenced   *sync.Map          // by labels: its start when it last had an alert's silence, until it is told of the end
	jobs       sync.WaitGroup
	due        time.Duration // from its last bulletin until an end or a silence is due, or 0
	cannotLift bool          // it refuses to lift silences, so no page could follow one
	troubles   troubles
}

const (
	delivering    = "delivering alerts"
	readingStatus = "reading its status"
)

// works reports whether the last bulletin, if any, was taken.
func (r *receiver) works() bool { return r.troubles.of(delivering) == "" }

// offer replaces whatever the receiver has yet to be told. It never blocks,
// and has one caller.
func (r *receiver) offer(b bulletin) {
	select {
	case <-r.latest:
	default:
	}
	r.latest <- b
}

// run delivers each offer, and tries again until it succeeds or a newer comes.
func (r *receiver) run(ctx context.Context) {
	defer r.jobs.Wait()
	var b bulletin
	var again, due <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case b = <-r.latest:
		case <-again:
		case <-due:
			b.now = b.now.Add(r.due)
		}
		err := r.deliver(ctx, b)
		if again, due = nil, nil; err != nil {
			again, r.caughtUp = time.After(retry), false
		} else if r.due > 0 {
			due = time.After(r.due)
		}
		r.note(ctx, delivering, err)
	}
}

// note logs when a job starts to fail, and when it works again.
func (r *receiver) note(ctx context.Context, job string, err error) {
	switch {
	case !r.troubles.set(job, err) || ctx.Err() != nil:
	case err != nil:
		r.logger.Error("trouble with Alertmanager; trying again", "job", job, "url", r.url, "error", err)
	default:
		r.logger.Info("Alertmanager works again", "job", job, "url", r.url)
	}
}

// deliver fails only if alerts were not taken. The rest is tried again with the next bulletin.
func (r *receiver) deliver(ctx context.Context, b bulletin) error {
	if r.confirm == nil {
		return r.raise(ctx, b)
	}
	prompt := r.silence(ctx, b) // First, since an Alertmanager that has restarted notifies at once.
	sendErr := r.send(ctx, b.confirmed())
	if sendErr != nil && !invalid(sendErr) {
		return sendErr
	}
	superseded, err := r.end(ctx, b)
	if err != nil {
		return err
	}
	if taken := b.alsoTaken(superseded); len(taken) > 0 {
		b.taken = append(taken, b.taken...)
		prompt = r.silence(ctx, b)
	}
	if !prompt {
		r.due = retry
	}
	err = r.liftAckSilences(ctx, b) // Last, or an alert that is over could page again.
	refused, _ := errors.AsType[refusal](err)
	r.cannotLift = refused.status/100 == 4
	r.note(ctx, "lifting silences", err)
	return sendErr
}

// raise delivers a watchdog's bulletin.
func (r *receiver) raise(ctx context.Context, b bulletin) error {
	if err := r.send(ctx, b.firing); err != nil || len(b.firing) == 0 {
		return err
	}
	r.note(ctx, "keeping alerts firing", r.sustain(ctx, b.now))
	return nil
}

// invalid reports whether Alertmanager may have refused only some alerts of a batch, and taken the rest.
func invalid(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	return refused.status == http.StatusBadRequest
}

// send goes on after a batch that was invalid, so that one bad alert holds up no other.
func (r *receiver) send(ctx context.Context, alerts []alert) (failure error) {
	for batch := range slices.Chunk(alerts, batchSize) {
		if r.confirm != nil {
			if err := r.confirm(ctx); err != nil {
				return err
			}
		}
		if err := r.post(ctx, "alerts", batch); invalid(err) {
			failure = err
		} else if err != nil {
			return err
		}
	}
	return failure
}
