package feed

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers that remote write 2.0 does not share with 1.0.
const (
	request2Symbol   = 4
	request2Series   = 5
	series2LabelRefs = 1
	series2Histogram = 3
	series2Exemplar  = 4
)

// A reference takes a byte or two, so these bound the memory and the work that a small write can ask for.
const (
	maxSymbols   = 1 << 19
	maxLabelSize = 4096
)

// A series2 is a timeSeries whose labels refer to a request's symbols.
type series2 struct {
	timeSeries
	symbols [][]byte
	refs    int // read so far: a name's, then its value's
}

// parseRemoteWrite2 takes nothing from a message whose symbols cannot all be read.
func parseRemoteWrite2(body []byte, b *batch) (count written) {
	malformed := func(err error) {
		b.drop(Malformed, 1, func() string { return "not a remote write 2.0 message: " + err.Error() })
	}
	series := series2{symbols: b.symbols[:0]}
	err := walk(body, series.readSymbol)
	if b.symbols = series.symbols; err != nil {
		malformed(err)
		return count
	}
	_ = walk(body, func(f protoField) error { // The first walk would have met any error.
		if !f.is(request2Series, protowire.BytesType) {
			return nil
		}
		err := series.read(f.bytes)
		if err == nil {
			err = b.charge(1, series.labels.cost())
		}
		if err != nil {
			malformed(err)
			return nil
		}
		series.emit(b.enter(series.labels.fingerprint(), series.labels), b, &count)
		return nil
	})
	return count
}

func (t *series2) readSymbol(f protoField) error {
	switch {
	case f.is(requestSeries, protowire.BytesType):
		return errors.New("it has the series of 1.0")
	case !f.is(request2Symbol, protowire.BytesType):
	case len(t.symbols) == maxSymbols:
		return fmt.Errorf("more than %d symbols: send smaller batches", maxSymbols)
	default:
		t.symbols = append(t.symbols, f.bytes)
	}
	return nil
}

func (t *series2) read(message []byte) error {
	t.reset()
	t.refs = 0
	if err := walk(message, t.readField); err != nil {
		return err
	}
	if t.refs%2 == 1 {
		return errors.New("a label has no value")
	}
	return nil
}

func (t *series2) readField(f protoField) error {
	switch {
	case f.is(series2LabelRefs, protowire.VarintType):
		return t.addRef(f.number)
	case f.is(series2LabelRefs, protowire.BytesType):
		return t.addPackedRefs(f.bytes)
	case f.is(seriesSample, protowire.BytesType):
		return t.addReading(f.bytes)
	case f.is(series2Histogram, protowire.BytesType):
		t.histograms++
	case f.is(series2Exemplar, protowire.BytesType):
		t.exemplars++
	}
	return nil
}

func (t *series2) addPackedRefs(packed []byte) error {
	for len(packed) > 0 {
		ref, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := t.addRef(ref); err != nil {
			return err
		}
		packed = packed[n:]
	}
	return nil
}

func (t *series2) addRef(ref uint64) error {
	switch {
	case ref >= uint64(len(t.symbols)):
		return fmt.Errorf("a label refers to symbol %d of %d", ref, len(t.symbols))
	case len(t.symbols[ref]) > maxLabelSize:
		return fmt.Errorf("a label is over %d bytes", maxLabelSize)
	case t.refs == 2*maxLabels:
		return errTooManyLabels
	case t.refs%2 == 0:
		t.labels = append(t.labels, label{name: t.symbols[ref]})
	default:
		t.labels[len(t.labels)-1].value = t.symbols[ref]
	}
	t.refs++
	return nil
}
