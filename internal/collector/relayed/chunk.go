package relayed

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// A chunk is a list of entries. It depends on no other chunk but for the definitions of its series,
// so a relay encodes it once for all the members, wherever each of them is in the stream.
//
// An entry begins with a varint: how far its series' number is from the last entry's, above these flags. They say what follows.
const (
	hasDefinition = 1 << iota
	hasTime       // how far it is from the last entry's
	hasWord       // in place of the value, whose bytes are otherwise reversed, which puts zeros first
	flagBits      = iota
)

// An Entry is one sample.
type Entry struct {
	// Series is a number that the relay gives to no other series. Definition is set in its first entry.
	Series     uint64
	Definition *Definition
	// At is in Unix nanoseconds.
	At    int64
	Value float64
	Word  string
}

// A Chunk is one that is being written. The zero value is empty.
type Chunk struct {
	Bytes  []byte
	series uint64
	at     int64
	definer
}

// Reset empties it, and keeps its memory.
func (c *Chunk) Reset() { *c = Chunk{Bytes: c.Bytes[:0]} }

// Add appends an entry.
func (c *Chunk) Add(e *Entry) {
	head := int64(e.Series-c.series) << flagBits
	if e.Definition != nil {
		head |= hasDefinition
	}
	if e.At != c.at {
		head |= hasTime
	}
	if e.Word != "" {
		head |= hasWord
	}
	out := binary.AppendVarint(c.Bytes, head)
	if e.Definition != nil {
		out = c.define(out, e.Definition)
	}
	if e.At != c.at {
		out = binary.AppendVarint(out, e.At-c.at)
	}
	if e.Word != "" {
		out = appendText(out, e.Word)
	} else {
		out = binary.AppendUvarint(out, bits.ReverseBytes64(math.Float64bits(e.Value)))
	}
	c.Bytes, c.series, c.at = out, e.Series, e.At
}

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

// ErrMalformed reports a chunk that no relay wrote.
var ErrMalformed = errors.New("malformed samples")

// ReadChunk visits the entries, up to any that is malformed. The entry is reused, but its definition and its word may be kept.
func ReadChunk(chunk []byte, visit func(*Entry)) error {
	var e Entry
	for r := (reader{rest: chunk}); len(r.rest) > 0; {
		head := r.signed()
		e.Series += uint64(head >> flagBits)
		e.Definition, e.Value, e.Word = nil, 0, ""
		if head&hasDefinition != 0 {
			e.Definition = r.definition()
		}
		if head&hasTime != 0 {
			e.At += r.signed()
		}
		if head&hasWord != 0 {
			e.Word = r.text()
		} else {
			e.Value = math.Float64frombits(bits.ReverseBytes64(r.number()))
		}
		if r.malformed {
			return ErrMalformed
		}
		visit(&e)
	}
	return nil
}

type reader struct {
	rest      []byte
	malformed bool
	defined
}

func (r *reader) number() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		small := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(small)
	}
	number, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest, r.malformed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

func (r *reader) signed() int64 {
	number := r.number()
	return int64(number>>1) ^ -int64(number&1)
}

// longestText is more than the feeds allow of a name, or of a series' labels.
const longestText = 32 << 10

func (r *reader) text() string {
	size := r.number()
	if size > uint64(min(len(r.rest), longestText)) {
		r.rest, r.malformed = nil, true
		return ""
	}
	text := string(r.rest[:size])
	r.rest = r.rest[size:]
	return text
}
