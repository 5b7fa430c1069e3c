package samplefile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A poller sends its series in the same order each time, a steady time apart, with decimal values that change little.
// Such a sample is one even varint: the change of its value's digits. Any other begins with an odd one, whose bits say what follows.
const (
	unusual = 1 << iota
	// otherSeries is how far its number is from the expected one.
	otherSeries
	// hasName is its series' name.
	hasName
	// otherTime is how far its time is from the expected one.
	otherTime
	// hasWord is a text.
	hasWord
	// otherScale is how many decimal places its series has from now on, or notDecimal.
	otherScale
	// The value comes last: the change of its digits, or its bits with their bytes reversed, which puts zeros first.
)

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

const notDecimal = uint8(len(powersOfTen))

// last is a series' latest sample in a file.
type last struct {
	at int64
	// value has the digits, which take 54 bits, above a bit that says there has been a sample, and four of the scale.
	value int64
}

const seenBit, digitsShift = 1 << 4, 5

func (l *last) seen() bool    { return l.value&seenBit != 0 }
func (l *last) scale() uint8  { return uint8(l.value) % seenBit }
func (l *last) digits() int64 { return l.value >> digitsShift }

func (l *last) set(at int64, scale uint8, digits int64) {
	l.at, l.value = at, digits<<digitsShift|seenBit|int64(scale)
}

// expectation is what the writer and the reader both know from the samples so far.
type expectation struct {
	series []last
	next   uint32
	// at is the latest sample's time, and step how long that was after the one before of its series.
	at, step int64
}

func (e *expectation) of(number uint32) *last {
	for int(number) >= len(e.series) {
		e.series = append(e.series, last{})
	}
	return &e.series[number]
}

func (e *expectation) time(l *last) int64 {
	if l.seen() {
		return l.at + e.step
	}
	return e.at
}

func (e *expectation) note(number uint32, l *last, at int64, scale uint8, digits int64) {
	if l.seen() {
		e.step = at - l.at
	}
	e.next, e.at = number+1, at
	l.set(at, scale, digits)
}

// samplesMark begins a file of samples. No line has such a name.
const samplesMark = "\nsamples"

// Samples encodes a file of them.
type Samples struct {
	buffer
	names *Names
	expectation
}

// Begin starts an empty file. It reuses the memory of any that s was before.
func (s *Samples) Begin(names *Names) {
	*s = Samples{names: names, expectation: expectation{series: slices.Grow(s.series[:0], int(names.listed))}}
	s.makeRoom()
	s.frame = appendText(appendText(s.frame, samplesMark), names.file)
}

// Add appends samples of one time, in Unix nanoseconds. Their series, values and words are read back exactly.
func (s *Samples) Add(samples []feed.Sample, at int64) {
	for len(samples) > 0 {
		s.makeRoom()
		s.addOne(&samples[0], at)
		samples = samples[1+s.addExpected(samples[1:], at):]
	}
}

// addExpected is a short cut, which stores little. It adds samples for as long as each takes one varint and fits the frame, and returns how many did.
func (s *Samples) addExpected(samples []feed.Sample, at int64) (added int) {
	lasts, frame, before := s.series[s.next:], s.frame, at-s.step
	next := feed.Numbered{In: s.names.id, As: s.next}
	for ; added < min(len(samples), len(lasts)) && len(frame) < fullFrame; added++ {
		sample, l := &samples[added], &lasts[added]
		if sample.Numbered != next || sample.Word != "" || !l.seen() || l.at != before || l.scale() >= notDecimal {
			break
		}
		digits, exact := digitsOf(sample.Value, l.scale())
		if !exact {
			break
		}
		frame = binary.AppendUvarint(frame, zigzag(digits-l.digits())<<1)
		l.set(at, l.scale(), digits)
		next.As++
	}
	s.frame, s.next = frame, next.As
	return added
}

