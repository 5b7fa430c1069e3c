package feed

import (
	"bytes"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// precisions holds the timestamp units of both versions of Influx's API.
var precisions = map[string]time.Duration{
	"": time.Nanosecond, "n": time.Nanosecond, "ns": time.Nanosecond,
	"u": time.Microsecond, "us": time.Microsecond,
	"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
}

// Where a point keeps the labels that are not tags.
const (
	nameIndex = iota
	measurementIndex
	fieldIndex
)

// A point is one entry of line protocol. It is read whole before any of it is
// used, so that a malformed entry yields nothing.
type point struct {
	labels labels
	fields []field
	time   time.Time
	text   []byte // backs labels and fields, since the decoder reuses its buffer
}

type field struct {
	key     []byte
	value   float64
	numeric bool
}

func parseInflux(body []byte, unit time.Duration, b *batch) {
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	maskStrayBytes(body)
	decoder := lineprotocol.NewDecoderWithBytes(body)
	p := point{labels: labels{
		nameIndex:        {name: []byte(NameLabel)},
		measurementIndex: {name: []byte(MeasurementLabel)},
		fieldIndex:       {name: []byte(FieldLabel)},
	}}
	for decoder.Next() {
		if err := p.read(decoder, unit); err != nil {
			b.drop(Malformed, 1, func() string { return fmt.Sprintf("%.200s", err) })
			continue
		}
		p.emit(b)
	}
}

// maskStrayBytes turns control characters, and bytes that are not UTF-8, into
// question marks. Telegraf passes them on from a device's descriptions and
// InfluxDB takes them, while the decoder would refuse the point's readings too.
// A control character that indents a line or a field becomes a space, and so renames no metric.
func maskStrayBytes(body []byte) {
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c >= ' ' && c <= '~', c == '\n':
		case c == '\r' && (i+1 == len(body) || body[i+1] == '\n'):
		case c < utf8.RuneSelf && (i == 0 || body[i-1] == '\n' || body[i-1] == ' ' && (i == 1 || body[i-2] != '\\')):
			body[i] = ' '
		case c < utf8.RuneSelf:
			body[i] = '?'
		default:
			if _, size := utf8.DecodeRune(body[i:]); size > 1 {
				i += size - 1
			} else {
				body[i] = '?'
			}
		}
	}
}

func (p *point) keep(text []byte) []byte {
	start := len(p.text)
	p.text = append(p.text, text...)
	return p.text[start:]
}

func (p *point) read(d *lineprotocol.Decoder, unit time.Duration) error {
	p.labels, p.fields, p.text = p.labels[:fieldIndex+1], p.fields[:0], p.text[:0]
	measurement, err := d.Measurement()
	if err != nil {
		return err
	}
	p.labels[measurementIndex].value = p.keep(measurement)
	if err := p.readTags(d); err != nil {
		return err
	}
	if err := p.readFields(d); err != nil {
		return err
	}
	return p.readTime(d, unit)
}

func (p *point) readTags(d *lineprotocol.Decoder) error {
	for {
		key, value, err := d.NextTag()
		if err != nil || key == nil {
			return err
		}
		if len(p.labels) == maxLabels {
			return errTooManyLabels
		}
		p.labels = append(p.labels, label{p.keep(key), p.keep(value)})
	}
}

func (p *point) readFields(d *lineprotocol.Decoder) error {
	for {
		key, value, err := d.NextField()
		if err != nil || key == nil {
			return err
		}
		f := field{key: p.keep(key), numeric: true}
		switch value.Kind() {
		case lineprotocol.Float:
			f.value = value.FloatV()
		case lineprotocol.Int:
			f.value = float64(value.IntV())
		case lineprotocol.Uint:
			f.value = float64(value.UintV())
		case lineprotocol.Bool:
			if value.BoolV() {
				f.value = 1
			}
		default:
			f.numeric = false
		}
		p.fields = append(p.fields, f)
	}
}

func (p *point) readTime(d *lineprotocol.Decoder, unit time.Duration) error {
	p.time = time.Time{}
	digits, err := d.TimeBytes()
	if err != nil || digits == nil {
		return err
	}
	n, err := strconv.ParseInt(string(digits), 10, 64)
	nanos := n * int64(unit)
	if err != nil || nanos/int64(unit) != n {
		return fmt.Errorf("timestamp %.30s is out of range in units of %v: check the precision parameter", digits, unit)
	}
	p.time = time.Unix(0, nanos)
	return nil
}

func (p *point) emit(b *batch) {
	measurement := p.labels[measurementIndex].value
	for _, f := range p.fields {
		if !f.numeric {
			b.drop(Ignored, 1, func() string { return fmt.Sprintf("field %.80q holds text", f.key) })
			continue
		}
		name := append(p.labels[nameIndex].value[:0], measurement...)
		if string(f.key) != "value" {
			name = append(append(name, '_'), f.key...)
		}
		p.labels[nameIndex].value, p.labels[fieldIndex].value = name, f.key
		b.recycle()
		if s, ok := b.series(p.labels, 1); ok {
			s.Time, s.Value = p.time, f.value
			b.add(s)
		}
	}
}
