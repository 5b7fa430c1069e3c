package notify

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/durable"
)

// Other aggregators may be raising the same alert as a watchdog, so it never ends one, but leaves it to run out.
// If Alertmanager restarts meanwhile, the alert is sent once more, or nothing would end its page.
// The same goes while Alertmanager would pass on no end, as under one of its silences.

// listAgain is how often a watchdog looks whether an alert that is yet to run out has been silenced.
const listAgain = 5 * time.Second

// raised is an alert that a run of Alertmanager has taken from the watchdog.
type raised struct {
	Alert alert  `json:"alert"`
	Run   string `json:"run"`
	// Heard is as in a state.Notice. Stuck says that it was heard, and that its end would have been lost when it was last listed.
	Heard bool `json:"heard,omitempty"`
	Stuck bool `json:"stuck,omitempty"`
	at    time.Time
}

// raise delivers a watchdog's bulletin, and returns how soon to do so again.
func (r *receiver) raise(ctx context.Context, b *bulletin) (next time.Duration, err error) {
	switch {
	case b.raised != nil:
		err = r.raiseOne(ctx, *b.raised)
	case len(r.raised.of(r.url)) == 0:
		return lifetime, nil
	default:
		if err = r.probe(ctx); err == nil {
			r.run = r.identify(ctx)
		}
	}
	if err != nil {
		return 0, err
	}
	shown, listErr := r.shown(ctx, watchdogAlerts)
	r.note(ctx, "listing alerts", listErr)
	for _, earlier := range r.raised.of(r.url) {
		was := earlier
		if at := slices.IndexFunc(shown, func(a shownAlert) bool { return a.Labels.bare() == earlier.Alert.Labels }); at >= 0 {
			reach := r.reachOf(shown[at])
			earlier.Heard = earlier.Heard || reach.rings
			earlier.Stuck = earlier.Heard && !reach.ends
		}
		if earlier.Heard != was.Heard || earlier.Stuck != was.Stuck {
			r.raised.replace(r.url, earlier.Alert.Labels, earlier)
		}
		switch {
		case earlier.Run != r.run, earlier.Stuck && listErr == nil && time.Since(earlier.at) >= resend:
			err = errors.Join(err, r.raiseOne(ctx, earlier.Alert))
		case time.Since(earlier.at) > outageLifetime+settleTime:
			r.raised.replace(r.url, earlier.Alert.Labels)
		}
	}
	return listAgain, err
}

func (r *receiver) raiseOne(ctx context.Context, a alert) error {
	a.EndsAt = r.Now().Add(outageLifetime)
	if err := r.send(ctx, []alert{a}); err != nil {
		return err
	}
	before := r.run
	r.run = r.identify(ctx)
	var now raised
	for _, earlier := range r.raised.of(r.url) {
		if earlier.Alert.Labels == a.Labels {
			now = earlier
		}
	}
	now.Alert, now.Run, now.at = a, r.run, time.Now()
	r.raised.replace(r.url, a.Labels, now)
	if r.run != before {
		return r.send(ctx, []alert{a}) // It may have gone to the run before.
	}
	return nil
}

// raisedAlerts has the watchdog's alerts, until their runs have outlived their ends.
// They are in a file too, since the aggregator may restart together with Alertmanager.
type raisedAlerts struct {
	file    string
	logger  *slog.Logger
	changed chan struct{}

	mu    sync.Mutex
	byURL map[string][]raised
}

func (n *Notifier) loadRaised() *raisedAlerts {
	r := &raisedAlerts{file: n.WatchdogFile, logger: n.Logger, changed: make(chan struct{}, 1), byURL: map[string][]raised{}}
	var saved map[string][]raised
	text, err := os.ReadFile(r.file)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("cannot read the watchdog's earlier alerts", "file", r.file, "error", err)
	}
	for _, target := range n.Targets {
		for _, earlier := range saved[target.String()] {
			earlier.at = time.Now()
			r.byURL[target.String()] = append(r.byURL[target.String()], earlier)
		}
	}
	return r
}

func (r *raisedAlerts) of(url string) []raised {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.byURL[url])
}

// replace forgets an Alertmanager's alert with some labels, and adds any others.
func (r *raisedAlerts) replace(url string, l labels, with ...raised) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byURL[url] = append(slices.DeleteFunc(r.byURL[url], func(earlier raised) bool { return earlier.Alert.Labels == l }), with...)
	signal(r.changed)
}

// keep writes the file after each change, until ctx ends. No alert waits for it, since a stalled disk may be what it is about.
func (r *raisedAlerts) keep(ctx context.Context) {
	for r.file != "" {
		select {
		case <-ctx.Done():
			return
		case <-r.changed:
		}
		r.mu.Lock()
		text, err := json.Marshal(r.byURL)
		r.mu.Unlock()
		if err == nil {
			err = durable.Replace(r.file, 0o600, durable.Bytes(text))
		}
		if err != nil {
			r.logger.Warn("cannot save the watchdog's alerts", "error", err)
		}
	}
}
