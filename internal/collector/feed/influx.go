package feed

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
// used, so that a malformed entry yields no reading.
type point struct {
	labels labels
	fields []field
	time   time.Time
	tagged bool   // its tags have all been read
	text   []byte // backs labels and fields, since the decoder reuses its buffer
}

type field struct {
	key     []byte
	value   float64
	numeric bool
	word    []byte // if it is not
}

// An influxParser reads writes, row by row.
type influxParser struct {
	*batch
	unit  time.Duration
	row   row
	known []*Series // of the row's fields
	point point
	// Most rows have the time of the row before.
	digits []byte
	time   time.Time
}

func parseInflux(body []byte, unit time.Duration, b *batch) { newInfluxParser(unit, b).parse(body) }

func (p *influxParser) parse(body []byte) {
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	for above := 0; len(body) > 0; above++ {
		size := bytes.IndexByte(body, '\n') + 1
		if size == 0 {
			size = len(body)
		}
		plain := p.row.scan(withoutLast(withoutLast(body[:size], '\n'), '\r')) && p.readTime()
		switch {
		case plain && (p.addExpected() || p.addKnown()):
		case !plain && bytes.IndexByte(body[:size], '"') >= 0: // Quoted text may run on into the next row.
			size = p.decodeQuoted(body, size, above)
			above += bytes.Count(body[:size-1], []byte("\n"))
		case plain:
			p.decode(body[:size], above, p.row.fields)
		default:
			p.decode(body[:size], above, nil)
		}
		body = body[size:]
	}
}

func newInfluxParser(unit time.Duration, b *batch) *influxParser {
	return &influxParser{batch: b, unit: unit, point: point{labels: labels{
		nameIndex:        {name: []byte(NameLabel)},
		measurementIndex: {name: []byte(MeasurementLabel)},
		fieldIndex:       {name: []byte(FieldLabel)},
	}}}
}

func withoutLast(text []byte, c byte) []byte {
	if len(text) > 0 && text[len(text)-1] == c {
		return text[:len(text)-1]
	}
	return text
}

// readTime reports whether the scanned row has a plain time, or none.
func (p *influxParser) readTime() bool {
	if bytes.Equal(p.row.time, p.digits) {
		return true
	}
	n, digits := scanDigits(p.row.time, 0, 0)
	t, plain := time.Time{}, digits == len(p.row.time)
	if plain && digits > 0 {
		const longest = 19 // Such a number may overflow, but only into the sign.
		t, plain = timeOf(n, p.unit)
		plain = plain && digits <= longest && n >= 0
	}
	if plain {
		p.digits, p.time = append(p.digits[:0], p.row.time...), t
	}
	return plain
}

// addExpected is a short cut for a row of numbers whose series come as they did last time. If it returns false, it has done nothing.
func (p *influxParser) addExpected() (added bool) {
	text, fields, s := p.row.text, p.row.fields, p.last
	room := p.roomFor(len(fields))
	if room == nil || s == nil {
		return false
	}
	t := p.dated(p.time)
	for i := range fields {
		f := &fields[i]
		s = s.next
		if s == nil || s.key != f.hash || s.refusal != nil || text[f.equals+1] == '"' {
			return false
		}
		room[i].fill(s, t, f.value, "", p.offset)
	}
	p.last, p.count = s, p.count+len(fields)
	return true
}

// addKnown adds the scanned row's samples, if all its series are known.
func (p *influxParser) addKnown() bool {
	p.known = p.known[:0]
	for i := range p.row.fields {
		s := p.find(p.row.fields[i].hash)
		if s == nil {
			return false
		}
		p.known = append(p.known, s)
	}
	for i, s := range p.known {
		f := &p.row.fields[i]
		if word, quoted := p.row.word(f); quoted {
			p.addField(s, p.time, &field{key: p.row.key(f), word: word})
		} else {
			p.add(s, p.time, f.value, "")
		}
	}
	return true
}

func (p *influxParser) addField(s *Series, t time.Time, f *field) {
	switch {
	case f.numeric:
		p.add(s, t, f.value, "")
	case len(f.word) > 0:
		p.add(s, t, 0, string(f.word[:min(len(f.word), longestWord)]))
	default:
		p.drop(Ignored, 1, func() string { return fmt.Sprintf("field %.80q is empty", f.key) })
	}
}

// longestWord is more bytes than any state's word has.
const longestWord = 64

// decodeQuoted reads the point that begins text, and returns its size. If the rows that its quotes
// join make no point, a quote was left open. Then only its first row, of so many bytes, is spoilt.
func (p *influxParser) decodeQuoted(text []byte, row, above int) (size int) {
	maskStrayBytes(text[:row])
	if size = row; p.spent < writeBudget {
		var read int
		size, read = pointEnd(text, row)
		p.spent += rereadCost * max(0, read-row)
	}
	if size > row {
		maskStrayBytes(text[:size])
		if decoder := lineprotocol.NewDecoderWithBytes(text[:size]); !decoder.Next() || p.point.read(decoder, p.unit) != nil {
			size = row
		}
	}
	p.decode(text[:size], above, nil)
	return size
}