func (s *Samples) addOne(sample *feed.Sample, at int64) {
	number := s.names.number(sample.Series)
	l := s.of(number)
	scale, digits := decimal(sample.Value, l.scale())
	written := zigzag(digits - l.digits())
	unnamed := !l.seen() && number >= s.names.lasting
	if number == s.next && at == s.time(l) && scale == l.scale() && scale != notDecimal && sample.Word == "" && !unnamed {
		written <<= 1
	} else {
		d := departure{skipped: int64(number) - int64(s.next), later: at - s.time(l), word: sample.Word, rescaled: scale != l.scale()}
		if unnamed {
			d.named = sample.Series
		}
		s.frame = d.append(s.frame, scale)
	}
	if scale == notDecimal {
		written = bits.ReverseBytes64(math.Float64bits(sample.Value))
	}
	s.frame = binary.AppendUvarint(s.frame, written)
	s.note(number, l, at, scale, digits)
}

// A departure is how a sample differs from what was expected.
type departure struct {
	skipped, later int64
	named          *feed.Series
	word           string
	rescaled       bool
}

func (d departure) append(dst []byte, scale uint8) []byte {
	flags := len(dst)
	dst = append(dst, unusual)
	if d.skipped != 0 {
		dst[flags] |= otherSeries
		dst = binary.AppendVarint(dst, d.skipped)
	}
	if d.named != nil {
		dst[flags] |= hasName
		dst = appendName(dst, d.named)
	}
	if d.later != 0 {
		dst[flags] |= otherTime
		dst = binary.AppendVarint(dst, d.later)
	}
	if d.word != "" {
		dst[flags] |= hasWord
		dst = appendText(dst, d.word)
	}
	if d.rescaled {
		dst[flags] |= otherScale
		dst = append(dst, scale)
	}
	return dst
}

// decimal returns the fewest places, from some on, with which a value is written exactly.
func decimal(value float64, scale uint8) (_ uint8, digits int64) {
	for ; scale < notDecimal; scale++ {
		if digits, exact := digitsOf(value, scale); exact {
			return scale, digits
		}
	}
	return notDecimal, 0
}

func digitsOf(value float64, scale uint8) (digits int64, exact bool) {
	const most = 1 << 53
	digits = int64(math.RoundToEven(value * powersOfTen[scale])) // What is out of range gives any number, which is then not exact.
	return digits, uint64(digits+most) < 2*most && math.Float64bits(valueOf(digits, scale)) == math.Float64bits(value)
}

func valueOf(digits int64, scale uint8) float64 { return float64(digits) / powersOfTen[scale] }

// Read gives take a file's samples, some at a time, as far as a crash has left them whole.
func Read(path string, take func([]feed.Sample)) {
	var r *reader
	for c := range frames(path) {
		if r == nil {
			if c.text() != samplesMark { // It may be a file of names.
				return
			}
			r = &reader{names: readNames(filepath.Join(filepath.Dir(path), filepath.Base(c.text())))}
		}
		var samples []feed.Sample
		whole := true
		for whole && c.more() {
			var sample feed.Sample
			if sample, whole = r.read(c); whole {
				samples = append(samples, sample)
			}
		}
		if len(samples) > 0 {
			take(samples)
		}
		if !whole {
			return
		}
	}
}

type reader struct {
	names map[uint32]*feed.Series
	expectation
}

func (r *reader) read(c *cursor) (sample feed.Sample, whole bool) {
	first := c.number()
	flags, number := first*(first&unusual), int64(r.next)
	if flags&otherSeries != 0 {
		number += c.signed()
	}
	if flags&hasName != 0 {
		r.names[uint32(number)] = c.name()
	}
	sample.Series = r.names[uint32(number)]
	if sample.Series == nil || uint64(number) >= mostNames {
		return sample, false
	}
	l := r.of(uint32(number))
	at := r.time(l)
	if flags&otherTime != 0 {
		at += c.signed()
	}
	if flags&hasWord != 0 {
		sample.Word = c.text()
	}
	scale, digits := l.scale(), int64(0)
	if flags&otherScale != 0 {
		scale = uint8(min(c.number(), uint64(notDecimal)))
	}
	written := first >> 1
	if flags != 0 {
		written = c.number()
	}
	if scale == notDecimal {
		sample.Value = math.Float64frombits(bits.ReverseBytes64(written))
	} else {
		digits = l.digits() + unzigzag(written)
		sample.Value = valueOf(digits, scale)
	}
	r.note(uint32(number), l, at, scale, digits)
	sample.Time = time.Unix(0, at)
	return sample, !c.malformed
}
