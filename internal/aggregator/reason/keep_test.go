package reason

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Of the first 300 lines, only 299 has its reason renewed in the first windows: in the tenth after this one.
const firstWindow = 20_000*8640 - 309

// A keeping cluster's collectors give the window and the line as the numbers of a reason.
type keeping struct {
	*statetest.Replica
	t       *testing.T
	asked   atomic.Int64
	stalled atomic.Bool
}

func newKeeping(t *testing.T, lines int) *keeping {
	return &keeping{t: t, Replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(lines, 3, 3, placement.Key{})), firstWindow)}
}

func (c *keeping) lead() (stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	keeper := Keeper{
		Store: c.Store, Yield: context.Context.Err, Commit: func(_ context.Context, command state.Command) ([]byte, error) { return c.Commit(command) },
		Why: func(_ context.Context, window int64, line uint32) wire.Reason {
			if c.asked.Add(1); c.stalled.Load() {
				return wire.Reason{}
			}
			return wire.Reason{Metric: "m", Value: float64(window), Expected: float64(line)}
		},
	}
	go func() {
		if err := keeper.Run(ctx); ctx.Err() == nil {
			c.t.Error(err)
		}
	}()
	synctest.Wait()
	return stop
}

func alerts(lines ...uint32) []wire.Alert { return wire.ZipAlerts(lines, make([]byte, len(lines))) }

func (c *keeping) decide(faulty []wire.Alert, undecided ...uint32) {
	window := c.Head().Last + 1
	c.Must(c.t, state.NewDecide(window, 1, faulty, nil, undecided, 0), &state.AppendRecord{Window: window})
	time.Sleep(10 * time.Second)
	synctest.Wait()
}

const none = -1

// expect checks which window's reason a line has in another. Both count from the first.
func (c *keeping) expect(line uint32, window, of int64) {
	c.t.Helper()
	var want state.KeptReason
	if of != none {
		want = state.KeptReason{Window: firstWindow + of, Line: line, Reason: wire.Reason{Metric: "m", Value: float64(firstWindow + of), Expected: float64(line)}}
	}
	if got := must.Get(c.Restarted(c.t).ReasonOf([]uint32{line}, firstWindow+window)); got != want {
		c.t.Errorf("line %d in window %d has %#v, not %#v", line, window, got, want)
	}
}

func TestEachSpellKeepsItsOwnReason(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newKeeping(t, 300)
		defer c.lead()()
		c.decide(alerts(7, 299))
		c.decide(alerts(7, 299))
		c.decide(alerts(299), 8)
		c.Must(t, state.NewLate(firstWindow+2, alerts(8), true, true))
		for range 10 {
			c.decide(alerts(7, 299))
		}
		c.expect(7, 1, 0)
		c.expect(7, 2, none)
		c.expect(7, 12, 3)
		c.expect(8, 2, 2)
		c.expect(299, 9, 0)
		c.expect(299, 12, 10)
	})
}

func TestAStormIsAskedAboutWithinABudgetAfterNewerFaultsAndAcrossLeaders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newKeeping(t, 300)
		stop, storm := c.lead(), c.Head().Current.Inventory.ActiveIDs()[:200]
		c.decide(alerts(storm...))
		c.decide(alerts(250))
		c.expect(250, 1, 1)
		c.expect(199, 0, none)
		stop()
		defer c.lead()()
		c.decide(nil)
		c.decide(nil)
		for _, line := range storm {
			c.expect(line, 0, 0)
		}
		if asked := c.asked.Load(); asked != 201 {
			t.Errorf("201 lines took %d questions", asked)
		}
	})
}

func TestAnUnansweredQuestionIsAskedAgainWhileCollectorsRemember(t *testing.T) {
	t.Parallel()
	for _, stall := range []int{1, 7, 100, 2 * wire.EvidenceWindows} {
		synctest.Test(t, func(t *testing.T) {
			c := newKeeping(t, 300)
			defer c.lead()()
			c.stalled.Store(true)
			c.decide(alerts(7))
			for window := 1; window <= 2*stall; window++ {
				c.stalled.Store(window < stall)
				c.decide(nil)
			}
			if stall < wire.EvidenceWindows {
				c.expect(7, 0, 0)
			}
			if asked := c.asked.Load(); asked > 10 {
				t.Errorf("a stall of %d windows took %d questions", stall, asked)
			}
		})
	}
}

// With short windows, a late list can stay open for longer than collectors remember.
func TestALateListThatStaysOpenCostsLaterAlertsNoReason(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newKeeping(t, 300)
		defer c.lead()()
		c.decide(nil, 8)
		c.decide(alerts(7))
		for range wire.EvidenceWindows {
			c.decide(nil)
		}
		c.Must(t, state.NewLate(firstWindow, nil, false, false))
		c.decide(nil)
		c.expect(7, 1, 1)
	})
}

// These collectors forget nothing. Real ones hold only the last few windows of a storm, so even fewer lines get a reason.
func TestKnownIssueMostLinesOfALargeStormKeepNoReasonOfTheirOwn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000
		c, kept := newKeeping(t, lines), 0
		defer c.lead()()
		c.decide(alerts(c.Head().Current.Inventory.ActiveIDs()...))
		for range wire.EvidenceWindows {
			c.decide(nil)
		}
		must.Do(c.ReasonsAround(firstWindow, func(state.KeptReason) { kept++ }))
		knownbug.Shows(t, kept < lines, "%d of %d lines keep their reasons", kept, lines)
	})
}

// A dead committee keeps every list open for a horizon, and collectors that restart meanwhile forget their reasons.
func TestAMissedWindowDelaysNoQuestion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newKeeping(t, 300)
		miss := func(faulty []wire.Alert) {
			c.decide(faulty, 8)
			c.Must(t, &state.Miss{Window: c.Head().Last})
		}
		stop := c.lead()
		miss(alerts(7))
		miss(alerts(7))
		c.expect(7, 1, 0)
		stop()
		defer c.lead()()
		c.stalled.Store(true)
		miss(alerts(9))
		miss(nil)
		c.stalled.Store(false)
		miss(nil)
		c.expect(9, 2, 2)
		c.Must(t, state.NewLate(firstWindow, alerts(8), false, false)) // The committee returns.
		for window := int64(firstWindow); window <= c.Head().Last; window++ {
			c.Must(t, state.NewLate(window, nil, true, true))
		}
		c.decide(nil)
		if c.expect(8, 0, 0); c.asked.Load() != 4 {
			t.Errorf("three spells and one stall took %d questions", c.asked.Load())
		}
	})
}
