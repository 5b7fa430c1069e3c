// Package watch scores a running cluster from the outside. It reads each window
// through the public API, as many readers at once, and checks what they get
// against the truth and against each other.
package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
)

// Config says what to watch.
type Config struct {
	Client   client.Config
	Schedule wire.Schedule
	// Stage must have been loaded with its lines.
	Stage *scenario.Stage
	// Readers fetch each set in a Form, by default Compact. RecordReaders more fetch the labelled JSON record.
	Readers, RecordReaders int
	Form                   Form
	// From is the first window, or 0 for the first that a fleet which has just
	// become ready can fill. Windows is how many to score, or 0 for no end.
	From    int64
	Windows int
	// Patience is how long after its close a window counts as missing. The
	// default is three deadlines.
	Patience time.Duration
	// OnRead is called once every reader has a window, and OnWindow with its
	// score, once its late alerts are final too. Both go in order, and may be nil.
	OnRead   func(window int64)
	OnWindow func(score.Row)
}

// Result is the score of a run, and what the replicas made of each other.
type Result struct {
	score.Summary
	FirstWindow int64 `json:"first_window"`
	Readers     int   `json:"readers"`
	Form        Form  `json:"form"`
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
	clerk *client.Client
	// readers counts the reads of each part that a window gets, and reads carries them.
	readers [parts]int
	reads   chan read
	seen    map[int64]fingerprint
	last    string // the digest of the window before, if it was read
	outcome Result
	// incomplete has the answers whose late lists can get addenda.
	incomplete []*score.Answer
}

// New sets the clock, loads the lines' names and picks the first window. The caller must Close the Watcher.
func New(ctx context.Context, config Config) (_ *Watcher, err error) {
	if config.Readers < 1 || config.Windows < 0 || config.RecordReaders < 0 {
		return nil, errors.New("scoring needs at least one reader, and numbers of windows and of record readers that are not negative")
	}
	config.Patience, config.Form = cmp.Or(config.Patience, defaultPatience), cmp.Or(config.Form, Compact)
	config.Client.Names = new(client.NameCache)
	w := &Watcher{config: config, card: score.Card{Deadline: wire.Deadline}, seen: map[int64]fingerprint{}, reads: make(chan read, 64*config.Readers)}
	if w.clerk, err = client.New(config.Client); err != nil {
		return nil, err
	}
	if err := w.prepare(ctx); err != nil {
		w.Close()
		return nil, err
	}
	w.outcome = Result{
		FirstWindow: w.config.From, Readers: config.Readers, Form: config.Form, Captured: config.Stage.Captured(), Conflicts: []string{},
		ClockOffsetMS: float64(time.Duration(w.clock.offset.Load()).Microseconds()) / 1000,
	}
	return w, nil
}

func (w *Watcher) prepare(ctx context.Context) (err error) {
	if err := w.clock.set(ctx, w.clerk); err != nil {
		return err
	}
	if w.config.Form == Compact {
		if err := w.clerk.LoadNames(ctx); err != nil {
			return fmt.Errorf("loading the lines' names: %w", err)
		}
	}
	if w.config.From == 0 {
		w.config.From, err = w.firstWindow(ctx)
	}
	return err
}

// Close ends the Watcher's connections.
func (w *Watcher) Close() { w.clerk.Close() }

// From returns the first window that is scored.
func (w *Watcher) From() int64 { return w.config.From }

// fetchers returns, for each part of a window, one fetcher for each of its readers.
func (w *Watcher) fetchers() [parts][]fetcher {
	if w.config.Form == Record {
		return [parts][]fetcher{setPart: slices.Repeat([]fetcher{fetchRecord}, w.config.Readers)}
	}
	labels := slices.Repeat([]fetcher{fetchRecord}, w.config.RecordReaders)
	if len(labels) == 0 {
		labels = []fetcher{fetchLabel}
	}
	return [parts][]fetcher{setPart: slices.Repeat([]fetcher{fetchSet}, w.config.Readers), labelPart: labels, latePart: {w.fetchLate}}
}

// Follow scores windows until it has enough or ctx ends, which is no error.
func (w *Watcher) Follow(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for p, fetchers := range w.fetchers() {
		for _, fetch := range fetchers {
			reader, err := client.New(w.config.Client)
			if err != nil {
				return err
			}
			running.Go(func() { w.read(ctx, reader, part(p), fetch) })
		}
		w.readers[p] = len(fetchers)
	}
	w.readers[statusPart] = 1
	err := w.tally(ctx, func(number int64) {
		running.Go(func() { w.askStatus(ctx, number) })
		if w.config.OnRead != nil {
			w.config.OnRead(number)
		}
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// tally gathers the reads, and checks and scores the windows in order.
func (w *Watcher) tally(ctx context.Context, onChecked func(window int64)) error {
	open := map[int64]*tally{}
	for unchecked, unscored := w.config.From, w.config.From; w.wants(unscored); {
		select {
		case <-ctx.Done():
			return nil
		case r := <-w.reads:
			if r.err != nil {
				return fmt.Errorf("reading window %d: %w", r.number, r.err)
			}
			if open[r.number] == nil {
				open[r.number] = &tally{}
			}
			open[r.number].reads[r.part] = append(open[r.number].reads[r.part], r)
		}
		for ; w.has(open[unchecked], setPart, labelPart); unchecked++ {
			if err := w.check(ctx, unchecked, open[unchecked]); err != nil {
				return err
			}
			onChecked(unchecked)
		}
		for ; w.has(open[unscored], latePart, statusPart); unscored++ {
			w.score(open[unscored])
			delete(open, unscored)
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
