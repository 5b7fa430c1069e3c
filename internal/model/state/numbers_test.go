package state_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// restoredAt returns what a backup has become once it is restored, and has resumed after some window.
func restoredAt(t *testing.T, backup *statetest.Replica, window int64) *statetest.Replica {
	r, now := backup.Restarted(t), tenSeconds.End(window).UnixMilli()
	r.Must(t, &state.Restore{Lineage: uint64(now) << 22}, &state.Resume{Through: window, NowMS: now})
	return r.Restarted(t)
}

// Any earlier backup may be restored, those of a history that another restore has undone too.
func TestNoNumberIsGivenOutTwiceWhateverIsRestored(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(10) {
		random, r := rand.New(rand.NewPCG(seed, 1)), faultsReplica(t, 1024, 15, 5)
		backups, highest := []*statetest.Replica{r.Restarted(t)}, map[string]uint64{}
		gave := func(kind string, number uint64) {
			if number <= highest[kind] || number >= 1<<53 {
				t.Fatalf("seed %d: %s %d follows %d", seed, kind, number, highest[kind])
			}
			highest[kind] = number
		}
		for range 60 {
			switch random.IntN(6) {
			case 0:
				backups = append(backups, r.Restarted(t))
			case 1: // Years may have passed, so the numbers outgrow 32 bits.
				r = restoredAt(t, backups[random.IntN(len(backups))], r.Head().Last+1<<random.IntN(24))
			case 2:
				swapLine(t, r)
				before, edited := r.Head().Current.Number, r.Head().Newest()
				gave("epoch", edited.Number)
				r.Must(t, must.Get(state.NewCheckpoint(r.Head())))
				r = r.Restarted(t)
				if lines := must.Get(r.LinesIn(edited.Number)); !slices.Equal(lines, edited.Inventory.ActiveIDs()) || slices.Equal(lines, must.Get(r.LinesIn(before))) {
					t.Fatalf("seed %d: epoch %d has the wrong lines", seed, edited.Number)
				}
				leaveOpen(t, r)
				gave("revision", r.Head().NextRevision()-1)
			case 3:
				window := r.Head().Last + 1
				r.Must(t, deferThrough(window), finalAfter(window, time.Minute, wire.Alert{Line: 4, E: 250}))
				gave("late alert", r.Head().LateSeq)
				gave("missed list", r.Head().MissedSeq)
			case 4:
				r.Must(t, state.NewRecorded(state.Act{By: "ana"}))
				gave("event", must.Get(r.LastEvent()))
			case 5:
				r.Must(t, &state.BeginMemberChange{})
				gave("turn", r.Head().MemberTurn)
			}
		}
	}
}

func TestARestoreKeepsEveryLateAlertThatCouldBeRead(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(20) {
		random, r, seen := rand.New(rand.NewPCG(seed, 2)), newChain(t, 10), map[int64][]wire.Alert{}
		for range 80 {
			switch head, step := r.Head(), random.IntN(8); {
			case step == 0:
				r = restoredAt(t, r, head.Last+random.Int64N(3))
			case head.Pending && step < 4:
				r.Must(t, settleAfter(head.Last+1, time.Second))
			case step == 1:
				r.Must(t, deferThrough(head.Last+2))
			case step < 4:
				r.Must(t, state.NewDecide(head.Last+1, 1, nil, nil, []uint32{0, 1, 2}, 0))
			case len(head.Open) > 0:
				late := finalAfter(head.Open[random.IntN(len(head.Open))], time.Second, wire.Alert{Line: random.Uint32N(3), E: 200})
				late.Final = late.Window == head.Open[0] && random.IntN(3) == 0
				r.Must(t, late)
				seen[late.Window] = must.Get(r.Late(late.Window)).Alerts
			}
		}
		r = restoredAt(t, r, r.Head().Last+5)
		for window, alerts := range seen {
			list, err := r.Late(window)
			if err != nil || !list.Final || !slices.Equal(list.Alerts, alerts) {
				t.Fatalf("seed %d: window %d had %v, and has %+v, %v", seed, window, alerts, list, err)
			}
			if cutShort := errors.Is(r.Head().LateAbsent(window), state.ErrLost); cutShort == list.Complete || cutShort != (list.Digest == wire.Digest{}) {
				t.Errorf("seed %d: cut short is %v, and the list is %+v", seed, cutShort, list)
			}
		}
	}
}

func TestTheAlertsOfAListThatWasCutShortExpire(t *testing.T) {
	r := newChain(t, 10)
	window := leaveOpen(t, r, 1)
	r.Must(t, state.NewLate(window, []wire.Alert{{Line: 1, E: 200}}, false, false))
	r = restoredAt(t, r, window)
	if got := must.Get(r.Trouble(window)).Faulty.IDs(); !slices.Equal(got, []uint32{1}) {
		t.Errorf("the faulty lines are %v", got)
	}
	r.Must(t, &state.Retain{Windows: 1})
	for range 300 {
		leaveOpen(t, r)
	}
	if _, err := r.Late(window); !errors.Is(err, state.ErrExpired) {
		t.Errorf("got %v", err)
	}
}

func TestAnActThatIsSentAgainTakesNoSecondNumber(t *testing.T) {
	r := newChain(t, 10)
	r.Must(t, &state.RecordOnce{Key: 7}, &state.RecordOnce{Key: 8}, &state.RecordOnce{Key: 7})
	if last := must.Get(r.LastEvent()); last != 2 {
		t.Errorf("two acts made %d events", last)
	}
}
