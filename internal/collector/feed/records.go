package feed

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Format is how the records of a stream are written.
type Format string

// The formats of records.
const (
	Influx   Format = "influx" // with times in nanoseconds
	OTLP     Format = "otlp"
	OTLPJSON Format = "otlp-json"
	Gnmic    Format = "gnmic" // its events, in JSON
)

// recordParsers make a function that reads one record, and returns an error if it could not read it to its end.
var recordParsers = map[Format]func(*batch) func(record []byte) error{
	Influx: func(b *batch) func([]byte) error {
		p := newInfluxParser(time.Nanosecond, b)
		return func(record []byte) error { p.parse(record); return nil }
	},
	OTLP: func(b *batch) func([]byte) error {
		return func(record []byte) error { _, err := parseOTLP(record, b); return err }
	},
	OTLPJSON: func(b *batch) func([]byte) error {
		return func(record []byte) error { _, err := parseOTLPJSON(record, b); return err }
	},
	Gnmic: func(b *batch) func([]byte) error { return (&gnmicParser{batch: b}).parse },
}

// Check returns an error if there is no such format.
func (f Format) Check() error {
	if recordParsers[f] == nil {
		known := fmt.Sprint(slices.Sorted(maps.Keys(recordParsers)))
		return fmt.Errorf("there is no format %.40q: use one of %s", f, strings.Trim(known, "[]"))
	}
	return nil
}

// A RecordReader passes the records of a stream to a sink, as if each were a write. It is not safe for concurrent use.
type RecordReader struct {
	batch batch
	parse func([]byte) error
}

// NewRecordReader needs a format that passes its Check.
func NewRecordReader(format Format, naming Naming, sink Sink) *RecordReader {
	r := &RecordReader{batch: batch{sink: sink, catalogue: catalogue{naming: naming}, salvager: newSalvager(naming)}}
	r.parse = recordParsers[format](&r.batch)
	return r
}

// Read takes a record, and may change its bytes. A sample with no time of its own gets the record's.
// The error describes a malformed part, though the rest is still taken. Samples may wait until Flush.
func (r *RecordReader) Read(record []byte, at time.Time) error {
	b := &r.batch
	b.undated, b.spent, b.sorted, b.garbled = at, 0, 0, nil
	if err := r.parse(record); err != nil {
		b.drop(Malformed, 1, err.Error)
		b.garbled = append(b.garbled, Garbled{Lines: b.salvager.lines(record)})
	}
	bad := b.dropped[Malformed]
	if bad.n == 0 {
		return nil
	}
	r.Flush()
	return fmt.Errorf("%d malformed; the first: %s", bad.n, bad.first)
}

// Garbled returns the parts of the last record that were too malformed to give any series.
func (r *RecordReader) Garbled() []Garbled { return r.batch.garbled }

// SetOffset gives an offset to the samples that are read from now on.
func (r *RecordReader) SetOffset(offset int64) { r.batch.offset = offset }

// Flush delivers the samples that wait.
func (r *RecordReader) Flush() {
	_, _ = r.batch.finish() // A stream has no sender to tell.
}
