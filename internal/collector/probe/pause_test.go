package probe

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// Each pause loses all the answers that are on their way.
func TestACollectorThatKeepsPausingStillFindsDeadLines(t *testing.T) {
	for seed, delay := range []time.Duration{time.Millisecond, roundTrip, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorldAt(t, 100, time.Second, delay), rand.New(rand.NewPCG(uint64(seed), 0))
			dead := func(to netip.AddrPort) bool { return to.Addr().As4()[3]%2 == 0 }
			w.change(func() { w.dead = dead })
			for at := time.Duration(0); at < time.Minute; at += time.Duration(2000+random.IntN(1000)) * time.Millisecond {
				pause := time.Duration(300+random.IntN(400)) * time.Millisecond
				time.AfterFunc(at, func() { w.change(func() { w.pause = pause }) })
			}
			got := w.watch(time.Minute)
			for _, line := range w.lines {
				if lost, isDead := got.lost[line], dead(netip.MustParseAddrPort(line+":0")); isDead && lost < 20 || !isDead && lost > 0 {
					t.Fatalf("with a delay of %v, %s (dead: %v) lost %d probes", delay, line, isDead, lost)
				}
			}
		})
	}
}
