package feed

import (
	"bytes"
	"math/bits"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// This file reads the plain rows of line protocol that pollers send, several
// times as fast as the decoder does. It checks values, and only hashes names:
// a row counts as read only if the decoder has passed the same names before.

// A row is one line of text, split into a point's parts.
type row struct {
	fields []rowField
	time   []byte
}

type rowField struct {
	field
	hash   uint64 // of the measurement, the tags and the field's key, as they are written
	series *Series
}

// scan reports whether text is a plain row.
func (r *row) scan(text []byte) bool {
	r.fields, r.time = r.fields[:0], nil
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
	prefix := xxhash.Sum64(text[:end])
	for text = text[end:]; ; {
		hash, equals := prefix, 1
		for ; equals < len(text) && text[equals] != '='; equals++ {
			high, low := bits.Mul64(hash^uint64(text[equals]), 0x9e3779b97f4a7c15)
			hash = high ^ low
		}
		if equals+1 >= len(text) || len(r.fields) == maxFields {
			return false
		}
		r.fields = append(r.fields, rowField{})
		f := &r.fields[len(r.fields)-1]
		f.hash, f.key = hash, text[1:equals]
		size := f.scanValue(text[equals+1:])
		text = text[equals+1+size:]
		switch {
		case size == 0:
			return false
		case len(text) == 0:
			return true
		case text[0] == ' ':
			r.time = text[1:]
			_, digits := scanDigits(r.time, 0, 0)
			return digits > 0 && digits == len(r.time)
		case text[0] != ',':
			return false
		}
	}
}

// scanValue returns the size of the value that begins text, or 0 if it is not plain.
func (f *field) scanValue(text []byte) int {
	f.numeric = text[0] != '"'
	switch {
	case text[0] <= '9' && f.numeric:
		return f.scanNumber(text)
	case bytes.HasPrefix(text, []byte("true")):
		f.value = 1
		return len("true")
	case bytes.HasPrefix(text, []byte("false")):
		return len("false")
	case !f.numeric:
		if end := 1 + bytes.IndexAny(text[1:], `"\`); end > 0 && text[end] == '"' {
			f.word = text[1:end]
			return end + 1
		}
	}
	return 0
}

// exactPowers are those that divide a number of up to 15 digits with a single rounding.
var exactPowers = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

func (f *field) scanNumber(text []byte) int {
	start, sign := 0, int64(1)
	if text[0] == '-' {
		start, sign = 1, -1
	}
	n, point := scanDigits(text, start, 0)
	end := point
	switch {
	case point == start || point-start > 18:
		return 0
	case point == len(text):
	case text[point] == 'i' || text[point] == 'u' && sign > 0:
		f.value = float64(sign * n)
		return point + 1
	case text[point] == '.':
		n, end = scanDigits(text, point+1, n)
	}
	if end-start < len(exactPowers) {
		f.value = float64(sign) * float64(n) / exactPowers[max(0, end-point-1)]
	} else {
		f.value, _ = strconv.ParseFloat(string(text[:end]), 64) // Its syntax and size are checked.
	}
	return end
}

// scanDigits appends to n the digits from text[at] on, and returns where they end.
func scanDigits(text []byte, at int, n int64) (_ int64, end int) {
	for ; at < len(text) && text[at]-'0' <= 9; at++ {
		n = 10*n + int64(text[at]-'0')
	}
	return n, at
}
