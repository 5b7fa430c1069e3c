package feed

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

// A write is confirmed only after a sync. So a poller that sends each write after the last one's answer may fall further behind for good,
// if its writes are small, or the disk is slow or fails. Its old samples would then pass a line that has died since.
//
// One rule covers those: once the disk holds a sender up, and its samples get ever later and miss their windows, it is told to move on.
// They are tested and logged as ever, but the answer cannot be a confirmation. A change of state is always waited for, since nobody repeats it.

const (
	// heldUpFrom is for how long the disk must have held a sender up, and by how much its samples must have got later.
	heldUpFrom = time.Second
	// longestCounted bounds what one write adds to that, since one slow sync shows no habit.
	longestCounted = 3 * heldUpFrom / 4
	// A pause of the sender's undoes a wait pauseShare times shorter. It may only be the round trip.
	pauseShare = 3
	// A write of over smallWrite bytes spreads an ordinary sync over many samples, so only a longWait counts for it.
	smallWrite, longWait = 4 << 10, heldUpFrom / 4
	// hungAfter is for how long a sender is asked to repeat a write whose sync may yet end.
	hungAfter = time.Minute
	// mostQueues bounds the senders whose waits are remembered.
	mostQueues = 1024
)

var errFallingBehind = &refusal{http.StatusBadRequest, "the samples are tested, but not confirmed: to wait for the disk after each write has made this poller late. Do not retry, and send samples in batches, or check the disk"}

// queues has one for each connection. A connection's first write counts for its address, since some pollers make one for each write.
type queues struct {
	mu           sync.Mutex
	byConnection map[string]*queue
	byAddress    map[string]*queue
}

func (all *queues) findLocked(remote string) *queue {
	if q := all.byConnection[remote]; q != nil {
		return q
	}
	add := func(to *map[string]*queue, key string) {
		if *to == nil || len(*to) == mostQueues {
			*to = map[string]*queue{}
		}
		(*to)[key] = new(queue)
	}
	add(&all.byConnection, remote)
	address := SenderOf(remote).String()
	if all.byAddress[address] == nil {
		add(&all.byAddress, address)
	}
	return all.byAddress[address]
}

type queue struct {
	// heldUp is its waits for the disk, less a share of its pauses since.
	heldUp time.Duration
	// leastAge is that of its freshest write since it was last not held up at all.
	leastAge time.Duration
	answered time.Time
	// refusedSince is zero unless its last write that waited was not saved.
	refusedSince time.Time
	underWay     int
}

// begin takes the start of a write whose samples have some age, and reports whether the disk is putting its sender behind. end must follow.
func (all *queues) begin(remote string, age time.Duration) (q *queue, behind bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	q = all.findLocked(remote)
	if q.underWay == 0 {
		q.heldUp = max(0, q.heldUp-time.Since(q.answered)/pauseShare)
	}
	if q.heldUp == 0 || age < q.leastAge {
		q.leastAge = age
	}
	q.underWay++
	return q, q.heldUp >= heldUpFrom && age-q.leastAge >= heldUpFrom
}

// end takes for how long the write was held up. Writes that overlap count that time once.
func (all *queues) end(q *queue, waited time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	q.underWay--
	q.answered, q.heldUp = time.Now(), min(q.heldUp+min(waited, time.Since(q.answered), longestCounted), 4*heldUpFrom)
}

// noteSave takes the result of a wait for the disk, and returns for how long all have failed.
func (all *queues) noteSave(q *queue, err error) time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	if err == nil {
		q.refusedSince = time.Time{}
		return 0
	}
	if q.refusedSince.IsZero() {
		q.refusedSince = time.Now()
	}
	q.heldUp += longestCounted // The sender will pause, and send the same again.
	return time.Since(q.refusedSince)
}

// saveInTime is an attempt's save, unless that would put its sender further behind.
func (all *queues) saveInTime(remote string, a *attempt, bytes int) error {
	if a.Synced == nil || a.Newest.IsZero() {
		return a.save()
	}
	q, behind := all.begin(remote, time.Since(a.Newest))
	movesOn := behind && a.Keep == nil && a.first.Keep == nil && (a.Missed || a.wasReported())
	if movesOn && a.firstAt.IsZero() { // A repeat's sync may have ended by now.
		all.end(q, 0)
		return errFallingBehind
	}
	began := time.Now()
	err := a.save()
	waited := time.Since(began)
	if bytes > smallWrite && waited < longWait {
		waited = 0
	}
	failingFor := all.noteSave(q, err)
	all.end(q, waited)
	mayYetEnd := errors.Is(err, ErrSlowDisk) && failingFor < hungAfter
	if err != nil && movesOn && !mayYetEnd {
		return errFallingBehind
	}
	return err
}
