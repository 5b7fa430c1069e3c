package feed

import (
	"cmp"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A write whose samples are tested but not saved gets 503, and its sender repeats it. If the repeat were taken as a new write,
// it would wait for a sync of its own, and on a slow disk be refused for ever. So it waits for the first one's.
//
// A disk that fails confirms nothing, and a sender that keeps its writes in order would send nothing new meanwhile.
// So once the first attempt's samples have been reported on, and a repeat can add nothing, the write is refused for good.

const (
	// retriedWithin is for how long a refused write is remembered.
	retriedWithin = 2 * time.Minute
	// With no timestamps, the next poll may have the same bytes. Only a repeat within undatedWithin is then taken for a retry.
	undatedWithin = 5 * time.Second
	// A later one may be a retry too, which passes old readings off as new. So such bytes are asked for again only for undatedFor.
	undatedFor = time.Minute
	// mostUnconfirmed bounds the writes that are remembered. The samples of any other are told from their repeats by their times.
	mostUnconfirmed = 1024
)

// An attempt is what became of a write.
type attempt struct {
	Receipt
	parsed
	err error // from the samples that were refused
	// first is the receipt of the attempt that this one repeats, and firstAt when that was refused. Both are set at a refusal.
	first   Receipt
	firstAt time.Time
	// refusedSince is when these bytes were first refused, even if they have been taken for a new poll since.
	refusedSince time.Time
}

// outlived reports whether a write with no timestamps has been asked for again for too long.
func (a *attempt) outlived() bool {
	return !a.Dated.IsZero() && !a.refusedSince.IsZero() && time.Since(a.refusedSince) > undatedFor
}

// futile reports whether to ask for a write again can do no good. underWay says that its samples may yet reach the disk.
func (a *attempt) futile(underWay bool) bool {
	if a.first.Keep != nil || a.Keep != nil { // The next run needs a change of state too.
		return false
	}
	return a.wasReported() && !underWay || a.outlived()
}

// wasReported says whether the windows of an earlier attempt's samples all have been.
func (a *attempt) wasReported() bool {
	return a.first.Reported != nil && a.first.Reported(a.first.LastWindow)
}

// parsed is what a protocol's answer needs from its parser.
type parsed struct {
	count      written // remote write
	rejected   tally   // OTLP
	unreadable error   // OTLP
}

// save returns nil once all that the sink took of the write is on the disk.
func (a *attempt) save() error {
	if a.Keep != nil {
		if err := a.Keep(); err != nil {
			return err
		}
	}
	if a.Synced != nil {
		return a.Synced()
	}
	return nil
}

type writeKey struct {
	from         netip.Addr
	target, body uint64
}

// lazyKey spares a healthy collector the hashing.
func lazyKey(from netip.Addr, target string, body []byte) func() writeKey {
	return func() writeKey { return writeKey{from, xxhash.Sum64String(target), xxhash.Sum64(body)} }
}

// unconfirmed has the writes that were refused because of the disk.
type unconfirmed struct {
	mu     sync.Mutex
	writes map[writeKey]refusedWrite
}

type refusedWrite struct {
	attempt
	underWay bool // its samples may yet reach the disk
}

// take returns the earlier attempt at a write, if any. Unless that is under way, the write must be parsed again.
func (u *unconfirmed) take(key func() writeKey) (earlier attempt, underWay bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.writes, func(_ writeKey, w refusedWrite) bool { return time.Since(w.refusedSince) > retriedWithin })
	if len(u.writes) == 0 {
		return attempt{}, false
	}
	k := key()
	w := u.writes[k]
	delete(u.writes, k)
	if !w.Dated.IsZero() && time.Since(w.firstAt) > undatedWithin {
		return attempt{refusedSince: w.refusedSince}, false
	}
	return w.attempt, w.underWay
}

func (u *unconfirmed) put(key writeKey, a attempt, underWay bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.writes == nil {
		u.writes = map[writeKey]refusedWrite{}
	}
	if a.firstAt.IsZero() {
		a.first, a.firstAt = a.Receipt, time.Now()
	}
	a.refusedSince = cmp.Or(a.refusedSince, a.firstAt)
	if len(u.writes) < mostUnconfirmed {
		u.writes[key] = refusedWrite{a, underWay}
	}
}
