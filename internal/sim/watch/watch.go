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
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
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
}

// A Watcher is one run of the scorer.
type Watcher struct {
	config  Config
	card    score.Card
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
	reads := make(chan read, w.config.Readers)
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
			if err := w.score(next, t); err != nil {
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
	result.Passed = result.Summary.Passed() && len(result.Conflicts) == 0
	return result
}

func (w *Watcher) wants(window int64) bool {
	return w.config.Windows == 0 || window < w.config.From+int64(w.config.Windows)
}

func (w *Watcher) conflict(format string, args ...any) {
	w.outcome.Conflicts = append(w.outcome.Conflicts, fmt.Sprintf(format, args...))
}

func (w *Watcher) score(number int64, t *tally) error {
	answer, previous := score.Answer{Window: number, Status: score.Missing, Latencies: t.latencies}, w.last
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
	}
	faults, isClear := w.truth(number)
	if row := w.card.Add(answer, faults, isClear); w.config.OnWindow != nil {
		w.config.OnWindow(row)
	}
	return nil
}

// truth returns a window's faults, and the way to tell the clear ones. What the
// collector's test makes of a fault cannot be known from here, so with metrics
// every fault that was planted as clear counts, whatever the test said.
func (w *Watcher) truth(number int64) (world.Faults, func(world.Fault) bool) {
	stage := w.config.Stage
	if stage.Source == scenario.Metrics {
		return stage.World.Faults(number), func(f world.Fault) bool { return f.Shift >= world.ClearShift }
	}
	window := stage.World.Window(number, stage.Rule.Cut())
	return window.Faults, func(f world.Fault) bool {
		if f.Shift >= world.ClearShift {
			return true
		}
		committee, _, _ := stage.Epoch.Position(f.Line)
		return window.Clear(f, stage.Lying.Honest(stage.Epoch.Committees[committee].Members))
	}
}
