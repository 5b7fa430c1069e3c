package feed

import (
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of remote write 1.0. The messages are walked in place, since
// generated code would allocate for every label of every sample.
const (
	requestSeries   = 1
	seriesLabel     = 1
	seriesSample    = 2
	seriesExemplar  = 3
	seriesHistogram = 4
	labelName       = 1
	labelValue      = 2
	sampleValue     = 1
	sampleTimestamp = 2
)

// bookkeeping holds the series that Prometheus adds to every target. They
// carry the line's label but describe the poller, whose failure makes a line
// blind and not faulty.
var bookkeeping = map[string]bool{
	"up": true, "scrape_duration_seconds": true, "scrape_samples_scraped": true,
	"scrape_samples_post_metric_relabeling": true, "scrape_series_added": true,
	"scrape_timeout_seconds": true, "scrape_sample_limit": true, "scrape_body_size_bytes": true,
	"ALERTS": true, "ALERTS_FOR_STATE": true,
}

// A protoField is one field of a message: bytes if it is length-delimited, else a number.
type protoField struct {
	id     protowire.Number
	kind   protowire.Type
	bytes  []byte
	number uint64
}

func (f protoField) is(id protowire.Number, kind protowire.Type) bool {
	return f.id == id && f.kind == kind
}

// walk visits a message's fields in order, until the first error.
func walk(message []byte, visit func(protoField) error) error {
	for len(message) > 0 {
		id, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return protowire.ParseError(n)
		}
		message = message[n:]
		f := protoField{id: id, kind: kind}
		switch kind {
		case protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(message)
		case protowire.VarintType:
			f.number, n = protowire.ConsumeVarint(message)
		case protowire.Fixed64Type:
			f.number, n = protowire.ConsumeFixed64(message)
		default:
			n = protowire.ConsumeFieldValue(id, kind, message)
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		message = message[n:]
		if err := visit(f); err != nil {
			return err
		}
	}
	return nil
}

// A timeSeries is read whole before any of it is used, so that a malformed one yields nothing.
type timeSeries struct {
	labels   labels
	readings []reading
	// Native histograms and exemplars are not tested.
	histograms, exemplars int
}

func (t *timeSeries) reset() { *t = timeSeries{labels: t.labels[:0], readings: t.readings[:0]} }

// written counts what a write was not refused, which its sender must be told.
type written struct{ samples, histograms, exemplars int }

func (w *written) add(t *timeSeries) {
	*w = written{w.samples + len(t.readings), w.histograms + t.histograms, w.exemplars + t.exemplars}
}

type reading struct {
	millis int64
	value  float64
}

func parseRemoteWrite(body []byte, b *batch) (count written) {
	malformed := func(err error) {
		b.drop(Malformed, 1, func() string { return "not a remote write 1.0 message: " + err.Error() })
	}
	var series timeSeries
	err := walk(body, func(f protoField) error {
		if f.is(request2Series, protowire.BytesType) {
			return errors.New("it has the series of 2.0, which its content type must name")
		}
		if !f.is(requestSeries, protowire.BytesType) {
			return nil
		}
		series.reset()
		if err := walk(f.bytes, series.readField); err != nil {
			malformed(err)
		} else {
			series.emit(b)
			count.add(&series)
		}
		return nil
	})
	if err != nil {
		malformed(err)
	}
	return count
}

func (t *timeSeries) readField(f protoField) error {
	switch {
	case f.is(seriesLabel, protowire.BytesType):
		if len(t.labels) == maxLabels {
			return errTooManyLabels
		}
		t.labels = append(t.labels, label{})
		return walk(f.bytes, t.labels[len(t.labels)-1].readField)
	case f.is(seriesSample, protowire.BytesType):
		return t.addReading(f.bytes)
	case f.is(seriesHistogram, protowire.BytesType):
		t.histograms++
	case f.is(seriesExemplar, protowire.BytesType):
		t.exemplars++
	}
	return nil
}

func (t *timeSeries) addReading(message []byte) error {
	t.readings = append(t.readings, reading{})
	return walk(message, t.readings[len(t.readings)-1].readField)
}

func (l *label) readField(f protoField) error {
	switch {
	case f.is(labelName, protowire.BytesType):
		l.name = f.bytes
	case f.is(labelValue, protowire.BytesType):
		l.value = f.bytes
	}
	return nil
}

func (r *reading) readField(f protoField) error {
	switch {
	case f.is(sampleValue, protowire.Fixed64Type):
		r.value = math.Float64frombits(f.number)
	case f.is(sampleTimestamp, protowire.VarintType):
		r.millis = int64(f.number)
	}
	return nil
}

func (t *timeSeries) emit(b *batch) {
	name := t.labels.get(NameLabel)
	if t.histograms > 0 {
		b.drop(Ignored, t.histograms, func() string { return fmt.Sprintf("%.80q is a native histogram", name) })
	}
	if len(t.readings) == 0 {
		return
	}
	if bookkeeping[string(name)] {
		b.drop(Ignored, len(t.readings), func() string { return fmt.Sprintf("%q describes the poller", name) })
		return
	}
	b.recycle()
	s, ok := b.series(t.labels, len(t.readings))
	if !ok {
		return
	}
	for _, r := range t.readings {
		if math.IsNaN(r.value) { // The stale marker is one of the NaNs.
			b.drop(Ignored, 1, func() string { return fmt.Sprintf("%.80q is stale or NaN", name) })
			continue
		}
		s.Time, s.Value = time.UnixMilli(r.millis), r.value
		b.add(s)
	}
}
