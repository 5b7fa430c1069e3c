package state_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func deferThrough(window int64) *state.Defer {
	return &state.Defer{Through: window, NowMS: tenSeconds.Close(window).Add(wire.Deadline + time.Second).UnixMilli()}
}

func TestADeferredWindowHasNoAlertsAndEveryLineUndecided(t *testing.T) {
	r := newChain(t, 100)
	mustRefuse(t, r, &state.Defer{Through: firstWindow, NowMS: tenSeconds.Close(firstWindow).UnixMilli() - 1})
	r.Must(t, deferThrough(firstWindow+1))
	mustRefuse(t, r, deferThrough(firstWindow+1), state.NewDecide(firstWindow+1, 1, nil, nil, nil, 0))
	for _, replica := range []*statetest.Replica{r, r.Restarted(t)} {
		set, record := must.Get(replica.Set(firstWindow)), recordOf(t, replica, firstWindow)
		if set.AlertLines != 0 || set.UndecidedLines != 100 || set.BlindLines != 100 || !record.AllBlind || record.Status != wire.Deferred {
			t.Errorf("%+v and %+v", set, record)
		}
		if h := replica.Head(); h.Final != firstWindow-1 || h.Passed != firstWindow+1 || len(h.Missed) != 2 || len(must.Get(replica.Undecided(firstWindow))) != 100 {
			t.Errorf("%+v", h.Chain)
		}
	}
}

func TestMissedListsEndInAnyOrderAndHoldUpNoOther(t *testing.T) {
	r := newChain(t, 100)
	short := leaveOpen(t, r, 1)
	old, newer := short+1, short+2
	r.Must(t, deferThrough(newer))
	empty, live := leaveOpen(t, r), leaveOpen(t, r, 2)
	mustRefuse(t, r, finalAfter(old, time.Minute), finalAfter(live, time.Second), &state.Miss{Window: empty})
	r.Must(t, &state.Miss{Window: short})
	before := must.Get(r.Late(empty))

	previous := wire.Digest{}
	for _, window := range []int64{newer, live, old, short} {
		if r.Head().Final >= short || !errors.Is(r.Head().LateAbsent(window), state.ErrUndecided) {
			t.Fatalf("before window %d: %+v", window, r.Head().Chain)
		}
		r.Must(t, finalAfter(window, time.Minute))
		list := must.Get(r.Restarted(t).Late(window))
		if !list.Final || list.Previous != previous || list.Digest == previous {
			t.Errorf("window %d: %+v", window, list)
		}
		previous = list.Digest
	}
	if after := must.Get(r.Late(empty)); !before.Final || !reflect.DeepEqual(before, after) || r.Head().Final != live {
		t.Errorf("an empty list was %+v, and is %+v, with %+v", before, after, r.Head().Chain)
	}
	links := 0
	must.Do(r.LateLinks(short, live+1, func(link state.LateLink) bool {
		if links++; link.List == nil || link.Broken {
			t.Errorf("%+v", link)
		}
		return true
	}))
	if links != 4 {
		t.Errorf("%d links", links)
	}
}

func TestOnlyAWindowWithNoSetIsRankedLateAndOnlyOnce(t *testing.T) {
	r := newChain(t, 100)
	ranked := leaveOpen(t, r, 1, 2)
	clear, weak := []wire.Alert{{Line: 1, E: 250}}, []wire.Alert{{Line: 2, E: 60}}
	r.Must(t, &state.Miss{Window: ranked}, deferThrough(ranked+1), state.NewLate(ranked+1, clear, false, false))
	mustRefuse(t, r, state.NewRankLate(ranked, weak, true))
	r.Must(t, state.NewRankLate(ranked+1, weak, true))
	mustRefuse(t, r, state.NewRankLate(ranked+1, []wire.Alert{{Line: 3, E: 60}}, true))
	if list := must.Get(r.Late(ranked + 1)); !list.Final || !slices.Equal(list.Alerts, slices.Concat(clear, weak)) || len(must.Get(r.LateAfter(0))) != 2 {
		t.Errorf("%+v", list)
	}
}

func TestARestoreLosesOnlyTheMissedListsThatWereOpen(t *testing.T) {
	r := newChain(t, 100)
	r.Must(t, deferThrough(firstWindow+2), finalAfter(firstWindow+1, time.Minute, wire.Alert{Line: 4, E: 250}))
	live := leaveOpen(t, r)
	r.Must(t, &state.Restore{Lineage: 1})
	for window, lost := range map[int64]bool{firstWindow: true, firstWindow + 1: false, firstWindow + 2: true, live: false} {
		if _, err := r.Late(window); errors.Is(err, state.ErrLost) != lost || !lost && err != nil {
			t.Errorf("window %d: %v", window-firstWindow, err)
		}
	}
	if h := r.Head(); len(h.Missed) > 0 || h.Final != live {
		t.Errorf("%+v", h.Chain)
	}
}

func TestMissedListsExpire(t *testing.T) {
	r := newChain(t, 100)
	r.Must(t, &state.Retain{Windows: 300}, deferThrough(firstWindow), finalAfter(firstWindow, time.Minute))
	for range 280 {
		leaveOpen(t, r)
	}
	kept := r.Head().Last + 1
	r.Must(t, deferThrough(kept), finalAfter(kept, time.Minute, wire.Alert{Line: 4, E: 250}))
	for range 290 {
		leaveOpen(t, r)
	}
	if _, err := r.Late(firstWindow); !errors.Is(err, state.ErrExpired) || r.Head().Trimmed <= firstWindow || len(must.Get(r.Late(kept)).Alerts) != 1 {
		t.Errorf("%v, with %+v", err, r.Head().Chain)
	}
}
