package notify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// An acknowledged incident gets a silence in Alertmanager. Its alert goes on
// firing, and is not notified again.
const (
	ackAuthor        = "quorvet"
	ackSilenceLength = 30 * 24 * time.Hour
	// All outages have the same labels, and the next may leave no leader to lift a silence. So theirs runs out unless it is renewed.
	outageSilenceLength = 4 * resend
	// ackSilenceWait is the longest that making silences holds up the alerts.
	ackSilenceWait = time.Second
)

// ackSilence is a silence of Alertmanager's API.
type ackSilence struct {
	ID        string    `json:"id,omitempty"`
	Matchers  []matcher `json:"matchers"`
	StartsAt  time.Time `json:"startsAt"`
	EndsAt    time.Time `json:"endsAt"`
	CreatedBy string    `json:"createdBy"`
	Comment   string    `json:"comment"`
	Status    struct {
		State string `json:"state"`
	} `json:"status,omitzero"`
}

// A silence's comment starts with one of these. Those of the release, which left no receipts, have neither.
const (
	madeNote   = "Until the incident ends."
	remadeNote = madeNote + " Made again, after Alertmanager lost it."
)

func newAckSilence(a alert, note string, until time.Time) ackSilence {
	return ackSilence{
		Matchers: a.Labels.matchers(), StartsAt: a.StartsAt, EndsAt: until, CreatedBy: ackAuthor,
		Comment: fmt.Sprintf("%s Acknowledged by %s: %s", note, a.Annotations["acknowledged_by"], a.GeneratorURL),
	}
}

func (h ackSilence) awaitsReceipt() bool { return strings.HasPrefix(h.Comment, madeNote) }

// remade says that Alertmanager has crashed since the acknowledgement, and so may have forgotten the last page too.
func (h ackSilence) remade() bool { return strings.HasPrefix(h.Comment, remadeNote) }

// lost reports whether Alertmanager has restarted without a silence that it had.
// Its start is compared only with its own earlier word, since its clock may be wrong.
func (r *receiver) lost(a alert, silences []ackSilence, started time.Time) bool {
	seen, had := r.silenced.Load(a.Labels)
	then, _ := seen.(time.Time)
	return had && !started.Equal(then) && !slices.ContainsFunc(silences, func(h ackSilence) bool {
		// A path that has another URL for it knows of no loss, and makes a plain one.
		replacement := !h.remade() && !then.IsZero() && started.After(then) && h.StartsAt.After(started)
		return h.names(a) && !replacement
	})
}

type matcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
}

// matchers name the severity and the page too, so that an alert which supersedes this one pages.
func (l labels) matchers() []matcher {
	cluster, severity := matcher{Name: "cluster", Value: l.Cluster}, matcher{Name: "severity", Value: string(l.Severity)}
	if l.Incident == "" {
		return []matcher{cluster, {Name: "alertname", Value: l.Name}, severity}
	}
	return []matcher{cluster, {Name: "incident", Value: l.Incident}, severity, {Name: "page", Value: l.Page}}
}

func (h ackSilence) lifted() bool { return h.Status.State == "expired" }

// covers reports whether the silence was made for an alert's acknowledgement.
func (h ackSilence) covers(a alert) bool { return h.names(a) && !h.receipt() }

// names reports whether the silence has an alert's matchers. No matcher for a label stands for an empty one.
func (h ackSilence) names(a alert) bool {
	return !slices.ContainsFunc(a.Labels.matchers(), func(want matcher) bool {
		at := slices.IndexFunc(h.Matchers, func(m matcher) bool { return m.Name == want.Name })
		return at < 0 && want.Value != "" || at >= 0 && h.Matchers[at] != want
	})
}

// ackSilences returns this cluster's silences, lifted ones too. People's own silences are never touched.
func (r *receiver) ackSilences(ctx context.Context) (silences []ackSilence, err error) {
	if err := r.list(ctx, "silences", &silences); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(silences, func(h ackSilence) bool {
		return h.CreatedBy != ackAuthor || !slices.Contains(h.Matchers, matcher{Name: "cluster", Value: r.cluster})
	}), nil
}

// silence has the bulletin's silences made, and waits a little for that. If it
// takes longer it goes on meanwhile. It returns false if an earlier bulletin's still does.
func (r *receiver) silence(ctx context.Context, b bulletin) (begun bool) {
	if len(b.taken) == 0 {
		return true
	}
	patience := time.After(ackSilenceWait)
	if r.silencing != nil {
		select {
		case <-r.silencing:
		case <-patience:
			return false
		}
	}
	done := make(chan struct{})
	r.silencing = done
	r.jobs.Go(func() {
		defer close(done)
		r.note(ctx, "silencing acknowledged incidents", r.addAckSilences(ctx, b))
	})
	select {
	case <-done:
	case <-patience:
	}
	return true
}

// addAckSilences makes the silences that are missing, and prolongs those that are about to run out.
func (r *receiver) addAckSilences(ctx context.Context, b bulletin) error {
	silences, err := r.ackSilences(ctx)
	if err != nil {
		return err
	}
	running, _ := r.readStatus(ctx) // Silences must not depend on it. An unknown start differs from every known one.
	for _, a := range b.taken {
		length := ackSilenceLength
		if a.Labels.Name == outageName {
			length = outageSilenceLength
		}
		note := madeNote
		if r.lost(a, silences, running.Started) {
			note = remadeNote
		}
		silence := newAckSilence(a, note, b.now.Add(length))
		if at := slices.IndexFunc(silences, func(h ackSilence) bool { return !h.lifted() && h.covers(a) }); at >= 0 && note == madeNote {
			if r.silenced.Store(a.Labels, running.Started); silences[at].EndsAt.Sub(b.now) > length*2/3 {
				continue
			}
			silence.ID, silence.StartsAt, silence.Comment = silences[at].ID, silences[at].StartsAt, silences[at].Comment
		}
		if err := r.confirm(ctx); err != nil {
			return err
		}
		if err := r.post(ctx, "silences", silence); err != nil {
			return err
		}
		r.silenced.Store(a.Labels, running.Started)
	}
	return nil
}

// liftAckSilences lifts the silences that no acknowledged incident needs. Alertmanager drops
// an end that it comes to under a silence, so the ends that they covered are due again.
func (r *receiver) liftAckSilences(ctx context.Context, b bulletin) error {
	silences, err := r.ackSilences(ctx)
	for _, h := range silences {
		if h.lifted() || slices.ContainsFunc(b.taken, h.covers) {
			continue
		}
		if err := r.confirm(ctx); err != nil {
			return err
		}
		err = errors.Join(err, r.call(ctx, Request{Method: http.MethodDelete, Path: "silence/" + h.ID}, nil))
		for _, a := range b.ended {
			if r.told[a.Labels] && h.covers(a) {
				if delete(r.told, a.Labels); err == nil {
					r.due = retry
				}
			}
		}
	}
	return err
}
