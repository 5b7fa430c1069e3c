package aggregator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Any aggregator's restart has the leader elected anew. Reading a storm's
// history, for incidents or for a change, can take seconds to notice that.
func TestASlowDutyDelaysNoOtherInTheNextTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var quick, slow []time.Duration
		s := &Server{duties: []duty{
			{"quick", func(leading context.Context) error {
				quick = append(quick, time.Since(began))
				<-leading.Done()
				return nil
			}},
			{"slow", func(context.Context) error {
				slow = append(slow, time.Since(began))
				time.Sleep(2500 * time.Millisecond)
				return nil
			}},
		}}
		s.serveTerms(func() (context.Context, error) {
			if time.Since(began) >= 3*time.Second {
				return nil, context.Canceled
			}
			leading, resign := context.WithTimeout(t.Context(), time.Second)
			t.Cleanup(resign)
			return leading, nil
		})
		if !slices.Equal(quick, []time.Duration{0, time.Second, 2 * time.Second}) {
			t.Errorf("the quick duty started at %v", quick)
		}
		if !slices.Equal(slow, []time.Duration{0, 2500 * time.Millisecond}) || time.Since(began) != 5*time.Second {
			t.Errorf("the slow duty started at %v, and all ended at %v", slow, time.Since(began))
		}
	})
}

// A program that crashes says why, and is restarted. One that waits in mid-panic does neither, and passes for alive.
func TestAPanicWaitsForNoDuty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, terms := time.Now(), 0
		s := &Server{duties: []duty{{"stuck", func(context.Context) error {
			time.Sleep(time.Hour)
			return nil
		}}}}
		defer func() {
			if cause := recover(); cause != "a bug" || time.Since(began) != time.Second {
				t.Errorf("the panic came out as %v, after %v", cause, time.Since(began))
			}
			time.Sleep(time.Hour)
		}()
		s.serveTerms(func() (context.Context, error) {
			if terms++; terms > 1 {
				panic("a bug")
			}
			leading, resign := context.WithTimeout(t.Context(), time.Second)
			t.Cleanup(resign)
			return leading, nil
		})
	})
}