// decode reads any text, which has so many rows above it. If the text was
// scanned to the same fields, their series are known by those hashes from now on.
func (p *influxParser) decode(text []byte, above int, scanned []rowField) {
	maskStrayBytes(text)
	for decoder := lineprotocol.NewDecoderWithBytes(text); decoder.Next(); {
		err := p.point.read(decoder, p.unit)
		if err == nil {
			err = p.charge(len(p.point.fields), p.point.cost())
		}
		if err != nil {
			if placed, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
				placed.Line += int64(above)
			}
			p.drop(Malformed, 1, func() string { return fmt.Sprintf("%.200s", err) })
			p.spoilFields(text)
			continue
		}
		same := slices.EqualFunc(p.point.fields, scanned, func(a field, b rowField) bool { return bytes.Equal(a.key, p.row.key(&b)) })
		for i := range p.point.fields {
			f := &p.point.fields[i]
			ls := p.point.labelsOf(f)
			key := ls.fingerprint()
			if same {
				key = scanned[i].hash
			}
			p.addField(p.enter(key, ls), p.point.time, f)
		}
	}
}

// fieldKey finds what may be a field's key, wherever its point's quotes and spaces have gone wrong.
var fieldKey = regexp.MustCompile(`[ ,]((?:\\[ ,=]|[^ ,=])+)=`)

// fieldFollowsTags does not match if a stray space may have cut a tag short, so that the tags name the wrong series.
var fieldFollowsTags = regexp.MustCompile(`^ *(?:\\.|[^ ])+ +(?:\\.|[^ ,=])+=`)

var keyEscapes = strings.NewReplacer(`\ `, " ", `\,`, ",", `\=`, "=")

// spoilFields names the series of the point that could not be read from some text, if its tags could be.
func (p *influxParser) spoilFields(text []byte) {
	if !p.point.tagged || !fieldFollowsTags.Match(text) {
		p.noteGarbledRow(text)
	}
	if !p.point.tagged {
		return
	}
	tags := len(p.point.labels[fieldIndex+1:])
	keys := fieldKey.FindAllSubmatch(text, tags+maxFields)
	if keys = keys[min(tags, len(keys)):]; p.charge(len(keys), p.point.cost()) != nil {
		return
	}
	for _, key := range keys {
		ls := p.point.labelsOf(&field{key: []byte(keyEscapes.Replace(string(key[1])))})
		p.spoil(p.enter(ls.fingerprint(), ls))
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
	p.labels, p.fields, p.text, p.tagged = p.labels[:fieldIndex+1], p.fields[:0], p.text[:0], false
	measurement, err := d.Measurement()
	if err != nil {
		return err
	}
	p.labels[measurementIndex].value = p.keep(measurement)
	if err := p.readTags(d); err != nil {
		return err
	}
	p.tagged = true
	if err := p.readFields(d); err != nil {
		return err
	}
	digits, err := d.TimeBytes()
	if err == nil {
		p.time, err = parseTime(digits, unit)
	}
	return err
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
		if len(p.fields) == maxFields {
			return errTooManyFields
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
			f.numeric, f.word = false, p.keep([]byte(value.StringV()))
		}
		p.fields = append(p.fields, f)
	}
}

// parseTime returns the zero time for no digits.
func parseTime(digits []byte, unit time.Duration) (time.Time, error) {
	if len(digits) == 0 {
		return time.Time{}, nil
	}
	n, err := strconv.ParseInt(string(digits), 10, 64)
	t, inRange := timeOf(n, unit)
	if err != nil || !inRange {
		return time.Time{}, fmt.Errorf("timestamp %.30s is out of range in units of %v: check the precision parameter", digits, unit)
	}
	return t, nil
}

func timeOf(n int64, unit time.Duration) (_ time.Time, inRange bool) {
	nanos := n * int64(unit)
	return time.Unix(0, nanos), nanos/int64(unit) == n
}

// cost is that of each field's labels, apart from its own key. Its name repeats the measurement.
func (p *point) cost() int {
	return fieldIndex*labelCost + len(p.labels[measurementIndex].value) + p.labels[measurementIndex:fieldIndex].cost() + p.labels[fieldIndex+1:].cost()
}

// labelsOf returns a field's labels, which are valid until the next call.
func (p *point) labelsOf(f *field) labels {
	name := append(p.labels[nameIndex].value[:0], p.labels[measurementIndex].value...)
	if string(f.key) != "value" {
		name = append(append(name, '_'), f.key...)
	}
	p.labels[nameIndex].value, p.labels[fieldIndex].value = name, f.key
	return p.labels
}
