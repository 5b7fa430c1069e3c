package feed

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strconv"
)

// This file reads the plain rows of line protocol that pollers send, several
// times as fast as the decoder does. It checks values, and only hashes names:
// a row counts as read only if the decoder has passed the same names before.

// A row is one line of text, split into a point's parts.
type row struct {
	text   []byte
	fields []rowField
	// time is all that follows the space after the fields. It may be no number.
	time []byte
}

// A rowField has no pointers, and says where its parts are in its row, so that it takes few instructions to fill.
type rowField struct {
	hash uint64 // of the measurement, the tags and the field's key, as they are written
	// value is 0 for quoted text.
	value            float64
	key, equals, end int32
}

func (r *row) key(f *rowField) []byte { return r.text[f.key:f.equals] }

// word returns what is between a field's quotes, if it has any.
func (r *row) word(f *rowField) (word []byte, quoted bool) {
	if r.text[f.equals+1] != '"' {
		return nil, false
	}
	return r.text[f.equals+2 : f.end-1], true
}

// scan reports whether text is a plain row, as far as its time.
func (r *row) scan(text []byte) bool {
	r.text, r.time = text, nil
	end := bytes.IndexByte(text, ' ')
	for end > 1 && text[end-1] == '\\' && text[end-2] != '\\' {
		next := bytes.IndexByte(text[end+1:], ' ')
		if next < 0 {
			return false
		}
		end += 1 + next
	}
	if end < 1 || text[end-1] == '\\' {
		return false
	}
	prefix, fields := hashOf(text[:end]), r.fields[:cap(r.fields)]
	for i := range maxFields {
		key := end + 1
		hash, equals := scanKey(text, key, prefix)
		if equals+1 >= len(text) {
			return false
		}
		if i == len(fields) {
			fields = append(fields, rowField{})
		}
		f := &fields[i]
		f.hash, f.key, f.equals = hash, int32(key), int32(equals)
		f.value, end = scanValue(text, equals+1)
		f.end = int32(end)
		switch {
		case end == 0:
			return false
		case end == len(text):
			r.fields = fields[:i+1]
			return true
		case text[end] == ',':
		case text[end] == ' ':
			r.fields, r.time = fields[:i+1], text[end+1:]
			return len(r.time) > 0
		default:
			return false
		}
	}
	return false
}

// scanKey adds to a hash the text up to an equals sign, eight bytes at a time. It returns where the sign is, or the text's length or more.
func scanKey(text []byte, at int, hash uint64) (_ uint64, equals int) {
	const ones, odd = 0x0101010101010101, 0x9e3779b97f4a7c15
	for ; at < len(text); at += 8 {
		var word uint64
		if at+8 <= len(text) {
			word = binary.LittleEndian.Uint64(text[at:])
		} else {
			var padded [8]byte
			copy(padded[:], text[at:])
			word = binary.LittleEndian.Uint64(padded[:])
		}
		others := word ^ ones*'='
		signs := (others - ones) &^ others & (ones << 7) // Its lowest bit is the top one of the first sign.
		high, low := bits.Mul64(hash^word&(signs^(signs-1)), odd)
		hash = high ^ low
		if signs != 0 {
			return hash, at + bits.TrailingZeros64(signs)/8
		}
	}
	return hash, at
}

// exactPowers are those that divide a number of up to 15 digits with a single rounding.
var exactPowers = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// scanValue returns the value at text[at] and where it ends, or an end of 0 if it is not plain.
func scanValue(text []byte, at int) (value float64, end int) {
	start, sign := at, int64(1)
	if text[at] == '-' {
		start, sign = at+1, -1
	}
	n, point := scanDigits(text, start, 0)
	end, places := point, 0
	switch {
	case point == start:
		return scanOther(text, at)
	case point-start > 18:
		return 0, 0
	case point == len(text):
	case text[point] == '.':
		n, end = scanDigits(text, point+1, n)
		places = end - point - 1
	case text[point] == 'i' || text[point] == 'u' && sign > 0:
		return float64(sign * n), point + 1
	}
	if end-start < len(exactPowers) {
		return float64(sign) * float64(n) / exactPowers[places], end
	}
	value, _ = strconv.ParseFloat(string(text[at:end]), 64) // Its syntax and size are checked.
	return value, end
}

// scanOther is scanValue for what is no number.
func scanOther(text []byte, at int) (value float64, end int) {
	switch rest := text[at:]; {
	case bytes.HasPrefix(rest, []byte("true")):
		return 1, at + len("true")
	case bytes.HasPrefix(rest, []byte("false")):
		return 0, at + len("false")
	case rest[0] == '"':
		if last := 1 + bytes.IndexAny(rest[1:], `"\`); last > 0 && rest[last] == '"' {
			return 0, at + last + 1
		}
	}
	return 0, 0
}

// scanDigits appends to n the digits from text[at] on, and returns where they end.
func scanDigits(text []byte, at int, n int64) (_ int64, end int) {
	for ; uint(at) < uint(len(text)) && text[at]-'0' <= 9; at++ {
		n = 10*n + int64(text[at]-'0')
	}
	return n, at
}
