package facts

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"
)

// A Sieve rules out many values at once, where a search for some text in any case would try each.
// It sets the bit of lower case in every byte, which also makes some signs alike. It is for one goroutine.
type Sieve struct {
	// folded is nil if the text is not ASCII, and then nothing is ruled out.
	folded []byte
	// others has the letters outside ASCII that are another case of one in the text.
	others []string
	room   []byte
}

// NewSieve returns that of a text in lower case.
func NewSieve(text string) *Sieve {
	s := new(Sieve)
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		s.folded = slices.Clone(s.fold(text))
	}
	for lower, other := range map[string]string{"k": "\u212a", "i": "\u0130", "s": "\u017f"} {
		if strings.Contains(text, lower) {
			s.others = append(s.others, other)
		}
	}
	return s
}

// Passes is true if any part of some bytes has the text, and seldom otherwise.
func (s *Sieve) Passes(values string) bool {
	return bytes.Contains(s.fold(values), s.folded) || slices.ContainsFunc(s.others, func(other string) bool { return strings.Contains(values, other) })
}

func (s *Sieve) fold(text string) []byte {
	const lowerCase, word = 0x2020202020202020, 8
	s.room = append(append(s.room[:0], text...), make([]byte, word)...)
	for rest := s.room; len(rest) >= word; rest = rest[word:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)|lowerCase)
	}
	return s.room[:len(text)]
}

// LabelsAround returns some bytes that hold the values of the labels of a line, and of the others up to the next multiple of 64.
func (t *Table) LabelsAround(line uint32) string { return t.Page(line / pageLines) }
