// Package watch scores a running cluster from the outside. It reads each window
// through the public API, as many readers at once, and checks what they get
// against the truth and against each other.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/wire"
)

// Config says what to watch.
type Config struct {
	Client   client.Config
	Schedule wire.Schedule
	// Stage must have been loaded with its lines.
	Stage   *scenario.Stage
	Readers int
	// From is the first window: see FirstWindow. Windows is how many to score, or 0 for no end.
	From    int64
	Windows int
	// Patience is how long after its close a window counts as missing. The
	// default is three deadlines.
	Patience time.Duration
	// OnWindow is called with each window's score, in order. It may be nil.
	OnWindow func(score.Row)
}

// Result is the score of a run, and what the replicas made of each other.
type Result struct {
	score.Summary
	FirstWindow int64 `json:"first_window"`
	Readers     int   `json:"readers"`
	// Captured counts the committees in which half or more lie.
	Captured int `json:"captured_committees"`
	// Compared counts the copies of windows that were fetched again after the
	// run, one from each replica, and NotCompared those that could not be.
	Compared    int `json:"copies_compared"`
	NotCompared int `json:"copies_not_compared"`
	// Conflicts describes each answer that differed from another, or broke the chain of digests.
	Conflicts []string `json:"conflicts"`
	Passed    bool     `json:"passed"`
	// ClockOffsetMS is how far the cluster's time was ahead of this machine's. Latencies are corrected for it.
	ClockOffsetMS float64 `json:"clock_offset_ms"`
	// Storms, Losses and NewTerms score only the windows with a storm, with lost
	// collectors, and with a term of the log that began since the window before.
	Storms   score.Summary `json:"storm_windows,omitzero"`
	Losses   score.Summary `json:"loss_windows,omitzero"`
	NewTerms score.Summary `json:"new_term_windows,omitzero"`
	Rows     []score.Row   `json:"rows"`
}

// A Watcher is one run of the scorer.
type Watcher struct {
	config Config
	card   score.Card
	clock  clock
	// clerk fetches what is not timed.
	clerk   *client.Client
	seen    map[int64]fingerprint
	last    string // the digest of the window before, if it was read
	outcome Result
}

// New checks config, and returns a Watcher that has read nothing yet.
func New(config Config) (*Watcher, error) {
	if config.Readers < 1 || config.Windows < 0 {
		return nil, errors.New("scoring needs at least one reader, and a number of windows that is not negative")
	}
	config.Patience = cmp.Or(config.Patience, defaultPatience)
	return &Watcher{
		config: config, card: score.Card{Deadline: wire.Deadline}, seen: map[int64]fingerprint{},
		outcome: Result{FirstWindow: config.From, Readers: config.Readers, Captured: config.Stage.Captured(), Conflicts: []string{}},
	}, nil
}

// Follow scores windows until it has enough or ctx ends, which is no error.
func (w *Watcher) Follow(ctx context.Context) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	if w.clerk, err = client.New(w.config.Client); err != nil {
		return err
	}
	defer w.clerk.Close()
	if err := w.clock.set(ctx, w.clerk); err != nil {
		return fmt.Errorf("asking for the cluster's time: %w", err)
	}
	w.outcome.ClockOffsetMS = float64(time.Duration(w.clock.offset.Load()).Microseconds()) / 1000
	reads := make(chan read, 8*w.config.Readers)
	for range w.config.Readers {
		reader, err := client.New(w.config.Client)
		if err != nil {
			return err
		}
		readers.Go(func() { w.read(ctx, reader, reads) })
	}

	open := map[int64]*tally{}
	for next := w.config.From; w.wants(next); {
		select {
		case <-ctx.Done():
			return nil
		case r := <-reads:
			if r.err != nil {
				return fmt.Errorf("reading window %d: %w", r.number, r.err)
			}
			if open[r.number] == nil {
				open[r.number] = &tally{}
			}
			if !open[r.number].add(r) {
				w.conflict("two readers got different answers for window %d", r.number)
			}
		}
		// Each reader goes in order, so windows are complete in order.
		if t := open[next]; t != nil && len(t.latencies) == w.config.Readers {
			if err := w.score(ctx, next, t); err != nil && ctx.Err() == nil {
				return err
			}
			delete(open, next)
			next++
		}
	}
	return nil
}

// Result returns the score so far.
func (w *Watcher) Result() Result {
	result := w.outcome
	result.Summary = w.card.Summary()
	result.Rows = w.card.Rows()
	var storms, losses, newTerms []score.Row
	var term uint64
	for _, row := range result.Rows {
		if row.Storm {
			storms = append(storms, row)
		}
		if row.Loss {
			losses = append(losses, row)
		}
		if term > 0 && row.Term > term {
			newTerms = append(newTerms, row)
		}
		term = max(term, row.Term)
	}
	for summary, rows := range map[*score.Summary][]score.Row{&result.Storms: storms, &result.Losses: losses, &result.NewTerms: newTerms} {
		if len(rows) > 0 {
			*summary = score.Summarise(rows)
		}
	}
	result.Passed = result.Summary.Passed() && len(result.Conflicts) == 0
	return result
}

func (w *Watcher) wants(window int64) bool {
	return w.config.Windows == 0 || window < w.config.From+int64(w.config.Windows)
}

func (w *Watcher) conflict(format string, args ...any) {
	w.outcome.Conflicts = append(w.outcome.Conflicts, fmt.Sprintf(format, args...))
}

func (w *Watcher) score(ctx context.Context, number int64, t *tally) error {
	answer, previous := score.Answer{Window: number, Status: score.Missing, Latencies: t.latencies, RecordLatencies: t.latencies, Closed: w.config.Schedule.Close(number)}, w.last
	w.last = ""
	if window := t.window; window != nil {
		if window.Number != number || previous != "" && window.Previous != previous {
			w.conflict("window %d does not follow the one before it", number)
		}
		w.last, w.seen[number] = window.Digest, fingerprintOf(window)
		answer.Status, answer.Alerts = score.Status(window.Status), make([]uint32, len(window.Alerts))
		for i, alert := range window.Alerts {
			var err error
			if answer.Alerts[i], err = scenario.LineID(alert.Line); err != nil {
				return err
			}
		}
		if window.BlindLines > 0 {
			var err error
			if answer.Blind, err = w.blind(ctx, number); err != nil {
				return err
			}
		}
	}
	if status, err := w.status(ctx); err == nil {
		answer.Term, answer.Leader = status.Term, status.Leader
	}
	if row := w.card.Score(answer, w.config.Stage.Truth(number)); w.config.OnWindow != nil {
		w.config.OnWindow(row)
	}
	return nil
}

func (w *Watcher) status(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return w.clerk.Status(ctx)
}

func (w *Watcher) blind(ctx context.Context, number int64) (ids []uint32, err error) {
	var blind client.BlindLines
	if pace.Until(ctx, func() bool {
		blind, err = w.clerk.Blind(ctx, number)
		return !errors.Is(err, client.ErrUnavailable)
	}) != nil || err != nil {
		return nil, err
	}
	ids = make([]uint32, len(blind.Lines))
	for i, name := range blind.Lines {
		if ids[i], err = scenario.LineID(name); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
