package feed

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// Field numbers of an attribute, and of the forms of its value.
const (
	attributeKey   = 1
	attributeValue = 2
	valueString    = 1
	valueBool      = 2
	valueInteger   = 3
	valueDouble    = 4
	valueList      = 5
	valueMap       = 6
	valueBytes     = 7
	listItems      = 1 // a map's too
)

// maxNesting is how deep the lists and maps in an attribute may go.
const maxNesting = 16

var errTooDeep = fmt.Errorf("an attribute is nested more than %d deep", maxNesting)

// series returns a point's series. It reads the attributes only if they have not come before.
func (p *otlpParser) series(point []byte, key uint64) (*Series, error) {
	if s := p.find(key); s != nil {
		return s, nil
	}
	return p.newSeries(point, key)
}

func (p *otlpParser) newSeries(point []byte, key uint64) (*Series, error) {
	shared := len(p.labels)
	defer func() { p.labels = p.labels[:shared] }()
	add := p.addAttribute
	if p.attributesInJSON {
		add = p.addJSONAttributes
	}
	if err := each(point, pointAttributes, add); err != nil {
		return nil, err
	}
	// They are sorted here even if they name no line, for which the catalogue charges nothing.
	if err := p.charge(1, p.labels.cost()+4*labelCost*len(p.labels)); err != nil {
		return nil, err
	}
	// Of labels with one name, the innermost counts.
	p.unique = append(p.unique[:0], p.labels...)
	slices.Reverse(p.unique)
	slices.SortStableFunc(p.unique, func(a, b label) int { return bytes.Compare(a.name, b.name) })
	return p.enter(key, slices.CompactFunc(p.unique, func(a, b label) bool { return bytes.Equal(a.name, b.name) })), nil
}

func (p *otlpParser) addAttribute(message []byte) error {
	l, err := readAttribute(message, 0)
	if err != nil {
		return err
	}
	return p.addLabel(l)
}

func (p *otlpParser) addLabel(l label) error {
	if len(p.labels) >= maxLabels {
		return errTooManyLabels
	}
	p.labels = append(p.labels, l)
	return nil
}

func readAttribute(message []byte, depth int) (l label, err error) {
	err = walk(message, func(f protoField) (err error) {
		switch f.id {
		case attributeKey:
			l.name = f.bytes
		case attributeValue:
			l.value, err = readValue(f.bytes, depth)
		}
		return err
	})
	return l, err
}

// readValue returns an attribute's value as text. A list or a map gives its hash, which is enough to tell series apart.
func readValue(message []byte, depth int) (text []byte, err error) {
	if depth > maxNesting {
		return nil, errTooDeep
	}
	err = walk(message, func(f protoField) error {
		switch f.id {
		case valueString, valueBytes:
			text = f.bytes
		case valueBool:
			text = strconv.AppendBool(nil, f.number != 0)
		case valueInteger:
			text = strconv.AppendInt(nil, int64(f.number), 10)
		case valueDouble:
			text = strconv.AppendFloat(nil, math.Float64frombits(f.number), 'g', -1, 64)
		case valueList, valueMap:
			text = strconv.AppendUint(nil, xxhash.Sum64(f.bytes), 16)
			return each(f.bytes, listItems, func(item []byte) (err error) {
				if f.id == valueMap {
					_, err = readAttribute(item, depth+1)
				} else {
					_, err = readValue(item, depth+1)
				}
				return err
			})
		}
		return nil
	})
	return text, err
}
