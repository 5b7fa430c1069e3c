package listener

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A queueing is a lane whose one turn is taken, and a record of who gets it next.
type queueing struct {
	*lane
	held atomic.Bool

	mu              sync.Mutex
	served, refused []string
}

func newQueueing() *queueing {
	q := &queueing{lane: newLane()}
	q.begin = make(chan struct{}, 1)
	q.begin <- struct{}{}
	return q
}

func (q *queueing) join(kind string) {
	go func() {
		var entered bool
		if timeout := time.After(laneWait); kind == "spare" {
			entered = q.enterLast(timeout, q.held.Load)
		} else {
			entered = q.enter(timeout)
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		if entered {
			q.served = append(q.served, kind)
			<-q.begin
		} else {
			q.refused = append(q.refused, kind)
		}
	}()
	synctest.Wait()
}

func (q *queueing) after(d time.Duration) (served, refused []string) {
	time.Sleep(d)
	synctest.Wait()
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.served), slices.Clone(q.refused)
}

func TestSpareLinksWaitForFirstLinksAndForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueing()
		q.held.Store(true)
		for _, kind := range []string{"spare", "first", "spare", "first"} {
			q.join(kind)
		}
		<-q.begin
		if served, _ := q.after(time.Second); !slices.Equal(served, []string{"first", "first"}) {
			t.Fatalf("served %v during the hold", served)
		}
		q.begin <- struct{}{}
		q.join("first")
		q.held.Store(false)
		time.Sleep(time.Second)
		<-q.begin
		if served, refused := q.after(time.Second); !slices.Equal(served[2:], []string{"first", "spare", "spare"}) || refused != nil {
			t.Fatalf("served %v, refused %v", served, refused)
		}
	})
}

func TestAFullLaneShedsSpareLinksFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueing()
		q.held.Store(true)
		for _, kind := range []string{"spare", "first"} {
			for range laneLength {
				q.join(kind)
			}
		}
		if _, refused := q.after(time.Second); len(refused) != laneLength || slices.Contains(refused, "first") {
			t.Fatalf("%d refused, want all the spare links and no other", len(refused))
		}
		if _, refused := q.after(laneWait); len(refused) != 2*laneLength {
			t.Fatalf("%d still wait", 2*laneLength-len(refused))
		}
	})
}
