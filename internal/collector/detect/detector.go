// Package detect is the collector's test: it turns raw samples into one
// p-value for each line and window. It does no I/O and reads no clock.
//
// Healthy is stated, not learnt. A healthy line is outside its bound in at most
// 1% of its samples, and in brief bursts. The bound is a limit, or the line's
// baseline and a tolerance, which weigh_tolerance.go guesses if the config has none.
//
// # Stages
//
// A file's name begins with its stage. These are the ones to read first:
//
//   - series: which series a sample is of. series_intake.go finds it, in the index of series_index.go, and series_plain.go spares most samples that. The others follow labels that change.
//   - read: what it reads. read_state.go takes a state from a word or a label, and read_sentinel.go knows the values that are no readings.
//     read_buffer.go holds a sample until its window closes, and read_counter.go turns totals into rates. One that cannot be tested leaves a mark: see read_dropped.go.
//   - down: whether its line is down, and why. down.go follows that, and down_holes.go keeps the samples of that time from the test.
//   - weigh: the test of one series in one window, which weigh.go runs, and weigh_run.go for a whole metric. weigh_limit.go compares it with its limit, and weigh_departure.go with its baseline.
//     weigh_count.go weighs how many samples are outside a bound, weigh_size.go how far, and weigh_rate.go and weigh_lasting.go errors that are too few for either.
//   - learn: what a healthy window teaches. learn_baseline.go follows a level, and learn_drift.go keeps it from following a decay. learn_cycle.go tells that from a daily cycle.
//     learn_common.go pools a metric's noise, which only ever loosens the law. learn_recovery.go follows a fault to its end, and has the rules for changing a baseline.
//   - doze: a calm series skips the last two stages in most windows. doze_band.go draws the band within which it may, and doze.go follows it meanwhile.
//   - verdict: verdict.go joins a line's series, and verdict_reason.go says why one is blind.
//     verdict_forecast.go runs a window, ahead of its close for the lines that verdict_complete.go picks, and verdict_rest.go spares the lines that had no sample.
//   - store: store_table.go keeps the series small, and store_save.go saves them.
//
// A line's p-value is the smallest of all its tests', multiplied by the number of tests.
// Nothing is learnt from an excursion that alerts, so faults do not become noise.
//
// # The stated law
//
// A healthy sample is bad with a chance of at most allowed after a good one, and allowed + exp(-t / burst) at a time t
// after a bad one. Probes under a second apart count as one. Bursts of loss that end together on many lines are an
// outage, and loosen nothing.
//
// # Finer thresholds
//
// docs/reference/detection.md has the rules as an operator meets them. It leaves out these:
//
//   - An alert for partial loss ends after four of the usual gaps between losses. The line is healthy after about 20.
//   - After two outages within 5 minutes, or three that are each within about 200 polls, a line is blind for 2 to 10 of the gaps between them.
//   - Where a rise is bad, traffic that is back higher after a fall is healthy, by up to a sixth for every 10 minutes of the fall, and at most twice as high.
//   - After an improvement, a return to the old level is healthy until the new one has lasted as long, or a day.
//   - If many lines keep alerting on a metric with no tolerance, they are blind instead, unless one stays away eight
//     times as long as ever before. The log says what to configure.
//   - Where households' sessions are usual, a line shows only a fall to zero until it has had 360 polls or four hours.
//   - A probe, link or delay that no line has had for a day is no longer awaited.
//   - A sample that comes after newer ones can raise an alert, but not end one.
package detect

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

const (
	// WarmUp is how many windows with samples a metric of a line needs before its baseline is tested.
	WarmUp = 20
	// MaxMetrics is how many metrics are tested besides those that a profile or the config names. One that is no longer sent does not count.
	MaxMetrics = 256
	// mostMetrics bounds them all, since a declared name may have any words before it.
	mostMetrics = 4096
	// mostUntested bounds the names of the others that are kept for Explain.
	mostUntested = 1000
)

