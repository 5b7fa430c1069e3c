// Package feed turns what pollers push or stream, in Influx line protocol, Prometheus
// remote write, OTLP or gnmic's events, into samples of a line's metric.
//
// Each format has its bounds:
//
//   - An Influx point may have 4,096 fields. Its tags, counted once for each field, may come to 16 MiB, and those of a write to 1 GiB.
//   - An OTLP point may have 256 labels, nested 16 deep. JSON may have a million objects and commas.
//     What is not taken is counted in a partial success.
//   - Remote write 2.0 gets 400 for histograms, exemplars, and samples of lines that the collector does not test.
package feed

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A Sample is one reading.
type Sample struct {
	*Series
	// Time is by the sender's clock, and zero if the sender gave none.
	Time  time.Time
	Value float64
	// Word is the start of a field that holds text, which may be a state. Value is then 0.
	Word      string
	Freshness stream.Freshness
	// Offset is that of its record, in a stream.
	Offset int64
	// Follows is set for the last state that is read back of a series, if an earlier record has a later time. It is that time, in Unix nanoseconds.
	// A bygone sample may stand for a whole spell of its series. Follows is then the time of the first.
	Follows int64
}

// Spoilt reports whether the sample stands for one of a malformed point. It has no value, and no time of its own.
func (s *Sample) Spoilt() bool { return math.IsNaN(s.Value) }

// A Receipt counts the samples of a write that a sink did not keep.
type Receipt struct {
	// Unwanted samples are of series that it does not test.
	Unwanted int
	// Lost samples were wanted, and could not be used. Why describes the first.
	Lost int
	Why  string
	// Keep, if set, saves what the sender will not send again. The write is confirmed only if it succeeds.
	Keep func() error
	// Synced, if set, waits until the other samples are on the disk. After ErrSlowDisk they may yet get there, and it can be called again.
	Synced func() error
	// Newest is the latest time among a few of them, by the sender's clock.
	Newest time.Time
	// Missed says that some of them came after their window had closed.
	Missed bool
	// LastWindow is the last in which any of them counts. Reported is set with Synced, and says whether a window's report has been sent.
	LastWindow int64
	Reported   func(window int64) bool
	// Dated is the time that the sink gave to samples with none. A write that is sent again begins with it, so they count once.
	Dated time.Time
	// Again says that a change of state was refused only for a time that may yet prove right, and found no room to wait.
	Again bool
}

// ErrSlowDisk says that a write was not saved in the time for which its sender can be kept waiting.
var ErrSlowDisk = errors.New("the disk is too slow")

// A Problem is why part of a write yielded no sample.
type Problem int

// The problems that a source can see.
const (
	Malformed Problem = iota // not the protocol's syntax
	Unnamed                  // no label names the line, or none the metric
	Ignored                  // no reading of a line: a stale marker, a poller's bookkeeping
	Stale                    // too old to speak of the present, in a stream that is behind
	Overflow                 // the parser had no room for what it knew of a series
)

// A Sink receives what the parsers find. It must be safe for concurrent use.
type Sink interface {
	// Ready reports whether samples can be taken. A write is confirmed only if that holds
	// both before and after it. Otherwise its sender is told to retry.
	Ready() bool
	// Take consumes samples, and adds to the receipt those that it does not keep.
	// local says that the sender runs on this machine, and so shares its clock.
	Take(samples []Sample, local bool, receipt *Receipt)
	// Drop accounts for n samples that were passed over. detail describes the first.
	Drop(problem Problem, n int, detail string)
}

// A Large sink takes more series than a collector has.
type Large interface {
	// MostSeries is how many the parsers must be able to remember.
	MostSeries() int
}

// A Watcher is a sink that wants to know when a write has more samples to give it.
type Watcher interface {
	// Parsing is called once a write's body is whole, and done once its last sample has been taken.
	Parsing() (done func())
}

// Labels that every Influx point has, besides its tags.
const (
	// NameLabel is a Prometheus series' name. For an Influx field it is
	// measurement_field, or the measurement alone if the field is called value.
	NameLabel        = "__name__"
	MeasurementLabel = "_measurement"
	FieldLabel       = "_field"
)

// Naming says which labels, or tags, name a sample's line and metric.
type Naming struct {
	// Line's labels must all be present. Their values are joined with "/".
	Line []string
	// Metric's labels are joined with "_", leaving out those that are absent.
	Metric []string
}

// DefaultNaming takes the line from the label "line", and the metric from the series' name.
func DefaultNaming() Naming {
	return Naming{Line: []string{"line"}, Metric: []string{NameLabel}}
}

type label struct{ name, value []byte }

type labels []label

func (ls labels) get(name string) []byte {
	for _, l := range ls {
		if string(l.name) == name {
			return l.value
		}
	}
	return nil
}

// fingerprint does not depend on the labels' order, which Influx leaves free.
func (ls labels) fingerprint() uint64 {
	var sum uint64
	for _, l := range ls {
		sum += (hashOf(l.name) | 1) * hashOf(l.value)
	}
	return sum
}

// join returns the values of the named labels, and how many there were.
func (ls labels) join(names []string, separator byte) (dst []byte, found int) {
	for _, name := range names {
		value := ls.get(name)
		if len(value) == 0 {
			continue
		}
		if found++; found > 1 {
			dst = append(dst, separator)
		}
		dst = append(dst, value...)
	}
	return dst, found
}

// afterName returns how many bytes the named labels add after the last that is the series' own name.
func (ls labels) afterName(names []string) (bytes int32) {
	for _, name := range slices.Backward(names) {
		switch value := ls.get(name); {
		case len(value) == 0:
		case name == NameLabel || name == MeasurementLabel || name == FieldLabel:
			return bytes
		default:
			bytes += int32(1 + len(value))
		}
	}
	return 0
}

// maxLabels bounds the work that one series can ask for.
const maxLabels = 256

var errTooManyLabels = fmt.Errorf("more than %d labels or tags", maxLabels)
