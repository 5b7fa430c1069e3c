package listener

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The prices are those at full size, on two cores. Every liar aims at this aggregator.
func TestLiarsKeepOutNoJSONReport(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const window, liars = 10 * time.Second, 1200
	const request, assignment, storm = 250 * time.Microsecond, 3 * time.Millisecond, 4 * time.Millisecond
	for name, honest := range map[string][]time.Duration{
		"a calm report":                         {request},
		"a report just after a dear assignment": {assignment, request},
		"a report of a storm":                   {largestRead * httpByteCost, storm - largestRead*httpByteCost},
	} {
		for _, attack := range []struct{ first, cost, pause time.Duration }{
			{0, request, time.Second / 6},                    // Each uses little, all the time.
			{window, request, 0},                             // They save up for the close.
			{window - time.Millisecond, storm - request, 0},  // They fill the queue just before it.
			{window + time.Millisecond, storm - request, 0},  // Each sends a little less than the honest one.
			{window / 2, 15 * time.Millisecond, time.Second}, // Each sends the most that it may.
		} {
			t.Run(fmt.Sprint(name, attack), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					shared := onCores(newBudget(window), sharedPerCore, 2)
					caller := func() *meter {
						m := new(meter)
						m.tariff.Store(&tariff{budget: shared, account: new(account), allowance: func() time.Duration { return baseAllowance }})
						return m
					}
					var all sync.WaitGroup
					end := time.Now().Add(2 * window)
					for range liars {
						all.Go(func() {
							time.Sleep(attack.first)
							for m := caller(); time.Now().Before(end); time.Sleep(attack.pause) {
								_ = m.spend(attack.cost)
							}
						})
					}
					time.Sleep(window + 10*time.Millisecond)
					m, began, total := caller(), time.Now(), time.Duration(0)
					for _, cost := range honest {
						if total += cost; m.spend(cost) != nil {
							t.Error("it was refused")
						}
					}
					// At worst each liar gets as much done first as the honest one needs.
					took, bound := time.Since(began), time.Duration(liars*float64(total)/shared.cores)+20*time.Millisecond
					if t.Log(took); took > min(bound, wire.Cutoff) {
						t.Errorf("it waited %v, and the bound is %v", took, bound)
					}
					all.Wait()
					time.Sleep(time.Second)
				})
			})
		}
	}
}
