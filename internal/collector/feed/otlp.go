package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"time"

	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of OTLP. A request holds resources, which hold scopes, then metrics, then points.
// It is walked in place, since generated code would allocate a hundred bytes for an empty point of two.
const (
	requestResources   = 1
	groupHeader        = 1 // the resource or the scope itself
	groupMembers       = 2 // its scopes or its metrics
	resourceAttributes = 1
	scopeName          = 1
	scopeAttributes    = 3

	metricName        = 1
	metricGauge       = 5
	metricSum         = 7
	metricHistogram   = 9
	metricExponential = 10
	metricSummary     = 11
	dataPoints        = 1
	sumTemporality    = 2
	sumMonotonic      = 3

	pointStart      = 2
	pointTime       = 3
	pointDouble     = 4
	pointInteger    = 6
	pointAttributes = 7
	pointFlags      = 8
)

var nameLabel, scopeLabel = []byte(NameLabel), []byte("otel.scope.name")

// An otlpParser reads one write.
type otlpParser struct {
	*batch
	arrived  time.Time
	rejected tally
	// attributesInJSON says that a transcoder wrote the points.
	attributesInJSON bool

	// These are of the resource, scope, metric and point being read, in that order.
	labels labels
	unique labels // room for the same, less those that are overridden
}

// An otlpMetric is what the points of a metric share.
type otlpMetric struct {
	key         uint64 // of its resource, scope and name
	name        []byte
	kind        protowire.Number
	temporality metricspb.AggregationTemporality
	monotonic   bool
}

// An otlpPoint has its times in Unix nanoseconds, or 0 if the sender gave none.
type otlpPoint struct {
	key        uint64
	start, end int64
	value      float64 // NaN if it has none
	flags      uint64
}

// parseOTLP returns the points of which the sender must be told, and an error if it could not read all of some resource.
// The other resources are still taken, since a pipeline joins those of many senders.
func parseOTLP(body []byte, b *batch) (rejected tally, err error) {
	return (&otlpParser{batch: b}).parse(body)
}

func (p *otlpParser) parse(body []byte) (rejected tally, err error) {
	p.arrived = time.Now()
	broken := each(body, requestResources, func(resource []byte) error {
		err = cmp.Or(err, p.resource(resource))
		return nil
	})
	if err = cmp.Or(err, broken); err != nil {
		err = fmt.Errorf("reading OTLP metrics: %w", err)
	}
	return p.rejected, err
}

// each visits the length-delimited fields that have some number.
func each(message []byte, id protowire.Number, visit func([]byte) error) error {
	for field, rest := cutField(message, id); field != nil; field, rest = cutField(message, id) {
		if err := visit(field); err != nil {
			return err
		}
		message = rest
	}
	return walk(message, func(f protoField) error {
		if f.is(id, protowire.BytesType) {
			return visit(f.bytes)
		}
		return nil
	})
}

// extend adds some text to a series' key.
func extend(key uint64, text []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return bits.RotateLeft64(key*odd, 31) + hashOf(text)
}

func (p *otlpParser) resource(message []byte) error {
	p.labels = p.labels[:0]
	return p.group(message, 0, p.scope, func(f protoField) error {
		if f.is(resourceAttributes, protowire.BytesType) {
			return p.addAttribute(f.bytes)
		}
		return nil
	})
}

// scope leaves out the scope's version, which changes with an upgrade.
func (p *otlpParser) scope(message []byte, key uint64) error {
	return p.group(message, key, p.metric, func(f protoField) error {
		switch {
		case f.is(scopeName, protowire.BytesType):
			return p.addLabel(label{scopeLabel, f.bytes})
		case f.is(scopeAttributes, protowire.BytesType):
			return p.addAttribute(f.bytes)
		}
		return nil
	})
}

// group reads a resource or a scope. Its header may come after its members.
func (p *otlpParser) group(message []byte, key uint64, member func([]byte, uint64) error, headerField func(protoField) error) error {
	err := each(message, groupHeader, func(header []byte) error {
		key = extend(key, header)
		return walk(header, headerField)
	})
	if err != nil {
		return err
	}
	key, shared := extend(key, nil), len(p.labels)
	return each(message, groupMembers, func(message []byte) error {
		p.labels = p.labels[:shared]
		return member(message, key)
	})
}

