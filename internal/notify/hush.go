package notify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// An acknowledged incident gets a silence in Alertmanager, here called a hush.
// Its alert goes on firing, and is not notified again.
const (
	hushAuthor = "quorvet"
	hushLength = 30 * 24 * time.Hour
	// hushWait is the longest that making hushes holds up the alerts.
	hushWait = time.Second
)

// hush is a silence of Alertmanager's API.
type hush struct {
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

func (h hush) lifted() bool { return h.Status.State == "expired" }

func (h hush) covers(a alert) bool {
	return !slices.ContainsFunc(a.Labels.matchers(), func(m matcher) bool { return !slices.Contains(h.Matchers, m) })
}

// hushes returns this cluster's hushes, lifted ones too. People's own silences are never touched.
func (r *receiver) hushes(ctx context.Context) (hushes []hush, err error) {
	if err := r.list(ctx, "silences", &hushes); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(hushes, func(h hush) bool {
		return h.CreatedBy != hushAuthor || !slices.Contains(h.Matchers, matcher{Name: "cluster", Value: r.cluster})
	}), nil
}

// hush makes the hushes that are missing, or about to run out.
func (r *receiver) hush(ctx context.Context, b bulletin) error {
	ctx, cancel := context.WithTimeout(ctx, hushWait)
	defer cancel()
	hushes, err := r.hushes(ctx)
	if err != nil {
		return err
	}
	for _, a := range b.taken {
		if slices.ContainsFunc(hushes, func(h hush) bool { return !h.lifted() && h.covers(a) && h.EndsAt.Sub(b.now) > lifetime }) {
			continue
		}
		if err := r.confirm(ctx); err != nil {
			return err
		}
		if err := r.post(ctx, "silences", hush{
			Matchers: a.Labels.matchers(), StartsAt: a.StartsAt, EndsAt: b.now.Add(hushLength), CreatedBy: hushAuthor,
			Comment: fmt.Sprintf("Acknowledged by %s. It is lifted when the incident ends: %s", a.Annotations["acknowledged_by"], a.GeneratorURL),
		}); err != nil {
			return err
		}
	}
	return nil
}

// unhush lifts the hushes that no acknowledged incident needs.
func (r *receiver) unhush(ctx context.Context, b bulletin) error {
	hushes, err := r.hushes(ctx)
	for _, h := range hushes {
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
