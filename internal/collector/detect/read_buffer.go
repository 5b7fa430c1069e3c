package detect

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// Outcome says what became of a sample.
type Outcome uint8

// The outcomes of Observe, and from Ignored on those that only Take has.
const (
	// Taken samples count in their window.
	Taken Outcome = iota
	// Delayed samples missed their window by no more than read_slow_polls.go allows. They count in the oldest open one.
	Delayed
	// Late samples missed their window by more, and are dropped.
	Late
	// Early samples are over five minutes, and over 16 windows, ahead of the present.
	Early
	// Invalid samples are NaN, or finite and absurdly large, or name no line or metric.
	Invalid
	// Full means that MaxWaiting samples already wait for their windows to close.
	Full
	// Ignored samples are no readings, or are of a metric that is ignored.
	Ignored
	// Standby samples are held, since another stream feeds their series.
	Standby
	// Untrusted samples are of a replica whose values have been far from those of the stream that feeds their series.
	Untrusted
	// Crowded means that there is no room for another metric, or another series of the line.
	Crowded
	// Doubled is only the reason for a mark: see read_doubled.go. The samples themselves are taken.
	Doubled
)

func (o Outcome) String() string {
	return [...]string{"taken", "delayed", "late", "early", "invalid", "full", "ignored", "standby", "untrusted", "crowded", "doubled"}[o]
}

const (
	// MaxWaiting bounds the samples that wait for their windows to close, at 16 bytes each.
	MaxWaiting = 1 << 25
	// MaxDelay is how long before the oldest open window any sample may be and still count in it.
	MaxDelay = time.Minute
	// MaxValue is the largest size of a sample.
	MaxValue   = profile.MaxValue
	maxBatches = 1 << 13
	// maxSeconds keeps times, and differences between them, within int64 nanoseconds.
	maxSeconds = math.MaxInt64/int64(time.Second) - 366*86400
	unopened   = math.MinInt64
)

// A sample's offset gives its time within its batch. From fineOffsets up, it counts units of 2^shift nanoseconds from the batch's origin.
// Lower ones are for the samples that are over MaxDelay old, and count milliseconds back from there. So offsets sort as times do.
type sample struct {
	slot, offset uint32
	value        float64
}

const fineOffsets = 1 << 31

// A batch is one open window's samples, by metric, as they arrived.
type batch struct {
	window, start int64
	origin        int64 // such that fineOffsets is MaxDelay before start, in units of 2^shift nanoseconds
	samples       [][]sample
}

// A buffer holds the samples of the windows that are still open.
type buffer struct {
	length  int64 // of a window, in nanoseconds
	shift   uint
	ahead   int64 // how many windows a sample may be ahead of the present
	behind  int64 // how many windows the lag keeps the closes behind it
	closed  int64
	waiting int
	open    map[int64]*batch
	latest  *batch // the one last added to
	spare   *batch
}

// spareBatches lets the many detectors of a simulation take turns with a few.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func newBuffer(window time.Duration) buffer {
	return buffer{
		length: int64(window),
		shift:  uint(max(0, bits.Len64(uint64(window+MaxDelay))-31)),
		ahead:  max(16, int64(5*time.Minute/window)),
		closed: unopened,
		open:   map[int64]*batch{},
	}
}

// nanoseconds returns a time as the buffer takes it, or why it cannot.
func nanoseconds(t time.Time) (at int64, refusal Outcome) {
	seconds := t.Unix()
	switch {
	case seconds < 0:
		return 0, Late
	case seconds > maxSeconds:
		return 0, Early
	}
	return seconds*int64(time.Second) + int64(t.Nanosecond()), Taken
}

func (b *buffer) add(slot uint32, metric MetricID, at int64, v float64) Outcome {
	if b.waiting >= MaxWaiting {
		return Full
	}
	outcome := Taken
	if !b.fills(at) {
		window := at / b.length
		if window <= b.closed && at >= (b.closed+1)*b.length-int64(MaxDelay) {
			window, outcome = b.closed+1, Delayed
		}
		if refusal := b.turnTo(window); refusal != Taken {
			return refusal
		}
	}
	b.put(metric, b.sampleAt(slot, at, v))
	return outcome
}

// fills reports whether a time is in the latest batch, and there is room.
func (b *buffer) fills(at int64) bool {
	return b.latest != nil && uint64(at-b.latest.start) < uint64(b.length) && b.waiting < MaxWaiting
}

// fillsLate is that for a time which has missed its window, and counts in the latest batch.
func (b *buffer) fillsLate(at int64) bool {
	oldestOpen := b.latest != nil && b.latest.window == b.closed+1
	return oldestOpen && uint64(b.latest.start-at) <= uint64(MaxDelay) && b.waiting < MaxWaiting
}

// sampleAt returns one for the latest batch.
func (b *buffer) sampleAt(slot uint32, at int64, v float64) sample {
	return sample{slot, uint32(at>>(b.shift%64) - b.latest.origin), v}
}

