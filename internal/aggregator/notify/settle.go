package notify

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Alertmanager's API does not say when a receiver has taken an end. But it tries until one has, and its metrics count
// the attempts that fail. So an end has settled once it was due, and Alertmanager has gone settleTime without a failure.

// failedAttempts is one counter for each kind of receiver. It does not say whose alerts they were.
const failedAttempts = "alertmanager_notification_requests_failed_total"

// longestDoubt bounds the wait, since the receiver that keeps failing may be another program's.
// A restart rings every page whose end has not settled.
const longestDoubt = lifetime - 2*settleTime

// sentEnd is an end that the present run of Alertmanager has been sent.
type sentEnd struct {
	endsAt time.Time // as in the alert. A route that had missed one end is sent another, with a later time.
	sent   time.Time
	// settles is when its receivers can be taken to have it, unless an attempt fails before then.
	settles time.Time

	// These are for swallowed.go.
	exposed  time.Time // since when, by the cluster's clock, a silence may have met it
	nextLook time.Time // or zero, once no silence can have
	owed     bool      // one has, and is still in force
}

func (r *receiver) newEnd(a alert) sentEnd {
	now, turn := time.Now(), r.routes.Interval(a.Labels.byName())
	return sentEnd{
		endsAt: a.EndsAt, sent: now, settles: now.Add(max(settleTime, turn+notifyTime)),
		exposed: r.Now(), nextLook: now.Add(turn + notifyTime),
	}
}

// adoptEnds notes the ends that an earlier leader has sent: this run had those alerts firing, and has them no longer.
// To send one again would make Alertmanager repeat its whole group, and so ring for a later page in it.
func (r *receiver) adoptEnds(entries []*entry, shown []shownAlert) {
	firing := labelsOf(shown)
	for _, e := range entries {
		_, known := r.ended[e.labels]
		ownLeader := r.told[e.labels].annotations != nil
		owedToRoute := e.notice.OpenAt != 0
		if e.state != state.NoticeEnding || known || ownLeader || owedToRoute || firing[e.labels] || !slices.Contains(e.notice.Witnesses, r.run) {
			continue
		}
		end := r.newEnd(r.alert(e))
		end.exposed = e.notice.Until
		r.ended[e.labels] = end
	}
}

// watchFailures makes the ends that are yet to settle wait afresh, if an attempt has failed since the last look.
func (r *receiver) watchFailures(ctx context.Context, b *bulletin) {
	var waiting []labels
	for _, e := range b.entries {
		if _, sent := r.ended[e.labels]; sent && e.state == state.NoticeEnding {
			waiting = append(waiting, e.labels)
		}
	}
	if len(waiting) == 0 {
		return
	}
	failures, known := r.countFailures(ctx)
	if !known || failures == r.failures {
		return
	}
	r.failures = failures
	again := time.Now().Add(settleTime)
	for _, l := range waiting {
		if end := r.ended[l]; again.After(end.settles) && again.Sub(end.sent) < longestDoubt {
			end.settles = again
			r.ended[l] = end
		}
	}
}

// countFailures reports false behind a proxy that passes only the API.
func (m *manager) countFailures(ctx context.Context) (failures float64, known bool) {
	response, err := m.fetch(ctx, Request{Method: http.MethodGet, Path: "../../metrics"})
	if err != nil {
		return 0, false
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(response.Body))
	for _, counter := range families[failedAttempts].GetMetric() {
		failures += counter.GetCounter().GetValue()
	}
	return failures, err == nil
}

// settled returns the time in each end that has, and how soon the next will.
func (r *receiver) settled() (ends map[labels]time.Time, next time.Duration) {
	ends, next = map[labels]time.Time{}, lifetime
	for l, end := range r.ended {
		if left := time.Until(end.settles); left <= 0 {
			ends[l] = end.endsAt
		} else {
			next = min(next, left)
		}
	}
	return ends, next
}
