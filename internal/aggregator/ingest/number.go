package ingest

import (
	"bytes"
	"errors"
	"strconv"
)

// widestExponent is past a float32's range, which holds every reason, and every p-value that the rule tells apart.
const widestExponent = 46

var errNumberTooLarge = errors.New("the number is too large")

// parseNumber reads a JSON value as a number, in a time that is in proportion to its length.
// strconv alone takes hundreds of times as long for the like of 1e-320, so a number that
// is surely under 1e-46 is read as that, with its sign, and one surely over 1e46 is refused.
func parseNumber(raw []byte) (float64, error) {
	at := bytes.IndexAny(raw, "eE")
	if at < 0 || raw[0] != '-' && (raw[0] < '0' || raw[0] > '9') {
		return strconv.ParseFloat(string(raw), 64)
	}
	exponent, _ := strconv.Atoi(string(raw[at+1:])) // One out of range comes back as the nearest int.
	switch widest := widestExponent + at; {
	case -widest <= exponent && exponent <= widest:
		return strconv.ParseFloat(string(raw), 64)
	case len(bytes.Trim(raw[:at], "-0.")) == 0:
		return 0, nil
	case exponent > 0:
		return 0, errNumberTooLarge
	case raw[0] == '-':
		return -1e-46, nil
	}
	return 1e-46, nil
}

// tameExponents changes a JSON text, so that no number's exponent is beyond ±99. That is far outside
// a float32's range, and so means the same as any wider one, which takes a decoder many times as long.
func tameExponents(text []byte) []byte {
	for i, quoted := 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\':
			i++
		case !quoted && (c == 'e' || c == 'E'):
			digits := bytes.TrimLeft(text[i+1:], "+-0")
			digits = digits[:len(digits)-len(bytes.TrimLeft(digits, "0123456789"))]
			if len(digits) > 2 {
				copy(digits, append(bytes.Repeat([]byte{'0'}, len(digits)-2), "99"...))
			}
		}
	}
	return text
}

// A number is a float64 that is read by parseNumber.
type number float64

// UnmarshalJSON implements json.Unmarshaler.
func (n *number) UnmarshalJSON(raw []byte) error {
	value, err := parseNumber(raw)
	*n = number(value)
	return err
}