// addAged adds a sample that is over MaxDelay old, and under profile.LongestAge, to the oldest open window.
func (b *buffer) addAged(slot uint32, metric MetricID, at int64, v float64) Outcome {
	if b.waiting >= MaxWaiting {
		return Full
	}
	b.latest = b.batchOf(b.closed + 1)
	const ms = int64(time.Millisecond)
	before := (b.latest.start-int64(MaxDelay))/ms - at/ms
	b.put(metric, sample{slot, uint32(fineOffsets - before), v})
	return Delayed
}

// put adds a sample to the latest batch.
func (b *buffer) put(metric MetricID, s sample) {
	to := b.latest
	for int(metric) >= len(to.samples) {
		to.samples = append(to.samples, nil)
	}
	samples := &to.samples[metric]
	if n := len(*samples); n == cap(*samples) && n > 1024 { // append would leave up to a quarter unused.
		*samples = append(make([]sample, 0, n+n/8), *samples...)
	}
	*samples = append(*samples, s)
	b.waiting++
}

// turnTo makes a window's batch the latest, opening it if need be.
func (b *buffer) turnTo(window int64) Outcome {
	switch {
	case window <= b.closed:
		return Late
	case b.closed != unopened && b.early(window):
		return Early
	case b.open[window] == nil && int64(len(b.open)) >= maxBatches+b.behind:
		return Full
	}
	b.latest = b.batchOf(window)
	return Taken
}

func (b *buffer) early(window int64) bool { return window > b.closed+b.behind+b.ahead }

func (b *buffer) batchOf(window int64) *batch {
	to := b.open[window]
	if to == nil {
		if to, b.spare = b.spare, nil; to == nil {
			to, _ = spareBatches.Get().(*batch)
		}
		to.window, to.start = window, window*b.length
		to.origin = (to.start-int64(MaxDelay))>>b.shift - fineOffsets
		b.open[window] = to
	}
	return to
}

// close removes and returns the batches up to a window, oldest first. The last is its own, which may be empty.
func (b *buffer) close(window int64) []*batch {
	b.batchOf(window)
	b.closed = max(b.closed, window)
	b.latest = nil
	var due []*batch
	for number, open := range b.open {
		switch {
		case number <= window:
			due = append(due, open)
		case b.early(number): // It was taken before the first close said what time it is.
			b.recycle(open)
		default:
			continue
		}
		delete(b.open, number)
	}
	slices.SortFunc(due, func(x, y *batch) int { return cmp.Compare(x.window, y.window) })
	return due
}

// oldest returns a window's batch if it is open and no earlier one is, and otherwise nil.
func (b *buffer) oldest(window int64) *batch {
	for number := range b.open {
		if number < window {
			return nil
		}
	}
	return b.open[window]
}

// recycle keeps a batch's memory. If the next window has begun to fill, it takes
// over the larger arrays, so that only one batch ever grows to a window's size.
func (b *buffer) recycle(done *batch) {
	next := b.open[done.window+1]
	for metric, samples := range done.samples {
		b.waiting -= len(samples)
		samples = samples[:0]
		if next != nil && metric < len(next.samples) && cap(next.samples[metric]) < cap(samples) {
			samples, next.samples[metric] = next.samples[metric][:0], append(samples, next.samples[metric]...)
		}
		done.samples[metric] = samples
	}
	b.spare = done
}

// move renumbers the slots of a metric's waiting samples, and drops those that move to -1.
func (b *buffer) move(metric MetricID, moved []int) {
	for _, open := range b.open {
		if int(metric) >= len(open.samples) {
			continue
		}
		samples := open.samples[metric]
		kept := samples[:0]
		for _, s := range samples {
			if to := moved[s.slot]; to >= 0 {
				s.slot = uint32(to)
				kept = append(kept, s)
			}
		}
		b.waiting -= len(samples) - len(kept)
		open.samples[metric] = kept
	}
}

// scratch is memory that every series reuses.
type scratch struct {
	first, next, newest     []uint32
	grouped, passed         []sample
	values, sorted, badness []float64
	thinned                 []float64
	follows                 []bool
	dead, works             []bool // by line
	polled, wanted          []bool // by slot
	rungs                   []uint8
	times, upAt             []int64
	teachings               []teaching
	wager                   wager // the last that was needed
	series, standIn         series
	down                    downScratch
}

// chain links each slot's samples, in the order of their arrival. A link is a sample's place plus 1, or 0 at the end.
func (s *scratch) chain(samples []sample, slots int) {
	s.first, s.next = extended(s.first[:0], slots), slices.Grow(s.next[:0], len(samples))[:len(samples)]
	first, next := s.first, s.next
	for i := len(samples) - 1; i >= 0; i-- {
		slot := samples[i].slot
		next[i], first[slot] = first[slot], uint32(i+1)
	}
}

// own returns a slot's samples among those that were chained. They are valid until the next call.
func (s *scratch) own(samples []sample, slot int) []sample {
	own, next := s.grouped[:0], s.next
	for link := s.first[slot]; link != 0; link = next[link-1] {
		own = append(own, samples[link-1])
	}
	if cap(own) > cap(s.grouped) {
		s.grouped = own
	}
	return own
}
