package state_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A backup can be restored whichever epochs or checkpoints were corrupt.
func TestTheEpochInUseIsHeldInMemory(t *testing.T) {
	const records, epochs, checkpoints = 1, 3, 12
	r := faultsReplica(t, 1024, 6, 3)
	check := func() {
		for from := uint64(1); from < r.Head().NextNumber(); from++ {
			for _, gap := range []raftlog.Gap{{Stream: epochs, From: from, To: from + 1}, {Stream: epochs, From: from, To: from + 3}, {Stream: checkpoints, From: from, To: from + 1}, {Stream: checkpoints, From: from, To: from + 3}} {
				if describeEpochs(r.RestoredWithout(t, gap).Head()) != describeEpochs(r.Head()) {
					t.Errorf("the epochs differ without %v", gap)
				}
			}
		}
	}
	check()
	swapLine(t, r)
	stageRotation(t, r)
	swapLine(t, r)
	play(t, r, 2, nil, nil)
	check()
	r.Must(t, must.Get(state.NewCheckpoint(r.Head())))
	swapLine(t, r)
	check()
	if len(maps.Collect(r.Held(records, 0, 9))) > 0 {
		t.Error("it was given for another item")
	}
}

// historyWithLateLists has line 1 alert in every third window, and line 2 late in some of the first 60.
func historyWithLateLists(t *testing.T, random *rand.Rand) *statetest.Replica {
	r := newChain(t, 10)
	for i := range 90 {
		switch window, late := r.Head().Last+1, (wire.Alert{Line: 2, E: 200}); {
		case i%3 == 0:
			publishNext(t, r, []wire.Alert{{Line: 1, E: 200}}, nil)
		case i > 60 || random.IntN(3) == 0:
			leaveOpen(t, r)
		case random.IntN(3) == 0:
			r.Must(t, deferThrough(window), finalAfter(window, time.Second, late))
		default:
			r.Must(t, finalAfter(leaveOpen(t, r, 2), time.Second, late))
		}
		r.Must(t, state.NewRecorded(state.Act{By: "ana"}))
	}
	return r
}

func TestAGapCostsNoReadOfWhatIsAroundIt(t *testing.T) {
	lengthy.Test(t)
	const records, undecided, lateLists, events = 1, 4, 5, 16
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 3))
		whole, from := historyWithLateLists(t, random), firstWindow+random.Int64N(60)
		to, end := from+1+random.Int64N(20), whole.Head().Last+1
		without := func(stream raftlog.Stream, from, to int64) *statetest.Replica {
			return restoredAt(t, whole.RestoredWithout(t, raftlog.Gap{Stream: stream, From: uint64(from), To: uint64(to)}), end)
		}
		for _, stream := range []raftlog.Stream{records, undecided, lateLists} {
			r := without(stream, from, to)
			for line := range uint32(3) {
				want := map[int64]state.Sighting{}
				must.Do(whole.Sightings([]uint32{line}, 0, end, func(s state.Sighting) bool { want[s.Window] = s; return true }))
				err := r.Sightings([]uint32{line}, 0, end, func(s state.Sighting) bool {
					if s == want[s.Window] || from <= s.Window && s.Window < to && s.Blind {
						delete(want, s.Window)
					}
					return true
				})
				if err != nil || len(want) > 0 {
					t.Errorf("seed %d, stream %d: line %d's history has %d windows wrong: %v", seed, stream, line, len(want), err)
				}
			}
			for window := to; window < end; window++ {
				if got, err := r.Late(window); err != nil || !reflect.DeepEqual(got, must.Get(whole.Late(window))) {
					t.Errorf("seed %d, stream %d: the list of window %d is %+v, %v", seed, stream, window, got, err)
					break
				}
			}
		}
		if acts, _, err := without(events, 20, 30).Activity(math.MaxUint64, 1000); err != nil || len(acts) != 80 {
			t.Errorf("%d acts are left: %v", len(acts), err)
		}
	}
}

func TestAddressesAndActiveFaultsAreHeldInMemory(t *testing.T) {
	const lines = 1024
	random, sound, mended := rand.New(rand.NewPCG(1, 2)), faultsReplica(t, lines, 6, 3), faultsReplica(t, lines, 6, 3)
	describe := func(head *state.Head, line uint32) string {
		f := head.Faults
		return fmt.Sprint(head.LineFacts(head.Current.Inventory.Name(line), line), f.Has(line), f.Blind(line), f.Mended(line), f.Kept(line), f.Owed(line))
	}
	for step := range 40 {
		line, windows := random.Uint32N(lines-1), random.IntN(12)
		mended = mended.WithHeldKeys(t)
		for _, r := range []*statetest.Replica{sound, mended} {
			r.Must(t, statetest.Readdress(line, fmt.Sprint("10.0.0.", step%30)))
			play(t, r, windows, []uint32{uint32(step / 2)}, []uint32{lines - 1})
		}
		for head, line := mended.Restarted(t).Head(), uint32(0); line < lines; line++ {
			if got, want := describe(head, line), describe(sound.Head(), line); got != want {
				t.Fatalf("at step %d, line %d has %s, want %s", step, line, got, want)
			}
		}
	}
}

func TestEveryKeyThatIsNotMirroredIsHeldOrCanBeSpared(t *testing.T) {
	store := state.NewStore(nil)
	spares := func(from, to string) bool { return store.Spares(raftlog.LostKeys{From: []byte(from), To: []byte(to)}) }
	if !spares("a/1", "a/2") || !spares("incident/h/1", "incident/i/2") || spares("setup", "setup0") {
		t.Fatal("a backup should go without anchors or incidents, and never without the settings")
	}
	heldFrom, heldTo, err := store.HeldKeys(func(_, _ []byte) {})
	for from, to := range raftlog.Mirrorer(store).Unmirrored() {
		if held := err == nil && string(heldFrom) <= from && to <= string(heldTo); !held && !spares(from, to) {
			t.Errorf("a corrupt block of the keys from %q fails every backup", from)
		}
	}
}