// MetricID stands for a metric's name in one Detector.
type MetricID int

// A Detector tests a set of lines. It is not safe for concurrent use.
type Detector struct {
	config   Config
	lines    []string
	metrics  []*metric
	ids      map[string]MetricID
	ofLabels map[string]int // see NoteLabels
	meanings map[spelling]*profile.Meaning
	untested map[string]bool
	places   places
	buffer   buffer
	scratch  scratch

	index         []lineIndex      // by line
	connected     map[string]bool  // the lines that a poller is known to probe at a port
	total         int              // series
	generation    int32            // grows whenever a stream's series may have changed; never 0
	identity      *stream.Identity // the last that share made
	claims        map[ref]*claim
	labelMeanings map[string]*profile.Meaning // by a label's name; nil unless it is a state

	marks       map[string][]mark // by line: see read_dropped.go
	watchStates func(*StateChange)
	watchGauges func(int64, DirectedGauge, iter.Seq[GaugeReading])
	acceptedAt  map[string]time.Time // by line: see SetAcceptances

	paces map[string]paces // by line: see NotePace
	// relabelled has each series' key before and after a change of config.
	relabelled map[[2]anchor.Key]bool

	downtimes      []*downtime                 // by line, as far as any has one: see down.go
	histories      map[string][]stream.History // by line: see series_polled.go
	lastEvidence   evidenceCache
	skippedLife    map[string]int64 // by line: see read_skipped.go
	watchDowntimes func(line string, record []byte)

	verdicts verdicts
	forecast forecast
	sealed   int64 // the window that is closed and not yet learnt from, or unopened
	settled  int64 // see Settle
	wakeful  bool  // no series dozes, so that a test can see what that changes
}

// New returns a Detector with no lines. Window number n starts n windows after the Unix epoch.
func New(config Config, window time.Duration) *Detector {
	return &Detector{config: config, ids: map[string]MetricID{}, ofLabels: map[string]int{}, untested: map[string]bool{}, marks: map[string][]mark{}, labelMeanings: map[string]*profile.Meaning{}, relabelled: map[[2]anchor.Key]bool{}, generation: 1, identity: unlabelled, sealed: unopened, settled: unopened, buffer: newBuffer(window)}
}

// Lines returns the lines' names by position. The caller must not change them.
func (d *Detector) Lines() []string { return d.lines }

// Size returns how many series there are.
func (d *Detector) Size() int { return d.total }

// SetLines replaces the lines. Those that stay keep their baselines and waiting samples.
func (d *Detector) SetLines(names []string) {
	d.beforeChange()
	position := make(map[string]int, len(names))
	for i, name := range names {
		position[name] = i
	}
	moved := make([]int, len(d.lines))
	for i, name := range d.lines {
		to, stays := position[name]
		if !stays {
			to = -1
			d.clearShelves(name)
			delete(d.skippedLife, name)
			delete(d.histories, name)
			delete(d.marks, name)
		}
		moved[i] = to
	}
	d.lines = slices.Clone(names)
	d.verdicts.moveLines(moved, len(names))
	d.moveDowntimes(moved)
	d.regroup(func(_ *metric, _ *series, o *binding) int { return moved[o.Line] })
}

// AddLine appends a line and returns its position.
func (d *Detector) AddLine(name string) int {
	d.lines, d.index = append(d.lines, name), append(d.index, lineIndex{})
	return len(d.lines) - 1
}

// Metric returns a metric's id, registering it if it is new. It returns false
// for a metric that the config ignores, and for one beyond MaxMetrics.
func (d *Detector) Metric(name string) (MetricID, bool) {
	if id, ok := d.ids[name]; ok {
		return id, !d.metrics[id].config.Ignore
	}
	config := d.meaning(name)
	if config.Ignore || config.Key != name && config.Profile == "" && d.places.full() || len(d.metrics) >= mostMetrics {
		if len(d.untested) < mostUntested && len(name) <= 200 {
			d.untested[strings.Clone(name)] = true
		}
		return 0, false
	}
	return d.register(d.newMetric(strings.Clone(name))), true
}

