package collector

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAForecastWaitsOnlyForWritesThatHaveBegunAndOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := loggingSink{new(Collector)}
		waited := func(limit time.Duration) time.Duration {
			began := time.Now()
			sink.writes.await(limit)
			return time.Since(began)
		}
		done := sink.Parsing()
		if got := waited(50 * time.Millisecond); got != 50*time.Millisecond {
			t.Errorf("it waited %v for a write that goes on", got)
		}
		time.AfterFunc(10*time.Millisecond, func() { sink.Parsing() })
		time.AfterFunc(20*time.Millisecond, done)
		if got := waited(time.Second); got < 20*time.Millisecond || got > 21*time.Millisecond {
			t.Errorf("it waited %v for a write of 20 ms", got)
		}
	})
}

// The clock moves on by a second while a test holds the lock.
func TestAWriteThatWaitsForATestIsCountedAndDatedByItsArrival(t *testing.T) {
	c := must.Get(New(Config{Window: window}))
	c.now = time.Now
	must.Do(c.adopt(assignment(0, names(0, 1))))
	arrived, dated := time.Now(), make(chan struct{})
	var reads atomic.Int32
	c.now = func() time.Time {
		if reads.Add(1) == 1 {
			close(dated)
			return arrived
		}
		return arrived.Add(time.Second)
	}
	var writing sync.WaitGroup
	c.mu.Lock()
	writing.Go(func() {
		request(c.Handler(Feeds{Naming: feed.DefaultNaming()}), http.MethodPost, "/write", "dsl,line=L0 snr=20\n")
	})
	select {
	case <-dated:
	case <-time.After(time.Minute):
		t.Error("the write waits for the lock before it is dated")
	}
	underWay := c.writes.begun.Load() - c.writes.ended.Load()
	c.mu.Unlock()
	writing.Wait()
	c.detector.Close(c.schedule().At(arrived) + 1)
	if last := c.detector.Survey(0)[0].Last; underWay != 1 || last.Sub(arrived).Abs() > time.Microsecond {
		t.Errorf("%d writes were under way, and its sample is dated %v after its arrival", underWay, last.Sub(arrived))
	}
}
