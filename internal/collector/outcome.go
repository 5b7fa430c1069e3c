package collector

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// An outcome is what became of a sample.
type outcome int

const (
	taken outcome = iota
	delayed
	late
	stale
	early
	unassigned
	unnamed
	standby
	ambiguous
	malformed
	ignored
	excess
	overflow
	outcomeCount
)

// outcomes holds each outcome's label in the metrics, and its explanation in the log.
var outcomes = [outcomeCount]struct{ name, why string }{
	taken:      {"taken", ""},
	delayed:    {"delayed", "their window had closed, so they counted in the next: a lag that covers the feed's batching would put them in their own"},
	late:       {"late", "they are older than a minute and their polling interval, or than their max_age: check the feed's clock, precision and backlog"},
	stale:      {"stale", "they came from Kafka too old to speak of the present: check the producer's backlog, its clock, and that Influx times are in nanoseconds"},
	early:      {"early", "they are stamped minutes into the future: check the feed's clock and precision"},
	unassigned: {"unassigned", "their line is not one of this collector's: poll those that /lines or /targets lists"},
	unnamed:    {"unnamed", "no label says which line or metric they belong to: see --line-label and --metric-label"},
	standby:    {"standby", "a series with other labels already feeds their line and metric: theirs takes over if that stops, and is tested too if it is not just another poller's"},
	ambiguous:  {"ambiguous", "another poller feeds their line and metric, with other values: if that stops, the line is blind until it is back or accepted"},
	malformed:  {"malformed", "they could not be read"},
	ignored:    {"ignored", "they are not readings, or the config ignores their metric"},
	excess:     {"too_many_metrics", "the collector already tests as many metrics, or series of their line, as it will, so the line is blind: ignore those that do not matter in --config"},
	overflow:   {"overflow", "too many samples already wait for their windows to close"},
}

// harmless outcomes are explained once, and not as warnings.
func (o outcome) harmless() bool { return o == delayed || o == standby || o == ignored }

// explainEvery spaces out the log's lines about one outcome.
const explainEvery = time.Minute

// A tally counts samples by outcome.
type tally struct {
	mu          sync.Mutex
	total       [outcomeCount]uint64
	explained   [outcomeCount]uint64 // total, when last logged
	explainedAt [outcomeCount]time.Time
}

// add returns how many samples have had the outcome since it was last
// explained, if it is time to explain it again, and otherwise 0.
func (t *tally) add(o outcome, n uint64) (unexplained uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.total[o] += n
	if o == taken || t.explained[o] > 0 && (o.harmless() || time.Since(t.explainedAt[o]) < explainEvery) {
		return 0
	}
	unexplained = t.total[o] - t.explained[o]
	t.explained[o], t.explainedAt[o] = t.total[o], time.Now()
	return unexplained
}

func (t *tally) of(o outcome) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.total[o]
}

// account counts n samples, and now and then explains in the log what became of them.
func (c *Collector) account(o outcome, n uint64, example func() string) {
	count := c.tally.add(o, n)
	if count == 0 {
		return
	}
	level := slog.LevelWarn
	if o.harmless() {
		level = slog.LevelInfo
	}
	c.logger.Log(context.Background(), level, "samples not taken as sent",
		"outcome", outcomes[o].name, "count", count, "why", outcomes[o].why, "example", example())
}
