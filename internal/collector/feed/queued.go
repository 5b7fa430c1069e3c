package feed

import (
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// A write is confirmed only after a sync. So a poller that sends a few samples at a time, each write after the last one's answer,
// may fall further behind for good, and its old samples would pass a line that has died since.
//
// Once its samples miss their windows for that reason, it is answered without waiting. They are tested and logged as ever,
// but the answer cannot be a confirmation. It says so, and what the poller should do.

const (
	// smallWrite is the most bytes of such a write.
	smallWrite = 4 << 10
	// heldUpFrom is by how much a sender's waits for the disk must have outlasted its pauses.
	heldUpFrom = time.Second
	// mostQueues bounds the senders whose waits are remembered.
	mostQueues = 1024
)

var errFallingBehind = &refusal{http.StatusBadRequest, "the samples are tested, but not confirmed: to wait for the disk after each write has made this poller late. Do not retry, and send samples in batches"}

// queues has the senders whose last writes were small.
type queues struct {
	mu sync.Mutex
	of map[netip.Addr]*queue
}

type queue struct {
	// heldUp is its waits for the disk, less its pauses since.
	heldUp   time.Duration
	answered time.Time
	underWay int
}

// begin takes the start of a small write, and reports whether the disk is what holds its sender up. end must follow.
func (all *queues) begin(from netip.Addr) (q *queue, heldUp bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of[from] == nil {
		if all.of == nil || len(all.of) == mostQueues {
			all.of = map[netip.Addr]*queue{}
		}
		all.of[from] = new(queue)
	}
	q = all.of[from]
	q.heldUp = max(0, q.heldUp-time.Since(q.answered))
	q.underWay++
	if q.underWay > 1 { // It does not wait for each answer, so its writes share syncs.
		q.heldUp = 0
	}
	return q, q.heldUp >= heldUpFrom
}

func (all *queues) end(q *queue, waited time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	q.underWay--
	q.answered, q.heldUp = time.Now(), min(q.heldUp+min(waited, heldUpFrom/8), 2*heldUpFrom) // One slow sync shows no habit.
}

// saveInTime is an attempt's save, unless that would put its sender further behind. A change of state is always waited for, since nobody repeats it.
func (all *queues) saveInTime(from netip.Addr, a *attempt, bytes int) error {
	if bytes > smallWrite || a.Synced == nil {
		return a.save()
	}
	q, heldUp := all.begin(from)
	began := time.Now()
	defer func() { all.end(q, time.Since(began)) }()
	if heldUp && a.Missed && a.Keep == nil && a.firstAt.IsZero() {
		return errFallingBehind
	}
	return a.save()
}