// register adds a metric, or replaces the one of its name.
func (d *Detector) register(m *metric) MetricID {
	id, known := d.ids[m.name]
	if known {
		d.metrics[id] = m
		return id
	}
	id = MetricID(len(d.metrics))
	d.metrics, d.ids[m.name] = append(d.metrics, m), id
	if !m.named {
		d.places.taken, d.places.kept = d.places.taken+1, d.places.kept+1
	}
	return id
}

// Ignores reports whether the config ignores a metric.
func (d *Detector) Ignores(name string) bool {
	name, _ = d.cutSelector(name)
	return d.meaning(name).Ignore
}

// HoldsState reports whether a metric is tested, and sent only when it changes.
func (d *Detector) HoldsState(name string) bool {
	config := d.meaning(name)
	return config.OnChange && !config.Ignore
}

// Observe takes one sample that has no labels, in any order. Of two with the same line, metric and time, one counts: see inTimeOrder.
func (d *Detector) Observe(line int, metric MetricID, t time.Time, v float64) Outcome {
	if uint(line) >= uint(len(d.lines)) || uint(metric) >= uint(len(d.metrics)) || !valid(v) {
		return Invalid
	}
	v, counts := d.metrics[metric].reading(v)
	if !counts {
		return Ignored
	}
	d.noteScale(metric, v)
	slot := uint32(d.first(line, metric).slot)
	at, refusal := nanoseconds(t)
	if refusal != Taken {
		return refusal
	}
	result := d.buffer.add(slot, metric, at, v)
	if m := d.metrics[metric]; result <= Delayed && m.mayWorkAtZero() && at >= m.bindings[slot].Source.Newest.Time { // See read_zero_light.go.
		m.bindings[slot].Source.Newest = stream.Sample{Time: at, Value: v}
	}
	if d.metrics[metric].total >= 0 && result <= Delayed {
		d.noteTotal(ref{int32(metric), int32(slot)}, stream.Sample{Time: at, Value: v})
	}
	return result
}

// first returns a line's first series of a metric, and makes it if need be.
func (d *Detector) first(line int, metric MetricID) ref {
	for _, r := range d.index[line].refs {
		if r.metric == int32(metric) {
			return r
		}
	}
	return d.addSeries(line, metric, binding{Claimed: true})
}

func (d *Detector) moment(b *batch) *moment {
	at := moment{window: b.window, start: b.start, origin: b.origin, length: d.buffer.length, shift: d.buffer.shift, acceptAfter: d.config.AcceptAfter}
	at.turnWindows = max(min(dozeWindows, int64(longestDoze)/at.length), 1)
	return &at
}

// beforeChange finishes what depends on the lines and baselines as they are.
func (d *Detector) beforeChange() {
	d.Learn()
	d.forecast.batch, d.settled, d.verdicts.basis = nil, unopened, basis{}
}

// Clone returns a Detector with the same lines, metric ids and baselines, and no waiting samples.
func (d *Detector) Clone() *Detector {
	d.Learn()
	clone := New(d.config, time.Duration(d.buffer.length))
	clone.buffer.behind, clone.ofLabels = d.buffer.behind, maps.Clone(d.ofLabels)
	clone.lines, clone.places, clone.buffer.closed = slices.Clip(d.lines), d.places, d.buffer.closed
	for id, m := range d.metrics {
		twin := new(*m)
		twin.series, twin.bindings = m.series.clone(), slices.Clone(m.bindings)
		for slot, o := range m.bindings {
			if o.Rare != nil {
				twin.bindings[slot].Rare = new(*o.Rare)
			}
		}
		clone.metrics = append(clone.metrics, twin)
		clone.ids[m.name] = MetricID(id)
	}
	clone.reindex()
	for line, o := range d.downtimes {
		if o != nil {
			clone.editDowntime(line).copyFrom(o)
		}
	}
	return clone
}