func (p *otlpParser) metric(message []byte, key uint64) error {
	var m otlpMetric
	var data []byte
	err := walk(message, func(f protoField) error {
		switch f.id {
		case metricName:
			m.name = f.bytes
		case metricGauge, metricSum, metricHistogram, metricExponential, metricSummary:
			m.kind, data = f.id, f.bytes
		}
		return nil
	})
	if err == nil && m.kind == metricSum {
		err = walk(data, m.readSumField)
	}
	if err != nil {
		return err
	}
	// Guesses go by underscores, and a metric keeps its baselines if it came by another protocol before.
	name := bytes.ReplaceAll(m.name, []byte("."), []byte("_"))
	m.key, p.labels = extend(key, name), append(p.labels, label{nameLabel, name})
	return each(data, dataPoints, func(point []byte) error { return p.point(point, &m) })
}

func (m *otlpMetric) readSumField(f protoField) error {
	switch {
	case f.is(sumTemporality, protowire.VarintType):
		m.temporality = metricspb.AggregationTemporality(f.number)
	case f.is(sumMonotonic, protowire.VarintType):
		m.monotonic = f.number != 0
	}
	return nil
}

// read has a short cut for the usual fields: times, a value and short attributes.
func (pt *otlpPoint) read(message []byte) error {
	const attributeTag, kindMask = pointAttributes<<3 | byte(protowire.BytesType), 0x87 // The top bit is that of a longer tag.
	for len(message) > 8 {
		switch tag, size := message[0], int(message[1]); {
		case tag&kindMask == byte(protowire.Fixed64Type) && tag>>3 > 0:
			pt.setNumber(protowire.Number(tag>>3), binary.LittleEndian.Uint64(message[1:]))
			message = message[9:]
		case tag == attributeTag && size < 0x80 && 2+size <= len(message):
			pt.key, message = extend(pt.key, message[2:2+size]), message[2+size:]
		default:
			return walk(message, pt.readField)
		}
	}
	return walk(message, pt.readField)
}

func (pt *otlpPoint) readField(f protoField) error {
	switch {
	case f.is(pointAttributes, protowire.BytesType):
		pt.key = extend(pt.key, f.bytes)
	case f.kind == protowire.Fixed64Type:
		pt.setNumber(f.id, f.number)
	case f.is(pointFlags, protowire.VarintType):
		pt.flags = f.number
	}
	return nil
}

func (pt *otlpPoint) setNumber(id protowire.Number, n uint64) {
	switch id {
	case pointStart:
		pt.start = int64(min(n, math.MaxInt64))
	case pointTime:
		pt.end = int64(min(n, math.MaxInt64))
	case pointDouble:
		pt.value = math.Float64frombits(n)
	case pointInteger:
		pt.value = float64(int64(n))
	}
}

func (p *otlpParser) point(message []byte, m *otlpMetric) error {
	if m.kind != metricGauge && m.kind != metricSum {
		p.reject(Ignored, m, "histograms and summaries are not tested")
		return nil
	}
	pt := otlpPoint{key: m.key, value: math.NaN()}
	if err := pt.read(message); err != nil {
		return err
	}
	s, err := p.series(message, pt.key)
	switch {
	case err != nil && errors.Is(err, errTooManyLabels):
		p.reject(Malformed, m, err.Error())
	case err != nil:
		return err
	case pt.flags&uint64(metricspb.DataPointFlags_DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK) != 0 || math.IsNaN(pt.value):
		p.drop(Ignored, 1, func() string { return fmt.Sprintf("%.80q has no recorded value", m.name) })
	case s.refusal != nil:
		if p.add(s, time.Time{}, 0, ""); s.refusal.problem != Ignored {
			p.rejected.add(1, func() string { return s.refusal.why })
		}
	case m.temporality == metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_DELTA:
		p.delta(s, m, pt)
	case m.kind == metricSum && m.temporality != metricspb.AggregationTemporality_AGGREGATION_TEMPORALITY_CUMULATIVE:
		p.reject(Malformed, m, "a sum must be delta or cumulative")
	case pt.end == 0:
		p.add(s, time.Time{}, pt.value, "")
	default:
		p.add(s, time.Unix(0, pt.end), pt.value, "")
	}
	return nil
}

// reject drops a point, and counts it for the partial success.
func (p *otlpParser) reject(problem Problem, m *otlpMetric, why string) {
	describe := func() string { return fmt.Sprintf("%.80q: %s", m.name, why) }
	p.drop(problem, 1, describe)
	p.rejected.add(1, describe)
}
