package feed

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// batchSize bounds how long one write holds the sink at a time.
const batchSize = 512

// A batch carries one write's samples to the sink, and tallies the rest. It serves each write in turn.
type batch struct {
	catalogue
	sink  Sink
	local bool
	// undated is the time of samples that give none. If it is zero, the sink dates them.
	undated time.Time
	offset  int64 // of the record being read

	samples []Sample
	count   int // of those that are filled
	dropped [Ignored + 1]tally
	receipt Receipt
	spent   int      // of writeBudget
	symbols [][]byte // room for those of a remote write 2.0
	totals  totals   // of OTLP's delta sums

	// The salvager is nil unless it serves a stream.
	salvager *salvager
	garbled  []Garbled

	transcoder transcoder
}

type tally struct {
	n     int
	first string
}

func (b *batch) add(s *Series, t time.Time, value float64, word string) {
	if s.refusal != nil {
		b.drop(s.refusal.problem, 1, func() string { return s.refusal.why })
		return
	}
	b.roomFor(1)[0].fill(s, b.dated(t), value, word, b.offset)
	b.count++
}

// roomFor returns the place of the next so many samples, or nil if no batch has as much.
func (b *batch) roomFor(samples int) []Sample {
	if b.count+samples > len(b.samples) {
		return b.makeRoom(samples)
	}
	return b.samples[b.count : b.count+samples]
}

func (b *batch) makeRoom(samples int) []Sample {
	if samples > batchSize {
		return nil
	}
	b.deliver()
	if b.samples == nil {
		b.samples = make([]Sample, batchSize)
	}
	return b.samples[:samples]
}

func (b *batch) dated(t time.Time) time.Time {
	if t.IsZero() {
		return b.undated
	}
	return t
}

// fill works in place, since a copy would stall the processor.
func (s *Sample) fill(series *Series, t time.Time, value float64, word string, offset int64) {
	s.Series, s.Time, s.Value, s.Word, s.Offset = series, t, value, word, offset
	s.Freshness, s.Follows = stream.Fresh, 0
}

// spoil tells the sink that a series has lost a sample, which may have shown a fault.
func (b *batch) spoil(s *Series) {
	if s.refusal == nil {
		b.add(s, time.Time{}, math.NaN(), "")
	}
}

func (b *batch) deliver() {
	if b.count > 0 {
		if last := b.samples[b.count-1].Time; last.After(b.receipt.Newest) {
			b.receipt.Newest = last
		}
		b.sink.Take(b.samples[:b.count], b.local, &b.receipt)
		b.count = 0
	}
}

// drop counts n samples. It asks for a description of the first only.
func (b *batch) drop(p Problem, n int, describe func() string) {
	b.dropped[p].add(n, describe)
}

func (t *tally) add(n int, describe func() string) {
	if t.n == 0 {
		t.first = describe()
	}
	t.n += n
}

var errPartial = errors.New("partial write")

// finish delivers what is left and readies b for another write. It returns an
// error if part of this one was malformed, or was wanted and could not be used.
func (b *batch) finish() (Receipt, error) {
	b.deliver()
	dropped, receipt := b.dropped, b.receipt
	b.dropped, b.receipt, b.spent, b.sorted = [len(dropped)]tally{}, Receipt{}, 0, 0
	for p, t := range dropped {
		if t.n > 0 {
			b.sink.Drop(Problem(p), t.n, t.first)
		}
	}
	if t := dropped[Malformed]; t.n > 0 {
		return receipt, fmt.Errorf("%w: %d malformed and the rest taken; the first: %s", errPartial, t.n, t.first)
	}
	if receipt.Lost > 0 {
		return receipt, fmt.Errorf("%w: %d dropped and the rest taken; the first: %s", errPartial, receipt.Lost, receipt.Why)
	}
	return receipt, nil
}
