package listener

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// These tests put one aggregator's budgets under a fleet of 12,000: three fifths of the honest collectors, and all the liars.
const honestLinks, lyingLinks = 6480, 1200

func onCores(b *budget, perCore, cores float64) *budget {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cores = perCore * cores
	return b
}

// worst is the longest of some waits.
type worst struct {
	sync.Mutex
	wait time.Duration
}

func (w *worst) since(began time.Time) {
	w.Lock()
	defer w.Unlock()
	w.wait = max(w.wait, time.Since(began))
}

// readFrame pays what a link does for a frame of some size.
func readFrame(m *meter, size int) error {
	if err := m.spend(max(syscallCost, time.Duration(size)*bulkByteCost) + recordCost); err != nil {
		return err
	}
	return m.spend(2 * frameReadCost)
}

func TestHonestCollectorsAreNeverOverBudget(t *testing.T) {
	lengthy.Test(t)
	const assignmentSize = 100 << 10
	backlog := wire.Schedule{Window: 10 * time.Second}.Allowance(0) / reportSize
	for name, scene := range map[string]struct {
		frames, written int
		limit           time.Duration
	}{
		"storm":   {frames: 1},
		"move":    {frames: 2, written: assignmentSize, limit: time.Second}, // A report and a warm-up report, after a new assignment.
		"backlog": {frames: backlog, limit: wire.Cutoff / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &server{Config: Config{LargestReport: func() int { return reportSize }}}
				b := onCores(newBudget(10*time.Second), sharedPerCore, 4)
				link := func() *meter {
					m := new(meter)
					m.tariff.Store(&tariff{budget: b, account: new(account), allowance: d.collectorAllowance})
					return m
				}
				var honest, liars sync.WaitGroup
				var over atomic.Bool
				for range lyingLinks {
					liars.Go(func() {
						for m := link(); !over.Load(); {
							_ = readFrame(m, reportSize)
						}
					})
				}
				time.Sleep(10 * time.Millisecond) // They have yet to use more than a backlog does.
				var slowest worst
				var refused atomic.Int64
				for range honestLinks {
					honest.Go(func() {
						m := link()
						defer slowest.since(time.Now())
						m.wrote(scene.written)
						for range scene.frames {
							if readFrame(m, reportSize) != nil {
								refused.Add(1)
							}
						}
					})
				}
				honest.Wait()
				over.Store(true)
				liars.Wait()
				if refused.Load() > 0 || slowest.wait > scene.limit {
					t.Errorf("%d frames were refused, and the slowest collector took %v", refused.Load(), slowest.wait)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

// A move is under way, so honest collectors have used some of the budget. The liars have saved up, and now send all that they may.
func TestLiarsDelayNoHandoverBeyondItsWait(t *testing.T) {
	lengthy.Test(t)
	const most, dear, cheap = 13 * time.Millisecond, 4 * time.Millisecond, 500 * time.Microsecond
	for _, waiting := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			b, random := onCores(newBackgroundBudget(), backgroundPerCore, 4), rand.New(rand.NewPCG(1, 2))
			attack := time.Now().Add(10 * time.Minute)
			end := attack.Add(time.Minute)
			var all sync.WaitGroup
			for range lyingLinks {
				a := new(account)
				for range waiting {
					all.Go(func() {
						for time.Sleep(time.Until(attack)); time.Now().Before(end); {
							b.run(a, most, func() { time.Sleep(dear) })
						}
					})
				}
			}
			var slowest worst
			var dropped atomic.Int64
			for range 100 {
				first := time.Duration(random.Int64N(int64(10 * time.Second)))
				all.Go(func() {
					a := new(account)
					for time.Sleep(first); time.Now().Before(end); time.Sleep(10 * time.Second) {
						began := time.Now()
						if !b.run(a, most, func() { time.Sleep(cheap) }) {
							dropped.Add(1)
						}
						slowest.since(began)
					}
				})
			}
			if all.Wait(); dropped.Load() > 0 {
				t.Errorf("with %d frames from each liar, %d honest ones were dropped", waiting, dropped.Load())
			}
			t.Logf("the slowest took %v", slowest.wait)
			time.Sleep(time.Second)
		})
	}
}
