package notify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// An acknowledged incident gets a silence in Alertmanager. Its alert goes on
// firing, and is not notified again.
const (
	ackAuthor        = "quorvet"
	ackSilenceLength = 30 * 24 * time.Hour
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

type matcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
}

// matchers name the severity too, so that an escalation pages.
func (l labels) matchers() []matcher {
	return []matcher{{Name: "cluster", Value: l.Cluster}, {Name: "incident", Value: l.Incident}, {Name: "severity", Value: string(l.Severity)}}
}

func (h ackSilence) lifted() bool { return h.Status.State == "expired" }

func (h ackSilence) covers(a alert) bool {
	return !slices.ContainsFunc(a.Labels.matchers(), func(m matcher) bool { return !slices.Contains(h.Matchers, m) })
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

// addAckSilences makes the silences that are missing, or about to run out.
func (r *receiver) addAckSilences(ctx context.Context, b bulletin) error {
	ctx, cancel := context.WithTimeout(ctx, ackSilenceWait)
	defer cancel()
	silences, err := r.ackSilences(ctx)
	if err != nil {
		return err
	}
	for _, a := range b.taken {
		if slices.ContainsFunc(silences, func(h ackSilence) bool { return !h.lifted() && h.covers(a) && h.EndsAt.Sub(b.now) > lifetime }) {
			continue
		}
		if err := r.confirm(ctx); err != nil {
			return err
		}
		if err := r.post(ctx, "silences", ackSilence{
			Matchers: a.Labels.matchers(), StartsAt: a.StartsAt, EndsAt: b.now.Add(ackSilenceLength), CreatedBy: ackAuthor,
			Comment: fmt.Sprintf("Acknowledged by %s. It is lifted when the incident ends: %s", a.Annotations["acknowledged_by"], a.GeneratorURL),
		}); err != nil {
			return err
		}
	}
	return nil
}

// liftAckSilences lifts the silences that no acknowledged incident needs.
func (r *receiver) liftAckSilences(ctx context.Context, b bulletin) error {
	silences, err := r.ackSilences(ctx)
	for _, h := range silences {
		if h.lifted() || slices.ContainsFunc(b.taken, h.covers) {
			continue
		}
		if err := r.confirm(ctx); err != nil {
			return err
		}
		err = errors.Join(err, r.call(ctx, http.MethodDelete, r.url.JoinPath("silence", h.ID), nil, nil))
	}
	return err
}
