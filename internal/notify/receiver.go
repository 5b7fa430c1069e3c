package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	batchSize      = 256
	requestTimeout = 10 * time.Second
	retry          = time.Second
)

// Target is the address to which one Alertmanager's alerts are posted.
type Target struct{ url *url.URL }

// UnmarshalText takes an Alertmanager's URL, which may hold a user and password.
func (t *Target) UnmarshalText(text []byte) error {
	u, err := url.Parse(string(text))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("an Alertmanager's address must be a URL such as http://alerts.example:9093")
	}
	const path = "/api/v2/alerts"
	u.Path, u.RawPath = strings.TrimSuffix(strings.TrimSuffix(u.Path, "/"), path)+path, ""
	t.url = u
	return nil
}

// receiver feeds one Alertmanager at its own pace, so that a dead one holds up no other.
type receiver struct {
	Target
	client *http.Client
	logger *slog.Logger
	// confirm, if set, fails or ends its context once the offers are out of date.
	confirm func(context.Context) error
	latest  chan []alert // holds at most the newest offer
}

// offer replaces whatever the receiver has yet to be told. It never blocks,
// and has one caller.
func (r *receiver) offer(alerts []alert) {
	select {
	case <-r.latest:
	default:
	}
	r.latest <- alerts
}

// run delivers each offer, and tries again until it succeeds or a newer comes.
func (r *receiver) run(ctx context.Context) {
	var alerts []alert
	var again <-chan time.Time
	failing := false
	for {
		select {
		case <-ctx.Done():
			return
		case alerts = <-r.latest:
		case <-again:
		}
		err := r.deliver(ctx, alerts)
		if again = nil; err != nil {
			again = time.After(retry)
		}
		switch {
		case err != nil && !failing && ctx.Err() == nil:
			r.logger.Error("cannot deliver to Alertmanager; trying again", "url", r.url.Redacted(), "error", err)
		case err == nil && failing:
			r.logger.Info("delivering to Alertmanager again", "url", r.url.Redacted())
		}
		failing = err != nil
	}
}

func (r *receiver) deliver(ctx context.Context, alerts []alert) error {
	for batch := range slices.Chunk(alerts, batchSize) {
		if r.confirm != nil {
			if err := r.confirm(ctx); err != nil {
				return err
			}
		}
		if err := r.post(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) post(ctx context.Context, alerts []alert) error {
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 512)) // It only explains the status.
	switch {
	case response.StatusCode/100 == 2:
	case response.StatusCode == http.StatusBadRequest: // It has stored the valid ones.
		r.logger.Error("Alertmanager refused some alerts", "url", r.url.Redacted(), "reason", string(reason))
	default:
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return nil
}
