package notify

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"
)

const (
	batchSize = 256
	retry     = time.Second
)

// bulletin is all that an Alertmanager should know at one time.
type bulletin struct {
	now time.Time
	// alerts are firing or have just ended. They are sent every time.
	alerts []alert
	// ended are those that an Alertmanager could still be showing, had it missed their end.
	ended []alert
	// taken are the firing alerts that someone has acknowledged.
	taken []alert
}

func (b bulletin) over(a alert) bool { return !a.EndsAt.After(b.now) }

// receiver feeds one Alertmanager at its own pace, so that a dead one holds up no other.
type receiver struct {
	manager
	logger *slog.Logger
	// confirm is set for a leader. It fails, or ends its context, once the bulletins are out of date.
	confirm func(context.Context) error
	latest  chan bulletin // holds at most the newest offer

	caughtUp   bool          // it has taken every bulletin since it was last told of old ends
	due        time.Duration // from its last bulletin until a delayed resolve is due, or 0
	cannotLift bool          // it refuses to lift silences, so no page could follow one
	troubles   map[string]bool
}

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
		r.note(ctx, "delivering alerts", err)
	}
}

// note logs when a job starts to fail, and when it works again.
func (r *receiver) note(ctx context.Context, job string, err error) {
	switch {
	case err != nil && !r.troubles[job] && ctx.Err() == nil:
		r.logger.Error("trouble with Alertmanager; trying again", "job", job, "url", r.url.Redacted(), "error", err)
	case err == nil && r.troubles[job]:
		r.logger.Info("Alertmanager works again", "job", job, "url", r.url.Redacted())
	}
	r.troubles[job] = err != nil
}

// deliver fails only if alerts were not taken. The rest is tried again with the next bulletin.
func (r *receiver) deliver(ctx context.Context, b bulletin) error {
	if r.confirm == nil {
		return r.raise(ctx, b)
	}
	if len(b.taken) > 0 { // First, since an Alertmanager that has restarted notifies at once.
		r.note(ctx, "silencing acknowledged incidents", r.addAckSilences(ctx, b))
	}
	if err := r.send(ctx, slices.DeleteFunc(slices.Clone(b.alerts), b.over)); err != nil {
		return err
	}
	warnings, err := r.end(ctx, b)
	if err != nil {
		return err
	}
	if taken := b.alsoTaken(warnings); len(taken) > 0 {
		b.taken = append(taken, b.taken...)
		r.note(ctx, "silencing acknowledged incidents", r.addAckSilences(ctx, b))
	}
	err = r.liftAckSilences(ctx, b) // Last, or an alert that is over could page again.
	refused, _ := errors.AsType[refusal](err)
	r.cannotLift = refused.status/100 == 4
	r.note(ctx, "lifting silences", err)
	return nil
}

// raise delivers a watchdog's bulletin.
func (r *receiver) raise(ctx context.Context, b bulletin) error {
	if err := r.send(ctx, b.alerts); err != nil || len(b.alerts) == 0 {
		return err
	}
	r.note(ctx, "keeping alerts firing", r.sustain(ctx, b.now))
	return nil
}

func (r *receiver) send(ctx context.Context, alerts []alert) error {
	for batch := range slices.Chunk(alerts, batchSize) {
		if r.confirm != nil {
			if err := r.confirm(ctx); err != nil {
				return err
			}
		}
		err := r.post(ctx, "alerts", batch)
		if refused, _ := errors.AsType[refusal](err); refused.status == http.StatusBadRequest { // It has stored the valid ones.
			r.logger.Error("Alertmanager refused some alerts", "url", r.url.Redacted(), "reason", refused.reason)
		} else if err != nil {
			return err
		}
	}
	return nil
}
