package feed

import (
	"encoding/binary"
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

// A protoField is one field of a message: bytes if it is length-delimited, else a number.
type protoField struct {
	id     protowire.Number
	kind   protowire.Type
	bytes  []byte
	number uint64
}

func (f *protoField) is(id protowire.Number, kind protowire.Type) bool {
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

// cutField is a short cut through a repeated field, whose number is under 16. It returns nil unless the message begins with one of under 16 KiB.
func cutField(message []byte, id protowire.Number) (field, rest []byte) {
	if len(message) < 3 || message[0] != byte(id)<<3|byte(protowire.BytesType) {
		return nil, nil
	}
	start, size := 2, int(message[1])
	if size >= 0x80 {
		start, size = 3, size-0x80+int(message[2])<<7
	}
	if size >= 1<<14 || start+size > len(message) {
		return nil, nil
	}
	return message[start : start+size], message[start+size:]
}

// A timeSeries is read whole before any of it is used, so that a malformed one yields nothing.
type timeSeries struct {
	labels   labels
	readings []reading
	// Native histograms and exemplars are not tested.
	histograms, exemplars int
	// Most series have the time of the one before. stamp has its field's bytes, and a top bit.
	stamp uint64
	time  time.Time
}

func (t *timeSeries) reset() {
	t.labels = t.labels[:0]
	t.readings = t.readings[:0]
	t.histograms, t.exemplars = 0, 0
}

// written counts the parts of a write that were well formed: the samples that name a line, and all else.
type written struct{ samples, unwritten int }

type reading struct {
	millis int64
	value  float64
}

func parseRemoteWrite(body []byte, b *batch) (count written) {
	malformed := func(err error) {
		b.drop(Malformed, 1, func() string { return "not a remote write 1.0 message: " + err.Error() })
	}
	var series timeSeries
	take := func(message []byte) {
		if series.addKnown(message, b) {
			count.samples++
		} else if s, err := series.identify(message, b); err != nil {
			malformed(err)
		} else {
			series.emit(s, b, &count)
		}
	}
	for message, rest := cutField(body, requestSeries); message != nil; message, rest = cutField(body, requestSeries) {
		take(message)
		body = rest
	}
	err := walk(body, func(f protoField) error {
		if f.is(request2Series, protowire.BytesType) {
			return errors.New("it has the series of 2.0, which its content type must name")
		}
		if f.is(requestSeries, protowire.BytesType) {
			take(f.bytes)
		}
		return nil
	})
	if err != nil {
		malformed(err)
	}
	return count
}

// identify reads a series. Senders put its labels first, and those need no reading if they have come before.
func (t *timeSeries) identify(message []byte, b *batch) (*Series, error) {
	const labelTag = seriesLabel<<3 | byte(protowire.BytesType)
	end := 0
	for end+1 < len(message) && message[end] == labelTag && message[end+1] < 0x80 {
		end = min(len(message), end+2+int(message[end+1]))
	}
	t.reset()
	if err := walk(message[end:], t.readField); err != nil {
		return nil, err
	}
	key, labelsFirst := hashOf(message[:end]), len(t.labels) == 0
	if labelsFirst {
		if s := b.find(key); s != nil {
			return s, nil
		}
	}
	if err := walk(message[:end], t.readField); err != nil {
		return nil, err
	}
	if !labelsFirst {
		key = t.labels.fingerprint()
	}
	return b.enter(key, t.labels), nil
}

// addKnown is a short cut for the usual series: labels that have come before, and one sample, with a value unless that is 0.
// It reads from the end, so the labels are only hashed. If it returns false, it has done nothing.
func (t *timeSeries) addKnown(message []byte, b *batch) (added bool) {
	const sampleTag, valueTag, timeTag = 0x12, 0x09, 0x10
	const headSize, valueSize, timeSize = 2, 9, 7 // The times from 1971 to 2109 have that size.
	if len(message) < headSize+valueSize+timeSize {
		return false
	}
	ending := (*[headSize + valueSize + timeSize]byte)(message[len(message)-headSize-valueSize-timeSize:])
	var value float64
	switch {
	case ending[0] == sampleTag && ending[1] == valueSize+timeSize && ending[headSize] == valueTag:
		message, value = message[:len(message)-len(ending)], math.Float64frombits(binary.LittleEndian.Uint64(ending[headSize+1:]))
	case ending[valueSize] == sampleTag && ending[valueSize+1] == timeSize:
		message = message[:len(message)-headSize-timeSize]
	default:
		return false
	}
	if stamp := binary.LittleEndian.Uint64(ending[len(ending)-8:])>>8 | 1<<63; stamp != t.stamp {
		field := ending[len(ending)-timeSize:]
		millis, n := protowire.ConsumeVarint(field[1:])
		if field[0] != timeTag || 1+n != timeSize {
			return false
		}
		t.stamp, t.time = stamp, time.UnixMilli(int64(millis))
	}
	s := b.find(hashOf(message))
	if s == nil || s.refusal != nil || math.IsNaN(value) {
		return false
	}
	b.add(s, t.time, value, "")
	return true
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

func (t *timeSeries) emit(s *Series, b *batch, count *written) {
	if s.refusal != nil && s.refusal.problem == Malformed {
		b.drop(Malformed, max(1, len(t.readings)), func() string { return s.refusal.why })
		return
	}
	count.unwritten += t.histograms + t.exemplars
	if s.refusal != nil && s.refusal.problem == Unnamed {
		count.unwritten += len(t.readings)
	} else {
		count.samples += len(t.readings)
	}
	if t.histograms > 0 {
		b.drop(Ignored, t.histograms, func() string { return fmt.Sprintf("%.80q is a native histogram", s.Metric) })
	}
	for _, r := range t.readings {
		if math.IsNaN(r.value) { // The stale marker is one of the NaNs.
			b.drop(Ignored, 1, func() string { return fmt.Sprintf("%.80q is stale or NaN", s.Metric) })
		} else {
			b.add(s, time.UnixMilli(r.millis), r.value, "")
		}
	}
}
