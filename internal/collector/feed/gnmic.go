package feed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// A gnmicParser reads gnmic's events, alone or in an array:
//
//	{"timestamp": 1700000000000000000, "tags": {"source": "olt-7"}, "values": {"/interface/oper-state": "up"}}
//
// Paths and tags are named as by gnmic's Prometheus output, with underscores, since guesses go by those.
type gnmicParser struct {
	*batch
	events, members jsonReader
	labels          labels // of the event, once a new series has needed them
}

// A jsonReader reads text in place: what it returns is part of that text.
type jsonReader struct {
	jsontext.Decoder
	source bytes.Buffer
	text   []byte
}

var errNoEvent = errors.New("an object has neither values nor deletes: set gnmic's format to event")

func (r *jsonReader) start(text []byte) {
	r.text, r.source = text, *bytes.NewBuffer(text)
	r.Reset(&r.source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

func (r *jsonReader) value() (jsontext.Value, error) {
	v, err := r.ReadValue()
	end := int(r.InputOffset())
	return r.text[end-len(v) : end], err
}

// object visits the members of the object that comes next.
func (r *jsonReader) object(visit func(name []byte, value jsontext.Value) error) error {
	if open, err := r.ReadToken(); err != nil || open.Kind() != '{' {
		return cmp.Or(err, fmt.Errorf("found %v where an object should be", open.Kind()))
	}
	for r.PeekKind() != '}' {
		name, err := r.value()
		if err != nil {
			return err
		}
		value, err := r.value()
		if err != nil {
			return err
		}
		if err := visit(unquoted(name), value); err != nil {
			return err
		}
	}
	_, err := r.ReadToken()
	return err
}

// unquoted returns a string's text, and any other value as it is.
func unquoted(v jsontext.Value) []byte {
	switch {
	case v.Kind() != '"':
		return v
	case bytes.IndexByte(v, '\\') < 0:
		return v[1 : len(v)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, v) // It replaces what is not UTF-8, and the syntax has been checked.
	return text
}

func (p *gnmicParser) parse(record []byte) error {
	p.events.start(bytes.TrimPrefix(record, []byte("\ufeff")))
	var err error
	for err == nil {
		if kind := p.events.PeekKind(); kind == ']' || kind == '[' && p.events.StackDepth() == 0 {
			_, err = p.events.ReadToken()
		} else {
			err = p.event()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("not gnmic's events in JSON: %.200s", err.Error())
}

// event returns an error only if the events after this one cannot be found.
func (p *gnmicParser) event() error {
	var stamp, tags, values, deletes jsontext.Value
	err := p.events.object(func(name []byte, value jsontext.Value) error {
		if value.Kind() == 'n' {
			return nil
		}
		switch string(name) {
		case "timestamp":
			stamp = value
		case "tags":
			tags = value
		case "values":
			values = value
		case "deletes":
			deletes = value
		}
		return nil
	})
	if err != nil || values == nil && deletes != nil {
		return err
	}
	if err := p.addValues(stamp, tags, values); err != nil {
		p.drop(Malformed, 1, func() string { return fmt.Sprintf("%.200s", err.Error()) })
	}
	return nil
}

func (p *gnmicParser) addValues(stamp, tags, values jsontext.Value) error {
	if values == nil {
		return errNoEvent
	}
	t, undated := parseTime(bytes.TrimLeft(unquoted(stamp), "0"), time.Nanosecond) // 0 stands for no time.
	if undated != nil {
		undated = fmt.Errorf("timestamp %.30s is not in whole nanoseconds", stamp)
	}
	shared := extend(0, tags)
	p.labels = p.labels[:0]
	p.members.start(values)
	return cmp.Or(undated, p.members.object(func(path []byte, value jsontext.Value) error {
		s, err := p.series(extend(shared, path), path, tags)
		switch {
		case err != nil:
		case undated != nil:
			p.spoil(s)
		default:
			p.addValue(s, t, value)
		}
		return err
	}))
}

func (p *gnmicParser) series(key uint64, path []byte, tags jsontext.Value) (*Series, error) {
	if s := p.find(key); s != nil {
		return s, nil
	}
	if len(p.labels) == 0 {
		if err := p.readTags(tags); err != nil {
			return nil, err
		}
	}
	p.labels[0].value = underscored(path)
	if err := p.charge(1, p.labels.cost()); err != nil {
		return nil, err
	}
	return p.enter(key, p.labels), nil
}

func (p *gnmicParser) readTags(tags jsontext.Value) error {
	if p.labels = append(p.labels, label{name: nameLabel}); tags == nil {
		return nil
	}
	var r jsonReader
	r.start(tags)
	return r.object(func(name []byte, value jsontext.Value) error {
		if len(p.labels) == maxLabels {
			return errTooManyLabels
		}
		// The flags may name a tag as it is written.
		if !slices.Contains(p.naming.Line, string(name)) && !slices.Contains(p.naming.Metric, string(name)) {
			name = underscored(name)
		}
		p.labels = append(p.labels, label{name, unquoted(value)})
		return nil
	})
}

// addValue takes a number in quotes for a number, since YANG's JSON writes 64-bit counters and decimals so.
func (p *gnmicParser) addValue(s *Series, t time.Time, value jsontext.Value) {
	text := unquoted(value)
	switch value.Kind() {
	case 't':
		text = []byte("1")
	case 'f':
		text = []byte("0")
	case 'n', '[', '{':
		text = nil
	}
	switch number, err := strconv.ParseFloat(string(text), 64); {
	case len(text) == 0 || math.IsNaN(number):
		p.drop(Ignored, 1, func() string { return fmt.Sprintf("%.80q is neither a number nor a word", s.Metric) })
	case err == nil || value.Kind() != '"':
		p.add(s, t, number, "")
	default:
		p.add(s, t, 0, string(text[:min(len(text), longestWord)]))
	}
}

// underscored joins the letters and digits of a name with underscores.
func underscored(name []byte) []byte {
	return bytes.Trim(bytes.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
			return r
		}
		return '_'
	}, name), "_")
}
