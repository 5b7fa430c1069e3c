package core

import (
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var (
	schedules = flag.Uint64("schedules", 2000, "how many schedules to simulate")
	firstSeed = flag.Uint64("seed", 0, "the first schedule's seed; with -schedules 1, its every event is logged")
)

const stormTicks = 800

// run plays one schedule, and returns what it panicked with.
func (w *world) run() (failure any) {
	defer func() { failure = recover() }()
	for range stormTicks {
		w.storm()
		w.tick()
	}
	if w.settle(); w.changeRate == 0 && w.chance(0.5) {
		w.blackout()
	}
	return nil
}

// simulate plays schedules on all cores, and passes each outcome to report, one at a time.
func simulate(count uint64, f flaw, report func(seed uint64, w *world, failure any), changes ...func(*world)) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // The heap is tiny, and nearly all of it garbage.
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				w := newWorld(*firstSeed+i, f)
				for _, change := range changes {
					change(w)
				}
				if *schedules == 1 {
					w.trace = func(format string, args ...any) { fmt.Printf(format+"\n", args...) }
				}
				failure := w.run()
				mu.Lock()
				report(*firstSeed+i, w, failure)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestSimulationKeepsThePromises(t *testing.T) {
	lengthy.Test(t)
	var seen coverage
	simulate(*schedules, noFlaw, func(seed uint64, w *world, failure any) {
		seen.add(w.seen)
		if failure != nil {
			t.Errorf("-seed %d -schedules 1: %v", seed, failure)
		}
	})
	t.Logf("%d schedules: %+v", *schedules, seen)
	if least := min(seen.commands, seen.installs, seen.changes, seen.lostDisks, seen.strays); *schedules >= 1000 && least < 1000 {
		t.Errorf("the schedules exercise too little: %+v", seen)
	}
}

// A broken promise must be seen as such. Raft's own panics, and hangs, do not count.
func TestSimulationNoticesAMissingSafeguard(t *testing.T) {
	lengthy.Test(t)
	for name, f := range map[string]flaw{"guard": noGuard, "sync": noSync} {
		t.Run(name, func(t *testing.T) {
			count, violations, others := max(*schedules/10, 200), 0, 0
			if f == noGuard { // Most of these end early, in a panic.
				count *= 5
			}
			simulate(count, f, func(_ uint64, _ *world, failure any) {
				if _, broken := failure.(violation); broken {
					violations++
				} else if failure != nil {
					others++
				}
			})
			t.Logf("of %d schedules, %d broke a promise and %d more panicked or hung", count, violations, others)
			if uint64(violations) < count/200 {
				t.Error("under one schedule in 200 broke a promise")
			}
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(20) {
		a, b := newWorld(seed, noFlaw), newWorld(seed, noFlaw)
		a.run()
		b.run()
		if a.rand.Uint64() != b.rand.Uint64() || !reflect.DeepEqual(a.states, b.states) {
			t.Fatalf("seed %d played out in two ways", seed)
		}
	}
}
