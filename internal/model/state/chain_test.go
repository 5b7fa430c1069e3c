package state_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const firstWindow = 1000

var tenSeconds = wire.Schedule{Window: 10 * time.Second}

func epochOf(t *testing.T, number uint64, lines int) *placement.Epoch {
	epoch, err := placement.Synthetic(lines, 9, 3, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	epoch.Number = number
	return epoch
}

func staging(t *testing.T, number uint64, lines int) *state.Stage {
	encoded, err := epochOf(t, number, lines).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return &state.Stage{Epoch: encoded, After: number - 1}
}

func newChain(t *testing.T, lines int) *statetest.Replica {
	return statetest.New(t, tenSeconds, epochOf(t, 1, lines), firstWindow)
}

func settleAfter(window int64, delay time.Duration) *state.AppendRecord {
	return &state.AppendRecord{Window: window, NowMS: tenSeconds.Close(window).Add(delay).UnixMilli()}
}

func publishNext(t *testing.T, r *statetest.Replica, alerts []wire.Alert, blind []uint32) *wire.Record {
	t.Helper()
	head := r.Head()
	window := head.Last + 1
	r.Must(t, state.NewDecide(window, head.Current.Number, alerts, blind, nil, len(blind)), settleAfter(window, time.Second))
	return recordOf(t, r, window)
}

func recordOf(t *testing.T, r *statetest.Replica, window int64) *wire.Record {
	t.Helper()
	record, err := r.Record(window)
	if err != nil {
		t.Fatalf("window %d: %v", window, err)
	}
	return record
}

func mustRefuse(t *testing.T, r *statetest.Replica, commands ...state.Command) {
	t.Helper()
	for _, command := range commands {
		head, size := r.Head(), r.Size()
		_, err := r.Commit(command)
		if _, refused := errors.AsType[state.Refusal](err); !refused || !reflect.DeepEqual(head, r.Head()) || size != r.Size() {
			t.Fatalf("%T %.80v: got %v, want a refusal that changes nothing", command, command, err)
		}
	}
}

func TestAWindowIsDecidedOnceAndShownOnlyWithItsLabel(t *testing.T) {
	r := newChain(t, 100)
	alerts := []wire.Alert{{Line: 7, E: 200}}
	mustRefuse(t, r, state.NewDecide(firstWindow+1, 1, nil, nil, nil, 0), state.NewDecide(firstWindow, 2, nil, nil, nil, 0),
		state.NewDecide(firstWindow, 1, []wire.Alert{{Line: 100}}, nil, nil, 0), settleAfter(firstWindow, 0))
	r.Must(t, state.NewDecide(firstWindow, 1, alerts, nil, nil, 0))
	if _, err := r.Record(firstWindow); !errors.Is(err, state.ErrUndecided) {
		t.Fatalf("before its label: %v", err)
	}
	r = r.Restarted(t)
	mustRefuse(t, r, state.NewDecide(firstWindow, 1, nil, nil, nil, 0), &state.Abandon{Through: firstWindow, NowMS: 1 << 50})
	r.Must(t, settleAfter(firstWindow, wire.Deadline))
	mustRefuse(t, r, settleAfter(firstWindow, time.Hour), state.NewDecide(firstWindow, 1, nil, nil, nil, 0))
	first := recordOf(t, r, firstWindow)
	if first.Status != wire.Published || !slices.Equal(first.Alerts, alerts) {
		t.Fatalf("got %+v", first)
	}

	r.Must(t, state.NewDecide(firstWindow+1, 1, alerts, nil, nil, 0), settleAfter(firstWindow+1, wire.Deadline+time.Millisecond))
	if late := recordOf(t, r, firstWindow+1); late.Status != wire.Deferred || len(late.Alerts) != 1 || late.Previous != first.Digest {
		t.Fatalf("a late window must be deferred, keep its alerts and follow the first: %+v", late)
	}
}

func TestAnOutageIsDeferredAndBlindAcrossAnEpoch(t *testing.T) {
	r := newChain(t, 100)
	mustRefuse(t, r, staging(t, 2, 99))
	r.Must(t, staging(t, 2, 120))
	mustRefuse(t, r, &state.Activate{Epoch: 2, First: firstWindow})
	r.Must(t, &state.Activate{Epoch: 2, First: firstWindow + 5})
	r = r.Restarted(t)
	mustRefuse(t, r, &state.Abandon{Through: firstWindow + 9, NowMS: tenSeconds.Close(firstWindow + 9).UnixMilli()})
	r.Must(t, &state.Abandon{Through: firstWindow + 9, NowMS: tenSeconds.Close(firstWindow + 100).UnixMilli()})
	for window, lines := range map[int64]int{firstWindow + 4: 100, firstWindow + 5: 120} {
		if got := recordOf(t, r, window); got.Status != wire.Deferred || !got.AllBlind || got.BlindLines != lines {
			t.Errorf("got %+v, want %d blind lines", got, lines)
		}
	}
}

func TestLostWindowsAreNeverDecided(t *testing.T) {
	r := newChain(t, 100)
	before := publishNext(t, r, nil, nil)
	r.Must(t, state.NewDecide(firstWindow+1, 1, nil, nil, nil, 0), &state.Lose{Through: firstWindow + 3})
	mustRefuse(t, r, settleAfter(firstWindow+1, 0), state.NewDecide(firstWindow+2, 1, nil, nil, nil, 0))
	if after := publishNext(t, r, nil, nil); after.Window != firstWindow+4 || after.Previous != before.Digest {
		t.Fatalf("got %+v", after)
	}
	if _, err := r.Restarted(t).Record(firstWindow + 1); !errors.Is(err, state.ErrLost) {
		t.Fatal(err)
	}
}

func TestDriftingBlindLinesReadBackAndCostLittle(t *testing.T) {
	const lines, windows, kept = 50_000, 700, 300
	r, random := newChain(t, lines), rand.New(rand.NewPCG(1, 2))
	r.Must(t, &state.Retain{Windows: kept})
	empty := r.Size()
	off := make([]uint32, 1000)
	for i := range off {
		off[i] = random.Uint32N(lines)
	}
	var want [][]uint32
	for i := range windows {
		off[random.IntN(len(off))] = random.Uint32N(lines)
		want = append(want, slices.Compact(slices.Sorted(slices.Values(off))))
		if publishNext(t, r, nil, want[i]); i%97 == 0 {
			r = r.Restarted(t)
		}
	}
	for i, blind := range want {
		record, err := r.Record(firstWindow + int64(i))
		if i < windows-kept {
			if !errors.Is(err, state.ErrExpired) {
				t.Fatalf("window %d: %v", i, err)
			}
		} else if err != nil || !slices.Equal(record.Blind, blind) || record.Sum("test", r.Head().Current.Inventory.Name) != record.Digest {
			t.Fatalf("window %d reads back differently: %v", i, err)
		}
	}
	if perWindow := (r.Size() - empty) / kept; perWindow > len(off)/2 {
		t.Errorf("%d bytes a window for %d blind lines", perWindow, len(off))
	}
}

func TestAnEpochIsDeletedOnlyWithItsLastRecord(t *testing.T) {
	r := newChain(t, 100)
	r.Must(t, staging(t, 2, 100), &state.Activate{Epoch: 2, First: firstWindow + 300},
		&state.Retain{Windows: 10})
	for _, step := range []struct {
		through int64
		kept    bool
	}{{305, true}, {600, false}} {
		for r.Head().Last < firstWindow+step.through {
			publishNext(t, r, nil, nil)
		}
		if _, err := r.Restarted(t).Epoch(1); (err == nil) != step.kept {
			t.Fatalf("after %d windows, reading the first epoch gives %v", step.through, err)
		}
	}
}

func TestACommandOfANewerBuildIsNotGuessedAt(t *testing.T) {
	for _, unknown := range [][]byte{{1, 9, 0, 0, 0, 0, 2, '{', '}'}, {2, 0, 1, 0, 0, 0, 2, '{', '}'}} {
		if _, err := state.Decode(unknown); err == nil {
			t.Errorf("took %v", unknown)
		}
	}
}
