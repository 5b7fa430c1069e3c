package relay

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// Ready implements feed.Sink.
func (r *Relay) Ready() bool { return r.duty.Load() != nil && !r.stopped.Load() }

// MostSeries implements feed.Large.
func (*Relay) MostSeries() int { return mostSeries }

// lateFrom is the age at which a sample is taken to have missed its window, which only the members know. It is the usual window.
const lateFrom = 10 * time.Second

// Take implements feed.Sink. It judges no sample: that is for each member, by its own config and the cluster's clock.
func (r *Relay) Take(samples []feed.Sample, _ bool, receipt *feed.Receipt) {
	var counts [outcomeCount]int
	var examples [outcomeCount]*feed.Sample
	now := unixNow() // A write that waits for the lock is not dated later for that.
	r.mu.Lock()
	if receipt.Synced == nil {
		receipt.Synced = r.keeper(r.place + 1)
	}
	for i := range samples {
		what := r.takeLocked(&samples[i], receipt, now)
		counts[what]++
		examples[what] = &samples[i]
	}
	r.mu.Unlock()

	receipt.Missed = receipt.Missed || !receipt.Newest.IsZero() && time.Since(receipt.Newest) > lateFrom
	r.account(taken, counts[taken], "")
	if s := examples[unassigned]; s != nil {
		receipt.Unwanted += counts[unassigned]
		r.account(unassigned, counts[unassigned], fmt.Sprintf("line %.80q is on none of this relay's nodes, or not in the inventory", s.Line))
	}
	if s := examples[overflow]; s != nil {
		receipt.Lost += counts[overflow]
		receipt.Why = fmt.Sprintf("line %.80q, metric %.80q (a relay holds at most %d series, and %d of one line)", s.Line, s.Metric, mostSeries, mostOfLine-1)
		r.account(overflow, counts[overflow], receipt.Why)
	}
}

func (r *Relay) takeLocked(sample *feed.Sample, receipt *feed.Receipt, now time.Duration) outcome {
	s, _ := sample.Route.(*series)
	if s == nil || s.line == nil {
		s = r.find(sample, secondOf(now))
		sample.Route = s
	}
	if s == nil {
		if l := r.lines[sample.Line]; l == nil || l.streams == nil {
			return unassigned
		}
		return overflow
	}
	e := relayed.Entry{Series: s.number, At: dateOf(sample, receipt, now), Value: sample.Value, Word: sample.Word[:min(len(sample.Word), longestWord)]}
	if s.Summed {
		e.Value += r.bases[s]
	}
	s.heardInRun = true
	r.passOnLocked(s, &e, now)
	if !s.polled() && !s.measured() { // It may be a state that nobody sends again. Even an unchanged value may not be on the disk yet.
		receipt.Keep = receipt.Synced
	}
	r.logLocked(s, &e)
	if s.line.streams == nil {
		return unassigned
	}
	return taken
}

// The times that Unix nanoseconds can hold.
var earliest, latest = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// dateOf gives all of a write's samples that have no time the same one, also when it is sent again.
func dateOf(sample *feed.Sample, receipt *feed.Receipt, now time.Duration) int64 {
	switch {
	case sample.Time.IsZero() && receipt.Dated.IsZero():
		receipt.Dated = time.Unix(0, int64(now))
		return receipt.Dated.UnixNano()
	case sample.Time.IsZero():
		return receipt.Dated.UnixNano()
	case sample.Time.After(latest):
		return math.MaxInt64
	case sample.Time.Before(earliest):
		return math.MinInt64
	}
	return sample.Time.UnixNano()
}

// passOnLocked gives a sample to its series and its streams.
func (r *Relay) passOnLocked(s *series, e *relayed.Entry, arrived time.Duration) {
	e.Definition = nil
	if s.count == 0 || s.replaced { // Members that connect later get it with the held values.
		e.Definition = &s.Definition
	}
	for _, to := range s.line.streams {
		r.enqueue(to, e)
	}
	if s.isRevivedBy(e) {
		r.beginAnew(s)
	}
	s.take(e, arrived)
}

func (r *Relay) logLocked(s *series, e *relayed.Entry) {
	e.Definition = nil
	if s.loggedIn != r.journal.era {
		e.Definition, s.loggedIn = &s.Definition, r.journal.era
	}
	r.logging.Add(e)
	if len(r.logging.Bytes) >= relayed.FullChunk || r.full {
		r.commitLocked()
	}
}

// commitLocked gives the samples so far a place, and sends them to the members and to the disk.
// The members do not wait for the disk, so a slow one delays no verdict.
func (r *Relay) commitLocked() {
	if len(r.logging.Bytes) == 0 {
		return
	}
	now := time.Now()
	r.seal(max(r.place+1, uint64(now.UnixNano())))
	r.trim(now)
	r.journal.add(recordSamples, r.place, r.logging.Bytes)
	r.logging.Reset()
	if len(r.journal.unwritten) > mostUnwritten {
		r.loseLocked(errBacklog)
	}
}

// keeper returns a Receipt.Synced for a write whose samples have places from some one on.
func (r *Relay) keeper(first uint64) func() error {
	last := sync.OnceValue(func() uint64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.commitLocked()
		return r.place
	})
	return func() error { return r.awaitDisk(first, last()) }
}
